// The two ways to carry a channel's frames.

import type { ClientFrame, NodeFrame, OpenFrame } from "./frames.js"

export interface Link {
  /** Returns false if the frame cannot be sent on this link, so that another must be opened. */
  send(frame: ClientFrame): boolean
  close(): void
}

export interface LinkEvents {
  frame(frame: NodeFrame): void
  /** Some bytes have come, which may be only a part of a frame. A WebSocket does not tell of those. */
  progress(): void
  /** The link has ended. There is a response if the request was refused. */
  end(refusal?: Response): void
}

export function openWebSocket(Socket: typeof WebSocket, url: string, first: OpenFrame[], events: LinkEvents): Link {
  const socket = new Socket(url.replace(/^http/, "ws"))
  const unsent: ClientFrame[] = [...first]
  const flush = () => unsent.splice(0).forEach((frame) => socket.send(JSON.stringify(frame)))
  socket.onopen = flush
  socket.onmessage = ({ data }) => {
    try {
      events.frame(JSON.parse(data))
    } catch {
      // The next checkpoint would pass over whatever was in the frame.
      events.end()
    }
  }
  socket.onerror = socket.onclose = () => events.end()
  return {
    send(frame) {
      unsent.push(frame)
      if (socket.readyState === socket.OPEN) flush()
      return true
    },
    close: () => socket.close(),
  }
}

export function openPost(fetch: typeof globalThis.fetch, url: string, first: OpenFrame[], events: LinkEvents): Link {
  const request = new AbortController()
  async function read() {
    // The body is sent as plain text, which spares a browser the preflight.
    const body = first.map((frame) => JSON.stringify(frame)).join("\n")
    const response = await fetch(url, { method: "POST", body, signal: request.signal })
    if (!response.ok) return new Response(await response.text(), response)
    const [reader, decoder] = [response.body!.getReader(), new TextDecoder()]
    for (let partial = "", read; !(read = await reader.read()).done; ) {
      events.progress()
      const lines = decoder.decode(read.value, { stream: true }).split("\n")
      lines[0] = partial + lines[0]
      partial = lines.pop()!
      for (const line of lines) if (line.startsWith("data:")) events.frame(JSON.parse(line.slice(5)))
    }
  }
  read().then(events.end, () => events.end())
  return { send: () => false, close: () => request.abort() }
}

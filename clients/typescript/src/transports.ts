// The ways to carry a channel's frames. A poll is a POST that the node ends.

import { QueryError } from "./api.js"
import { type Fetch, lenientJson, readText } from "./pages.js"
import { type ClientFrame, describe, type NodeFrame, type OpenFrame } from "./protocol.js"

export interface Link {
  /** Returns false if the frame cannot be sent on this link, so that another must be opened. */
  send(frame: ClientFrame): boolean
  close(): void
}

export interface LinkEvents {
  frame(frame: NodeFrame): void
  /** Some bytes have come, which may be only a part of a frame. A WebSocket does not tell of those. */
  progress(): void
  /** The link has ended. There is an error if the request was refused. */
  end(refusal?: QueryError): void
}

/** A wrapper of a WebSocket may lack this constant. */
const OPEN = 1

export function openWebSocket(Socket: typeof WebSocket, url: string, first: OpenFrame[], events: LinkEvents): Link {
  const socket = new Socket(url.replace(/^http/, "ws"))
  const unsent: ClientFrame[] = [...first]
  const flush = () => {
    for (const frame of unsent.splice(0)) socket.send(JSON.stringify(frame))
  }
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
      if (socket.readyState === OPEN) flush()
      return true
    },
    close() {
      // The `ws` package would wait half a minute for a dead node to agree, and keep the process alive.
      if ("terminate" in socket) (socket.terminate as () => void)()
      else socket.close()
    },
  }
}

export function openPost(fetch: Fetch, url: string, first: OpenFrame[], events: LinkEvents): Link {
  const request = new AbortController()
  async function read() {
    // The body is sent as plain text, which spares a browser the preflight.
    const body = first.map((frame) => JSON.stringify(frame)).join("\n")
    const response = await fetch(url, { method: "POST", body, signal: request.signal })
    const { ok, status } = response
    if (!ok) return new QueryError(`the channel: ${describe(status, lenientJson(await response.text()))}`, status)
    let partial = ""
    await readText(response, (text) => {
      events.progress()
      const lines = text.split("\n")
      lines[0] = partial + lines[0]
      partial = lines.pop()!
      for (const line of lines) if (line.startsWith("data:")) events.frame(JSON.parse(line.slice(5)))
    })
  }
  read().then(events.end, () => events.end())
  return { send: () => false, close: () => request.abort() }
}

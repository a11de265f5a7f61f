// As little of an engine and of an API as the app needs. Every query has the whole of its table, and a `fetch` cannot stream.

import type { ClientFrame, ShapeEntry } from "../src/protocol.js"

type Table = keyof typeof COLUMNS
type Row = Record<string, string>

const COLUMNS = { notes: { id: "int8", body: "text" }, writers: { writer: "text", number: "int4", refusals: "jsonb" } }
const tableIn = (url: string) => /shapes\/(\w+)/.exec(url)![1] as Table

export const engine = { refusesSockets: false, requests: [] as string[], log: [] as [Table, Row][] }
const channels = new Set<() => void>()

export function commit(...changes: [Table, Row][]) {
  engine.log.push(...changes)
  for (const advance of [...channels]) advance()
}

const messagesOf = (table: Table, from: number) =>
  engine.log.slice(from).flatMap(([name, value]) => {
    const key = `"public"."${name}"/"${Object.values(value)[0]}"`
    return name === table ? { key, value, headers: { operation: "insert", relation: ["public", name] } } : []
  })

/** Sends checkpoints until `send` returns false. */
function channel(send: (frames: object[]) => boolean) {
  const places = new Map<number, [Table, number]>()
  const advance = () => {
    const changes = [...places].map(([id, place]) => ({ type: "changes", id, messages: messagesOf(...place) }))
    const joined = [...places.keys()].map((id) => ({ id, handle: "handle" }))
    for (const place of places.values()) place[1] = engine.log.length
    const checkpoint = { type: "checkpoint", position: `${engine.log.length}`, check: 1, joined }
    if (!send([...changes.filter(({ messages }) => messages.length > 0), checkpoint])) channels.delete(advance)
  }
  channels.add(advance)
  return (frame: ClientFrame) => {
    const add = ({ id, url, offset }: ShapeEntry, cursor?: string) =>
      places.set(id, [tableIn(url!), Number.parseInt(offset ?? cursor!, 10)])
    if (frame.type === "open") for (const shape of frame.shapes) add(shape, frame.cursor)
    if (frame.type === "add") add(frame)
    if (frame.type === "remove") places.delete(frame.id)
    advance()
  }
}

const OPENED = { type: "opened", heartbeat: 60_000 }

function respond(body: string, headers: Record<string, string> = {}) {
  return { ok: true, status: 200, headers: new Map(Object.entries(headers)), text: async () => body }
}

async function fetch(url: string, { body }: { body?: string }) {
  engine.requests.push(url)
  if (url.includes("/v1/shapes/")) {
    const [table, from] = [tableIn(url), Number(/offset=(\d+)/.exec(url)?.[1] ?? 0)]
    const schema = Object.entries(COLUMNS[table]).map(([name, type], at) => [
      name,
      { type, pk_index: at ? undefined : 0 },
    ])
    return respond(JSON.stringify([...messagesOf(table, from), { headers: { control: "up-to-date" } }]), {
      "electric-handle": "handle",
      "electric-offset": `${engine.log.length}_1`,
      "electric-schema": JSON.stringify(Object.fromEntries(schema)),
    })
  }
  if (url.endsWith("/write")) {
    const { writer, number, args } = JSON.parse(body!)
    commit(
      ["notes", { id: `${args.id}`, body: args.body }],
      ["writers", { writer, number: `${number}`, refusals: "{}" }],
    )
  }
  if (!url.includes("/v1/channel")) return respond("{}")
  const frames: object[] = [OPENED]
  await new Promise<void>((resolve) => {
    channel((more) => {
      const isOver = url.includes("poll=now") || (url.includes("poll=news") && more.length > 1)
      frames.push(...more)
      if (isOver) resolve()
      return !isOver
    })(JSON.parse(body!))
  })
  return respond([...frames, { type: "closed", code: 1000 }].map((it) => `data: ${JSON.stringify(it)}\n\n`).join(""))
}

class WebSocket {
  readyState = 0
  onopen?: () => void
  onerror?: () => void
  onmessage?: (event: { data: string }) => void
  readonly #receive = channel((frames) => this.#deliver(frames))

  constructor(url: string) {
    engine.requests.push(url)
    setTimeout(() => {
      if (engine.refusesSockets) return this.onerror?.()
      this.readyState = 1
      this.#deliver([OPENED])
      this.onopen?.()
    })
  }

  #deliver(frames: object[]): boolean {
    for (const frame of frames)
      setTimeout(() => this.readyState === 1 && this.onmessage?.({ data: JSON.stringify(frame) }))
    return this.readyState < 2
  }

  send = (text: string) => this.#receive(JSON.parse(text))
  close = () => (this.readyState = 3)
}

Object.assign(globalThis, { fetch, WebSocket })

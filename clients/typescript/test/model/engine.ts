// The engine and an app's proxy, as docs/protocol.md describes them. Nothing arrives until a test
// says so. Its handles and offsets are unlike the real ones, so a client that looked inside them would fail.

import assert from "node:assert/strict"
import type { ClientFrame, Cursor, NodeFrame, PageFrame, ShapeEntry } from "../../src/protocol.js"
import { type Database, nameOf, type Shape } from "./database.js"

export const [ENGINE, PROXY] = ["http://engine.test", "http://proxy.test"]
export const [HEARTBEAT, TICKET_LIFETIME] = [4000, 60_000]
const PAGE_ROWS = 2

export interface Request {
  url: URL
  /** What the engine answered when it was asked. */
  response: Response
  /** It works even after an abort, as some `fetch`es do. */
  answer(response?: Response): void
}

interface Member extends Shape {
  handle: string
  at: number
  expiry: number
  isResuming: boolean
  hasJoined: boolean
}

export class Engine {
  readonly requests: Request[] = []
  readonly links = new Set<Link>()
  /** Every URL that was fetched, and every frame that was sent. */
  readonly log: (string | ClientFrame)[] = []
  /** What the next POSTs of a channel get. */
  readonly refusals: number[] = []
  /** Whether new links take shapes that have no rows yet. */
  opens = false
  /** Whether a proxy passes on a response only when it has ended. A poll's is always held so. */
  isBuffered = false
  /** Whether it refuses every token, as when its key has been changed. */
  hasOtherKey = false
  /** Whether a user who has a valid token is refused this shape. */
  forbids = (_: Shape) => false
  /** Whether new requests and connections go nowhere, and are never closed. */
  isSilent = false
  /** How many probes of the network there have been, and how many requests and connections of any kind. */
  probes = 0
  attempts = 0
  readonly WebSocket: new (
    url: string,
  ) => unknown

  constructor(readonly database: Database) {
    const engine = this
    this.WebSocket = class {
      readonly OPEN = 1
      readyState = 0
      onopen?: () => void
      onclose?: () => void
      onmessage?: (event: { data: string }) => void
      readonly #link = new Link(
        engine,
        (data) => this.onmessage?.({ data }),
        () => this.onclose?.(),
      )

      constructor() {
        engine.attempts++
        if (engine.isSilent) engine.links.delete(this.#link)
        else
          queueMicrotask(() => {
            this.readyState = this.OPEN
            this.onopen?.()
          })
      }

      send(text: string) {
        this.#link.incoming.push(JSON.parse(text))
      }

      close() {
        engine.links.delete(this.#link)
      }
    }
  }

  readonly fetch = async (address: string, init: RequestInit): Promise<Response> => {
    const url = new URL(address)
    this.attempts++
    if (url.pathname === "/v1/health") this.probes++
    if (this.isSilent) return new Promise((_, reject) => init.signal?.addEventListener("abort", reject))
    if (url.pathname === "/v1/health") return new Response()
    this.log.push(address)
    if (init.method === "POST") return this.#post(init, url.searchParams.get("poll"))
    const response = this.#answer(url, new Headers(init.headers).get("authorization")?.slice(7))
    return new Promise((resolve) => {
      const answer = (given = response) => {
        this.requests.splice(this.requests.indexOf(request), 1)
        resolve(given)
      }
      const request = { url, response, answer }
      this.requests.push(request)
    })
  }

  #post({ body, signal }: RequestInit, poll: string | null): Response {
    if (this.refusals.length > 0) return Response.json({ message: "refused" }, { status: this.refusals.shift() })
    const start = (stream: ReadableStreamDefaultController) => {
      const write = (text: string) => stream.enqueue(new TextEncoder().encode(text))
      const held: string[] = []
      const take = (data: string) => {
        if (!this.links.has(link) && poll) return
        held.push(data)
        const isOver = poll && endsPoll(poll, held, link)
        if (isOver) held.push(JSON.stringify({ type: "closed", code: 1000, reason: "the poll has ended" }))
        if (isOver || !(poll || this.isBuffered))
          write(
            held
              .splice(0)
              .map((it) => `data: ${it}\n\n`)
              .join(""),
          )
        if (isOver) this.links.delete(link)
      }
      const link = new Link(this, take, () => stream.error(new Error("cut")))
      link.trickle = () => write(" \n")
      link.incoming.push(...`${body}`.split("\n").map((line) => JSON.parse(line)))
      signal!.addEventListener("abort", () => this.links.delete(link))
    }
    return new Response(new ReadableStream({ start }))
  }

  /** A ticket is the lifetime, a dot, and what it allows. */
  authorize(path: string | undefined, token: string | undefined): (Shape & { expiry: number }) | undefined {
    if (!token || this.hasOtherKey) return
    const text = path
      ? atob(token.split(".")[1]!.replace(/-/g, "+").replace(/_/g, "/"))
      : token.slice(token.indexOf(".") + 1)
    const { sub, exp, name = nameOf(path!), team = "" } = JSON.parse(text)
    return exp * 1000 > Date.now() ? { name, user: sub + team, expiry: exp * 1000 } : undefined
  }

  handleOf(shape: Shape): string {
    return `${shape.name} ${shape.user} ${this.database.generation(shape)}`
  }

  /** The headers of a 409, unless the handle is good. Whatever follows a `~` does not count. */
  refetch(shape: Shape, handle: string): Record<string, string> | undefined {
    if (handle.split("~")[0] === this.handleOf(shape)) return
    const reason = handle.startsWith(`${shape.name} ${shape.user} `) ? "schema" : "other_query"
    return { "electric-handle": this.handleOf(shape), "sharedview-refetch-reason": reason }
  }

  /** The headers of a 409, if a restore has undone the position. */
  undone(position: number, check: number | undefined): Record<string, string> | undefined {
    return this.database.witness(position) === check ? undefined : { "sharedview-refetch-reason": "restored" }
  }

  #answer({ origin, pathname, search, searchParams }: URL, token: string | undefined): Response {
    const { database } = this
    const shape = this.authorize(origin === PROXY ? `/v1/shapes${pathname}` : pathname + search, token)
    // A proxy's own 401 has no such header.
    const later = this.hasOtherKey ? { "retry-after": "0" } : undefined
    if (!shape) return Response.json({ message: "the token will not do" }, { status: 401, headers: later })
    if (this.forbids(shape))
      return Response.json({ message: "forbidden" }, { status: 403, headers: { "sharedview-refusal": "true" } })
    const offset = searchParams.get("offset")!
    const isFirst = offset === "-1" || offset === "now"
    const growsFrom = searchParams.get("grows_from")
    const held = growsFrom ? { ...shape, name: shape.name.replace(/\d+$/, growsFrom) } : shape
    const [position, check] = offset.split("_").map(Number)
    const isCheckpoint = check !== undefined
    const undone = isCheckpoint ? this.undone(position!, check) : undefined
    const refetch = isFirst ? undefined : (this.refetch(held, searchParams.get("handle")!) ?? undone)
    if (refetch) return Response.json([{ headers: { control: "must-refetch" } }], { status: 409, headers: refetch })
    const [kind, at, sent] = isFirst
      ? ["page", database.head, 0]
      : (growsFrom ? `page:${position}:${growsFrom}` : isCheckpoint ? `through:${position}` : offset)
          .split(":")
          .map((it, index) => (index ? Number(it) : it))
    const rows = offset === "now" ? [] : database.firstSync(shape, Number(at))
    // A window that grows skips its first rows.
    if (searchParams.has("limit")) rows.sort((a, b) => (a.headers.sort_key! < b.headers.sort_key! ? -1 : 1))
    const end = Number(sent) + PAGE_ROWS
    let [messages, next]: [unknown[], string] = [
      rows.slice(Number(sent), end),
      end < rows.length ? `page:${at}:${end}` : `through:${at}`,
    ]
    if (kind === "through") {
      const later = Array.from({ length: database.head - Number(at) }, (_, index) => Number(at) + index + 1)
      ;[messages, next] = [later.flatMap((position) => database.changes(shape, position)), `through:${database.head}`]
    }
    if (kind === "through" || (isFirst && end >= rows.length)) messages.push({ headers: { control: "up-to-date" } })
    const headers = new Headers({ "electric-handle": this.handleOf(shape), "electric-offset": next })
    headers.set("electric-schema", JSON.stringify(database.schema(shape)))
    const ticket = { sub: shape.user, name: shape.name, exp: (Date.now() + TICKET_LIFETIME) / 1000 }
    if (origin === PROXY) headers.set("sharedview-ticket", `${TICKET_LIFETIME}.${JSON.stringify(ticket)}`)
    return Response.json(messages, { headers })
  }
}

/** Whether the last of a poll's frames ends it. */
function endsPoll(poll: string, texts: string[], link: Link): boolean {
  const frames = texts.map((text): NodeFrame => JSON.parse(text))
  const [last, has] = [frames.at(-1)!, (type: string) => frames.some((frame) => frame.type === type)]
  const hasAll = (some: NodeFrame[]) => {
    const joined = some.flatMap((frame) => (frame.type === "checkpoint" && frame.joined) || [])
    return joined.length > 0 && [...link.members.keys()].every((id) => joined.some((it) => it.id === id))
  }
  if (last.type === "heartbeat") return hasAll(frames)
  if (last.type !== "checkpoint") return last.type === "ended" && link.members.size === 0
  const hasNews = has("changes") || (poll === "now" && !last.behind)
  return has("ended") || hasAll(frames.slice(0, -1)) || (hasAll(frames) && hasNews)
}

export class Link {
  readonly incoming: ClientFrame[] = []
  readonly outgoing: (NodeFrame | PageFrame | string)[] = []
  readonly members = new Map<number, Member & { url?: string }>()
  /** Sends a part of a frame. A WebSocket tells nothing of those. */
  trickle = () => {}
  #position = 0
  #isOpen = false

  constructor(
    readonly engine: Engine,
    readonly write: (text: string) => void,
    readonly end: () => void,
  ) {
    engine.links.add(this)
    this.outgoing.push({ type: "opened", heartbeat: HEARTBEAT, opens: engine.opens })
  }

  cut() {
    if (this.engine.links.delete(this)) this.end()
  }

  /** Lets so many frames reach the client. */
  deliver(count = Infinity) {
    for (const frame of this.outgoing.splice(0, count))
      this.write(typeof frame === "string" ? frame : JSON.stringify(frame))
  }

  endShape(id: number, status: number, headers = {}) {
    this.members.delete(id)
    this.outgoing.push({ type: "ended", id, status, headers, body: { message: "ended" } })
  }

  /** Carries out the client's frames. */
  listen() {
    for (const frame of this.incoming.splice(0)) {
      this.engine.log.push(frame)
      assert.equal(frame.type === "open", !this.#isOpen, "a link begins with `open`")
      assert(JSON.stringify(frame).length < 72 << 10)
      if (frame.type === "open") {
        const [position, check] = [Number(frame.cursor ?? 0), frame.cursor_check]
        if (frame.cursor) assert(frame.cursor_handle && this.engine.database.hasWitnessed(position, check))
        const undone = frame.cursor && this.engine.undone(position, check)
        ;[this.#position, this.#isOpen] = [undone ? 0 : position, !frame.more]
        for (const entry of frame.shapes) {
          if (undone) this.endShape(entry.id, 409, undone)
          else this.#add({ token: frame.token, ...entry }, frame)
        }
      } else if (frame.type === "add") {
        this.#add(frame.offset === "-1" && this.engine.opens ? this.#sendPage(frame) : frame, {})
      } else if (frame.type === "remove") {
        this.members.delete(frame.id)
      } else {
        for (const [id, member] of this.members) {
          if (frame.ids ? !frame.ids.includes(id) : !member.url) continue
          const shape = this.engine.authorize(member.url, frame.token)
          if (shape) Object.assign(member, shape)
          else this.endShape(id, 401)
        }
      }
    }
  }

  /** Returns the shape as it would be added after that first sync. */
  #sendPage(entry: ShapeEntry): ShapeEntry {
    const [{ database }, shape] = [this.engine, this.engine.authorize(entry.url, entry.token)]
    const place = { id: entry.id, handle: shape ? this.engine.handleOf(shape) : "", offset: `through:${database.head}` }
    const page = shape && { schema: database.schema(shape), messages: database.firstSync(shape, database.head) }
    if (page) this.outgoing.push({ type: "page", ...place, ...page })
    return { ...entry, ...place }
  }

  #add({ id, url, token, handle, offset }: ShapeEntry, { cursor }: Cursor) {
    assert(!this.members.has(id) && this.members.size < 1000)
    assert(offset === undefined ? cursor : offset.startsWith("through:"), "a shape goes on from a whole state")
    const shape = this.engine.authorize(url, token)
    if (!shape || this.engine.forbids(shape)) return this.endShape(id, shape ? 403 : 401)
    const at = Number(offset?.split(":")[1] ?? cursor)
    this.members.set(id, { ...shape, url, handle: handle!, at, isResuming: offset === undefined, hasJoined: false })
  }

  /**
   * Queues the changes up to some position, and its checkpoint. `choose` takes the least and the greatest that it may be,
   * and `joins` says whether a shape that could join does.
   */
  advance(choose = (_: number, head: number) => head, joins = () => true) {
    const { database } = this.engine
    if (!this.#isOpen) return
    const position = choose(this.#position, database.head)
    const joined: { id: number; handle: string }[] = []
    for (const [id, member] of this.members) {
      const refetch = this.engine.refetch(member, member.handle)
      if (member.expiry <= Date.now() || refetch) {
        this.endShape(id, member.expiry <= Date.now() ? 401 : 409, refetch)
        continue
      }
      while (member.at < position) {
        const messages = database.changes(member, ++member.at)
        for (const part of [messages.slice(0, 1), messages.slice(1)]) {
          if (part.length > 0) this.outgoing.push({ type: "changes", id, messages: part })
        }
      }
      if (member.hasJoined || member.at > position || !(member.isResuming || joins())) continue
      member.hasJoined = true
      joined.push({ id, handle: `${this.engine.handleOf(member)}~${position % 2}` })
    }
    if (![...this.members.values()].some(({ hasJoined }) => hasJoined))
      return void this.outgoing.push({ type: "heartbeat" })
    this.#position = position
    this.outgoing.push({
      type: "checkpoint",
      position: `${position}`,
      check: database.witness(position),
      joined,
      behind: position < database.head,
    })
  }
}

// Takes the requests of Electric's streams, and answers them all at once at each checkpoint.
//
// A stream catches up over HTTP. Its last response is withheld while it is added to the channel, and is completed at
// the checkpoint at which it joins. From then on its requests never leave the process.

import { attach } from "./attach.js"
import type { Attached, StreamOptions } from "./attach.js"
import { Connection } from "./connection.js"
import type { Transport } from "./connection.js"
import { openFrames } from "./frames.js"
import type { Cursor, EndedFrame, Message, NodeFrame } from "./frames.js"
import { Member } from "./member.js"
import type { Start } from "./member.js"
import { finishTransactions } from "./pglite.js"
import { ShapeRequest, emptyEvents, refetchResponse } from "./request.js"
import type { Caller, Stream } from "./stream.js"
import { Streams } from "./streams.js"

export interface ChannelOptions {
  /** The engine's address, without `/v1/…`. */
  url: string
  /** By default a WebSocket is tried first, if the runtime has one. */
  transport?: Transport
  fetch?: typeof fetch
  /** For a runtime that has none, such as Node 20. The class of the `ws` package will do. */
  WebSocket?: new (url: string) => unknown
  /** How many milliseconds the shapes wait for one whose listeners are slow or that reads a subset. It is 2,000. */
  patience?: number
}

export interface Checkpoint {
  /** The log position, as in `global_last_seen_lsn`. */
  position: bigint
  /** The URLs of the shapes that are at that position. */
  shapes: string[]
  /** The URLs of those that are not, because they are in a first sync or a refetch, or have fallen behind. */
  absent: string[]
}

/** Another node or a fresh token may cure these, so the channel resumes before it lets a member end with one. */
const CURABLE_STATUSES = [401, 429, 503]
const MAX_CURES = 3
/** A node closes a channel that has more. */
const MAX_SHAPES = 1000
/** In milliseconds. A member whose new credentials take longer to check leaves, and joins again. */
const MAX_PROBE_TIME = 2000
/** A client that asks for this many event streams in a row will never go on with long polls. */
const MAX_EVENT_STREAMS = 10
/** In milliseconds. */
const DOUBT_CHECK_INTERVAL = 50

export class Channel {
  readonly #url: string
  readonly #fetch: typeof fetch
  readonly #patience: number
  readonly #connection: Connection
  readonly #members = new Map<number, Member>()
  readonly #streams: Streams
  readonly #callerOfMethod: Caller = {}
  readonly #listeners = new Set<{ listener: (checkpoint: Checkpoint) => void; partial: boolean }>()
  #lastId = 0
  /** The position of the last checkpoint, and the handle of one of its members. */
  #cursor?: string
  #cursorHandle?: string
  #cursorCheck?: number
  #isDelivered = true
  /** A checkpoint that the streams have been given, and the listeners have yet to hear of. */
  #unannounced?: string
  /** Whether the last was announced while a request was in doubt. It is announced again if that was no other stream's. */
  #wasInDoubt = false
  #timer?: ReturnType<typeof setTimeout>
  /** Set while every stream is away, as in a hidden tab. The channel is then disconnected. */
  #isAsleep = false
  #cures = 0
  #isClosed = false

  constructor({ url, transport, fetch = (...request) => globalThis.fetch(...request), ...options }: ChannelOptions) {
    const WebSocket = (options.WebSocket ?? globalThis.WebSocket) as typeof globalThis.WebSocket | undefined
    if (transport === "websocket" && !WebSocket) throw new TypeError("this runtime has no WebSocket: pass one")
    const transports: Transport[] = transport ? [transport] : WebSocket ? ["websocket", "sse"] : ["sse"]
    this.#url = new URL(url, globalThis.location?.href).href.replace(/\/$/, "")
    // A browser's `fetch` refuses to be called as a method of anything else.
    this.#fetch = (...request) => fetch(...request)
    this.#patience = options.patience ?? 2000
    this.#streams = new Streams(this.#patience, (stream, hasEnded) => this.#noteLeave(stream, hasEnded))
    this.#connection = new Connection(
      { url: `${this.#url}/v1/channel`, fetch: this.#fetch, WebSocket, transports },
      {
        opening: () => openFrames(this.#resumption, this.#all.map((member) => member.entry())),
        frame: (frame) => this.#receive(frame),
        refused: (response) => this.#refuse(response),
      },
    )
  }

  /** Returns the options with which a `ShapeStream`, `useShape`, collection or PGlite is on the channel. */
  attach<Options extends StreamOptions>(options: Options): Attached<Options> {
    return attach(options, this.#streams, (caller) => (input, init) => this.#handle(caller, input, init))
  }

  /** For a stream that cannot be attached. Read it anew for each stream, since that is how they are told apart. */
  get fetchClient(): typeof fetch {
    const channel = this
    let caller: Caller | undefined
    // A stream calls it neither at once nor as a method. Whoever does reads it for each request.
    queueMicrotask(() => (caller ??= {}))
    return function (this: unknown, input, init) {
      return channel.#handle(this === channel ? channel.#callerOfMethod : (caller ??= channel.#callerOfMethod), input, init)
    }
  }

  /**
   * Calls the listener whenever every shape has been given its rows at one position. No shape changes during the call.
   * With `partial` it is also called while some shapes are absent. Returns a function that removes it.
   */
  onCheckpoint(listener: (checkpoint: Checkpoint) => void, { partial = false } = {}): () => void {
    const entry = { listener, partial }
    this.#listeners.add(entry)
    return () => void this.#listeners.delete(entry)
  }

  /**
   * Says that the streams of a shape in `absent` have stopped for good, which they may do with no sign. One that is
   * waiting for a response is not affected, and one that asks again counts again from then on.
   */
  forget(shape: string) {
    this.#streams.forget(shape)
  }

  /** Disconnects for good. Any stream that has not been aborted fails with a 400. */
  close() {
    this.#isClosed = true
    for (const member of this.#all) this.#remove(member, failure("the channel has been closed"))
  }

  get #all() {
    return [...this.#members.values()]
  }

  get #resumption(): Cursor {
    return { cursor: this.#cursor, cursor_handle: this.#cursorHandle, cursor_check: this.#cursorCheck }
  }

  async #handle(caller: Caller, input: RequestInfo | URL, init: RequestInit = {}): Promise<Response> {
    if (input instanceof Request) return this.#fetch(input, init)
    const request = new ShapeRequest(new URL(input, globalThis.location?.href), init)
    if (this.#isClosed) return failure("the channel has been closed")
    if (!request.isForStream) return this.#readSubset(caller, request)
    // The app's code has copied an `askAgainResponse`, which has cost the stream its place.
    if (request.parameter("offset") === "") return refetchResponse(request.parameter("handle") ?? "")
    return new Promise((resolve, reject) => {
      request.answer = resolve
      const stream = this.#streams.noteRequest(caller, request)
      ;(stream ? this.#serve(stream, request) : untilAborted(init.signal)).then(resolve, reject)
    })
  }

  async #serve(stream: Stream, request: ShapeRequest): Promise<Response> {
    const { signal } = request.init
    let response
    try {
      signal?.throwIfAborted()
      return (response = await this.#answer(stream, request))
    } finally {
      if (stream.request === request && response?.ok && this.#streams.withholdsAnswer(stream)) this.#takeOff(stream)
      // Another loop has asked since, or the stream has left. To answer both would give it the same changes twice.
      if (stream.request === request) this.#streams.noteAnswer(stream, response)
      else await untilAborted(signal)
    }
  }

  async #answer(stream: Stream, request: ShapeRequest): Promise<Response> {
    if (stream.awaitsOtherLoop) return untilAborted(request.init.signal)
    // A stream does not wait for its listeners between events, so only long polls can show where its rows are.
    stream.eventStreams = request.wantsEvents ? stream.eventStreams + 1 : 0
    if (stream.eventStreams > MAX_EVENT_STREAMS) {
      this.#takeOff(stream)
      return failure("this client cannot use server-sent events on a channel: turn them off")
    }
    if (request.wantsEvents) return emptyEvents(request)
    const { member } = stream
    if (member?.isContinuedBy(request) && !stream.refetchFrom) {
      const isSameShape = request.credentials === member.request.credentials || (await this.#probe(member, request))
      // The first check has a task of its own.
      if (request.isLive && stream.checks > 0 && stream.checks >= stream.checksNeeded) await new Promise((next) => setTimeout(next))
      throwUnlessLatest(stream, request)
      if (isSameShape && stream.member === member) return this.#continue(member, request)
    }
    this.#takeOff(stream)
    return this.#sync(stream, request)
  }

  #takeOff({ member }: Stream) {
    if (!member) return
    this.#remove(member)
    this.#advance()
  }

  /** Whether new credentials give the shape that the member has. The member is given nothing until that is known. */
  async #probe(member: Member, request: ShapeRequest): Promise<boolean> {
    const timeout = new AbortController()
    const timer = setTimeout(() => timeout.abort(), Math.min(this.#patience, MAX_PROBE_TIME))
    const response = await this.#fetch(member.probe(this.#cursor, request, timeout.signal)).catch(() => undefined)
    clearTimeout(timer)
    response?.body?.cancel().catch(() => {})
    if (response?.status !== 200) return false
    member.ticket &&= response.headers.get("sharedview-ticket") ?? member.ticket
    return true
  }

  async #readSubset(caller: Caller, request: ShapeRequest): Promise<Response> {
    const [{ response, readAt }, streams] = await this.#streams.readSubset(caller, request, this.#fetch)
    // Its rows would be kept, since the stream's next response replaces the offset by which a node would know them.
    if (this.#streams.overtaken.has(request)) return failure("the shape was refetched while this subset was read: ask again")
    for (const stream of readAt === undefined ? [] : streams) {
      if (BigInt(readAt!) > stream.readThrough) stream.readThrough = BigInt(readAt!)
      // It has rows from another position than its own. Over HTTP it learns when that has been reached, or undone.
      if (readAt !== stream.place.position && !stream.request) this.#takeOff(stream)
    }
    return response
  }

  /** Answers a stream that is not a member. */
  async #sync(stream: Stream, request: ShapeRequest): Promise<Response> {
    if (stream.refetchFrom) return this.#orderRefetch(request.from(stream.refetchFrom.handle, stream.refetchFrom.offset))
    // A PGlite's earlier transactions may have used up its `must-refetch`, so it is given another when they have ended.
    const isWanted = () => stream.request === request && !this.#isClosed
    const repeats = request.isOldRefetch && (await Promise.race([finishTransactions(isWanted), untilAborted(request.init.signal)]))
    // Of streams that are made together from one function, only the last is answered at first.
    await undefined
    throwUnlessLatest(stream, request)
    if (this.#isClosed) return failure("the channel has been closed")
    const outcome = await this.#catchUp(request, repeats ? [{ headers: { control: "must-refetch" } }] : [])
    if (outcome instanceof Response) return outcome
    throwUnlessLatest(stream, request)
    if (this.#isClosed) return failure("the channel has been closed")
    // The members that went away together must not hold up a new stream.
    if (this.#isAsleep) this.#all.forEach((member) => this.#remove(member))
    if (this.#members.size >= MAX_SHAPES) return failure("a channel may have at most 1,000 shapes")
    const member = (stream.member = new Member(++this.#lastId, stream, request, outcome))
    const response = member.wait(request)
    this.#members.set(member.id, member)
    this.#connection.send({ type: "add", ...member.entry() })
    this.#scheduleRenewal(member)
    return response
  }

  /** Asks from where a stream last was, since only that tells a node whether its next handle needs a lift. */
  async #orderRefetch({ url, init }: ShapeRequest): Promise<Response> {
    const response = await this.#fetch(url.href, init)
    if (!response.ok) return response
    response.body?.cancel().catch(() => {})
    return refetchResponse(response.headers.get("electric-handle") ?? "")
  }

  /** Returns the response to pass on, unless the stream is up to date with it. `earlier` is put before its messages. */
  async #catchUp(request: ShapeRequest, earlier: Message[]): Promise<Response | Start> {
    let next = request.isLive ? request.from(request.parameter("handle")!, request.parameter("offset")!) : request
    for (;;) {
      const { response, messages } = await next.fetchWhole(this.#fetch)
      const header = (name: string) => response.headers.get(name) ?? undefined
      const [handle, offset, schema] = ["handle", "offset", "schema"].map((name) => header(`electric-${name}`))
      if (!messages || !handle || !offset || !schema) return response
      if (messages.at(-1)?.headers.control === "up-to-date") {
        const start = { handle, offset, schema, messages: earlier.concat(messages.slice(0, -1)) }
        const ticket = header("sharedview-ticket")
        if (ticket) return { ...start, ticket }
        const { shape } = request.place
        if (shape.startsWith(`${this.#url}/v1/`)) return { ...start, path: shape.slice(this.#url.length) }
        return failure(`a shape must be under ${this.#url}/v1/, or come from a proxy that passes on a ticket`)
      }
      // A stream is not shown a response that only says that changes are due.
      if (!request.isLive && !handle.endsWith(".due")) {
        // The header only stops the client from fetching ahead, which would add shapes that nobody is waiting for.
        response.headers.set("electric-up-to-date", "true")
        return earlier.length > 0 ? new Response(JSON.stringify(earlier.concat(messages)), response) : response
      }
      // A live stream would show each page as it came.
      earlier = earlier.concat(messages)
      next = request.from(handle, offset)
    }
  }

  #continue(member: Member, request: ShapeRequest): Promise<Response> {
    // The patience with the others counts from when somebody first waits for them.
    if (!this.#all.some((other) => other.isWaiting)) this.#all.forEach((other) => (other.awaySince = performance.now()))
    const response = member.wait(request)
    if (this.#isAsleep) {
      this.#isAsleep = false
      this.#all.forEach((other) => this.#scheduleRenewal(other))
      this.#connection.start()
    }
    if (member.wantsToken) this.#sendToken(member)
    const { stream } = member
    if (request.isLive && stream.checks > 0) {
      if (stream.checks-- >= stream.checksNeeded) stream.watchForQuickReturn()
      member.prompt()
    }
    // A request that is not live asks where the shape is now.
    if (!request.isLive && this.#isDelivered && this.#connection.isSettled) this.#deliver(member)
    this.#advance()
    return response
  }

  #noteLeave({ member }: Stream, hasEnded: boolean) {
    if (!member) return
    member.fail(member.request.init.signal?.reason)
    if (hasEnded || !member.isShown) this.#remove(member)
    this.#advance()
  }

  #deliver(member: Member) {
    try {
      member.deliver(this.#cursor!)
    } catch {
      // The changes are more than a string can hold. A first sync comes in pages.
      this.#remove(member, refetchResponse(member.handle))
    }
  }

  #remove(member: Member, response?: Response, hasEnded = false) {
    member.leave(response)
    this.#members.delete(member.id)
    if (this.#members.size === 0) {
      this.#connection.stop()
      this.#isAsleep = false
    } else if (!this.#isAsleep && !hasEnded) {
      this.#connection.send({ type: "remove", id: member.id })
    }
  }

  #receive(frame: NodeFrame) {
    if (frame.type === "changes") this.#members.get(frame.id)?.receive(frame.messages)
    if (frame.type === "ended") this.#end(frame)
    if (frame.type !== "checkpoint") return
    for (const { id, handle } of frame.joined ?? []) this.#members.get(id)?.join(handle)
    for (const member of this.#all) if (member.hasJoined) member.confirm()
    this.#cursorHandle = this.#all.find((member) => member.hasJoined)?.handle ?? this.#cursorHandle
    ;[this.#cursor, this.#cursorCheck, this.#isDelivered, this.#cures] = [frame.position, frame.check, false, 0]
    this.#advance()
  }

  #end({ id, status, headers, body }: EndedFrame) {
    const member = this.#members.get(id)
    if (!member) return
    // A ticket that has run out says nothing about the user. Only the proxy can, however long it takes to answer.
    const awaitsTicket = status === 401 && member.ticket !== undefined && !member.isRefused
    if (member.hasJoined && (awaitsTicket || (CURABLE_STATUSES.includes(status) && this.#cures++ < MAX_CURES))) {
      this.#connection.retry()
      if (status === 401) this.#all.forEach((member) => this.#renew(member))
      return
    }
    // After a 503, a stream that had yet to join asks the proxy again by itself.
    this.#leaveWith(member, new Response(JSON.stringify(body), { status: awaitsTicket ? 503 : status, headers }), true)
  }

  #leaveWith(member: Member, response: Response, hasEnded = false) {
    this.#remove(member, response, hasEnded)
    this.#advance()
  }

  /** The shapes that are new may be why, so they alone are refused at first. */
  #refuse(response: Response) {
    // A POST is refused as a whole if many of its shapes are, which is what expired tokens come to on a large channel.
    if (response.status === 429 && this.#cures++ < MAX_CURES) return this.#all.forEach((member) => this.#renew(member))
    const joining = this.#all.filter((member) => !member.hasJoined)
    for (const member of joining.length > 0 ? joining : this.#all) this.#remove(member, response.clone())
    this.#advance()
  }

  /**
   * Tells the listeners of the last checkpoint, and gives the streams the next. Both wait until every member is
   * waiting, since its next request is what shows that it has handled its last response.
   */
  #advance(): void {
    if (this.#isAsleep) return
    clearTimeout(this.#timer)
    const members = this.#all.filter((member) => member.hasJoined)
    const away = members.filter((member) => !member.isWaiting)
    if (away.length > 0) return this.#waitFor(away)
    if (this.#unannounced !== undefined) {
      this.#announce(this.#unannounced)
      return this.#advance()
    }
    if (members.length === 0 || (this.#isDelivered && !this.#wasInDoubt)) return
    if (this.#isDelivered) {
      if (this.#streams.doubtful.length === 0) this.#unannounced = this.#cursor
      return void (this.#timer = setTimeout(() => this.#advance(), DOUBT_CHECK_INTERVAL))
    }
    ;[this.#unannounced, this.#isDelivered] = [this.#cursor, true]
    members.forEach((member) => this.#deliver(member))
    this.#timer = setTimeout(() => this.#advance(), 0)
  }

  #waitFor(away: Member[]) {
    const [deadline, now] = [(member: Member) => member.awaySince + this.#patience, performance.now()]
    const late = away.filter((member) => deadline(member) <= now)
    if (late.length === 0) {
      this.#timer = setTimeout(() => this.#advance(), Math.min(...away.map(deadline)) - performance.now())
    } else if (late.length === this.#members.size) {
      this.#isAsleep = true
      this.#connection.stop()
      late.forEach((member) => clearTimeout(member.renewal))
    } else if (away.length === this.#members.size) {
      this.#timer = setTimeout(() => this.#advance(), Math.max(...away.map(deadline)) - performance.now())
    } else {
      late.forEach((member) => this.#remove(member))
      this.#advance()
    }
  }

  #announce(position: string) {
    ;[this.#unannounced, this.#wasInDoubt] = [undefined, this.#streams.doubtful.length > 0]
    const checkpoint = { position: BigInt(position), ...this.#streams.divide(position) }
    for (const { listener, partial } of checkpoint.shapes.length > 0 ? [...this.#listeners] : []) {
      try {
        if (partial || checkpoint.absent.length === 0) listener(checkpoint)
      } catch (error) {
        queueMicrotask(() => {
          throw error
        })
      }
    }
  }

  #scheduleRenewal(member: Member) {
    clearTimeout(member.renewal)
    const delay = member.renewalDelay
    if (delay !== undefined) member.renewal = setTimeout(() => this.#renew(member), delay)
  }

  async #renew(member: Member) {
    this.#scheduleRenewal(member)
    if (member.ticket === undefined) {
      member.wantsToken = member.token !== undefined
      if (member.wantsToken) member.prompt()
      return this.#advance()
    }
    const response = await this.#fetch(member.probe(this.#cursor, member.request, null)).catch(() => undefined)
    const ticket = response?.headers.get("sharedview-ticket")
    if (response?.status === 409 && this.#members.has(member.id)) return this.#leaveWith(member, response)
    response?.body?.cancel().catch(() => {})
    if (response && response.status !== 429 && response.status < 500) member.isRefused = !ticket
    member.ticket = ticket ?? member.ticket
    this.#sendToken(member)
  }

  #sendToken(member: Member) {
    const { id, token, sentToken } = member
    ;[member.wantsToken, member.sentToken] = [false, token]
    if (this.#isAsleep || !this.#members.has(id)) return
    if (token !== undefined && token !== sentToken) this.#connection.send({ type: "token", token, ids: [id] })
    this.#scheduleRenewal(member)
  }
}

function throwUnlessLatest(stream: Stream, request: ShapeRequest) {
  if (stream.request !== request) throw new Error("the stream no longer waits for this request")
}

function untilAborted(signal?: AbortSignal | null): Promise<never> {
  signal?.throwIfAborted()
  return new Promise((_, reject) => signal?.addEventListener("abort", () => reject(signal.reason)))
}

/** A response that Electric's client does not retry. */
function failure(message: string) {
  return Response.json({ message }, { status: 400 })
}

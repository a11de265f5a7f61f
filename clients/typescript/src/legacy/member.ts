// One of Electric's streams on a channel. At any time it is either waiting for an answer, or away: handling the
// last one, reading a subset, or gone for good.

import type { Message, ShapeEntry } from "./frames.js"
import { claimsOf, liftOf, messagesResponse, shownTo, upToDate } from "./request.js"
import type { ShapeRequest } from "./request.js"
import type { Stream } from "./stream.js"

/** What the stream's catch-up over HTTP has brought. */
export interface Start {
  handle: string
  offset: string
  schema: string
  /** They are withheld until the shape joins, since they are at another position than the other shapes' rows. */
  messages: Message[]
  ticket?: string
  /** How the node knows the shape, unless it has a ticket. */
  path?: string
}

/** In milliseconds. */
const MIN_RENEWAL_DELAY = 1100
const MAX_RENEWAL_DELAY = 60_000

export class Member {
  readonly id: number
  readonly stream: Stream
  readonly #start: Start
  /** Its latest request, whose credentials are known to give the shape that the node is sending. */
  request: ShapeRequest
  #answer?: { resolve(response: Response): void; reject(reason: unknown): void }
  /** When it last went away. */
  awaySince = 0

  hasJoined = false
  /** The handle that goes with the channel's cursor. */
  handle: string
  /** The place that the stream was last given, from which its next request will go on. */
  #given?: { handle: string; position: string }
  /** Messages that wait for their checkpoint, and those that have had one and wait for the stream. */
  #unconfirmed: Message[][] = []
  #confirmed: Message[][]

  /** The token or the ticket that the node was last sent. */
  sentToken?: string
  ticket?: string
  /** Whether the proxy has refused the latest request for a ticket, as opposed to granting it or not answering. */
  isRefused = false
  renewal?: ReturnType<typeof setTimeout>
  /** Whether the token of its next request should be sent, if it is a new one. */
  wantsToken = false

  constructor(id: number, stream: Stream, request: ShapeRequest, start: Start) {
    this.id = id
    this.stream = stream
    this.request = request
    this.#start = { ...start, messages: [] }
    this.handle = start.handle
    this.#confirmed = [start.messages]
    this.ticket = start.ticket
  }

  get isWaiting() {
    return this.#answer !== undefined
  }

  /** Whether it has been given rows. */
  get isShown() {
    return this.#given !== undefined
  }

  get token() {
    return this.ticket ?? this.request.bearerToken
  }

  /**
   * Whether the request goes on from the last response. The stream would refuse a handle that a refetch of another
   * stream has ended.
   */
  isContinuedBy(request: ShapeRequest) {
    const [{ shape, handle, position }, given] = [request.place, this.#given]
    const isAtPlace = shape === this.request.place.shape && handle === given?.handle && position === given?.position
    return this.isShown && isAtPlace && request.parameter("expired_handle") !== this.handle
  }

  /** Keeps a request until there is something to answer it with. */
  wait(request: ShapeRequest): Promise<Response> {
    this.request = request
    return new Promise((resolve, reject) => (this.#answer = { resolve, reject }))
  }

  /** Describes the shape to a node, which sends all again that has had no checkpoint. */
  entry(): ShapeEntry {
    this.#unconfirmed = []
    this.sentToken = this.token
    const [offset, expired] = [this.hasJoined ? undefined : this.#start.offset, this.request.parameter("expired_handle")]
    const [{ id, token, handle }, lifts] = [this, liftOf(this.handle) ? true : undefined] as const
    return { id, url: this.#start.path, token, handle, offset, expired_handle: expired, lifts }
  }

  /** A request from the shape's place on the channel, with the credentials of `like`. A proxy answers it with a ticket. */
  probe(cursor: string | undefined, like: ShapeRequest, signal: AbortSignal | null) {
    const request = like.from(this.handle, this.hasJoined ? `${shownTo(this.handle, cursor!)}_0` : this.#start.offset)
    return new Request(request.url, { ...request.init, signal })
  }

  /** Half of what is left of the token's life, or undefined if there is no token. */
  get renewalDelay() {
    if (this.token === undefined) return undefined
    const left = this.ticket ? parseInt(this.ticket) : (claimsOf(this.token)?.exp ?? NaN) * 1000 - Date.now()
    return Math.max(MIN_RENEWAL_DELAY, Math.min(left / 2 || Infinity, MAX_RENEWAL_DELAY))
  }

  receive(messages: Message[]) {
    this.#unconfirmed.push(messages)
  }

  join(handle: string) {
    this.hasJoined = true
    this.handle = handle
  }

  confirm() {
    this.#confirmed = this.#confirmed.concat(this.#unconfirmed.splice(0))
  }

  /** Gives the waiting stream all that is confirmed, which takes it to the position. If it throws, it has given nothing. */
  deliver(position: string) {
    const given = { handle: this.handle, position: shownTo(this.handle, position) }
    const changes = this.#confirmed.flat()
    const response = this.#responseAt(given, changes)
    if (changes.length > 0 || !this.isShown) this.stream.checks = this.stream.checksNeeded
    ;[this.#given, this.#confirmed] = [given, []]
    this.#respond(response)
  }

  /** Has the stream make another request, which brings its latest token, and shows that its listeners have finished. */
  prompt() {
    if (this.#answer && this.#given) this.#respond(this.#responseAt(this.#given, []))
  }

  #responseAt({ handle, position }: { handle: string; position: string }, changes: Message[]) {
    const headers: Record<string, string> = { "electric-handle": handle, "electric-offset": `${position}_0` }
    headers["electric-cursor"] = `${position}.${this.stream.name}`
    if (!this.request.isLive) headers["electric-schema"] = this.#start.schema
    return messagesResponse([...changes, upToDate(position)], headers)
  }

  #respond(response: Response) {
    this.#answer?.resolve(response)
    this.#goAway()
  }

  #goAway() {
    this.#answer = undefined
    this.awaySince = performance.now()
  }

  fail(reason: unknown) {
    this.#answer?.reject(reason)
    this.#goAway()
  }

  /** Takes it off the channel. A stream that is not waiting for a response finds out more from its next request. */
  leave(response?: Response) {
    if (response) this.#respond(response)
    clearTimeout(this.renewal)
    this.stream.member = undefined
  }
}

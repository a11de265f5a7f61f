// One of Electric's streams, whether or not it is a member. One rule makes a checkpoint true:
//
//   A stream is at a position only while it is asking the channel for what follows that position, and its listeners
//   have finished with every response. At any other time it is absent, from its first request until it has ended.
//
// A loop of requests asks only when the listeners have finished with its last response and all earlier ones. But a stream
// that is paused and resumed while it is not asking begins another loop, and the first may go on or end with no sign. Such
// a *stray* loop can ask while the listeners have another's response. So after each delivery, as many requests as there may
// be strays are given an empty response, which is a *check*. The next request must then be from a loop that has waited.

import type { Doubt, Origin } from "./doubts.js"
import type { Member } from "./member.js"
import { shownTo } from "./request.js"
import type { Place, ShapeRequest } from "./request.js"

/** Electric's client makes its next request within fewer microtasks than this, if the app's code waits for nothing. */
const QUICK_MICROTASKS = 200
/** It drops its place if it begins five requests of a sync there within 500 ms. Each is stamped a little later. */
export const FAST_LOOP = { requests: 5, time: 600 }

/** Whoever calls one `fetchClient`. */
export interface Caller {
  /** The app's own options, if it came from `attach` and is sure to be one stream, which stamps its requests. */
  attached?: { signal?: AbortSignal; subscribe?: boolean }
  /** How many streams have been made from its copy of them. */
  made?: number
  /** The last listener that was added to their signal before it was made. */
  listener?: unknown
  /** When it began its recent requests, since it was last up to date. Only stamps show that. */
  starts?: number[]
  /** Whether it has read a subset, whose reply can move a stream. */
  hasSubsets?: boolean
  /** Its latest stream. */
  stream?: Stream
  /** For each shape, the subset that others of a first sync are waiting for. */
  firstSubsets?: Map<string, Promise<unknown>>
}

export class Stream {
  readonly caller: Caller
  /** It is put in each `cursor`, which Electric's client sends back. */
  name = newName()
  place: Place
  /** The offset of its latest response. */
  offset?: string
  member?: Member
  /** The request that it is waiting to have answered. An earlier one is given no rows. */
  request?: ShapeRequest
  /** The request whose answer moved it, until it asks again or has had time to read that. */
  answered?: { origin: Origin; until: number }
  /** The handle of its latest response, as it was spelt. */
  handle?: string
  /** The requests without a name whose answers have moved it. */
  readonly left: Origin[] = []
  /** Whether another stream of its caller has been answered from its place, since its last request. */
  mayBeOvertaken = false
  readonly doubts = new Set<Doubt>()
  /** Whether its latest request is one that it was told to make again. */
  hasAskedAgain = false
  /** Whether its last request was answered although a subset had been asked for since, whose reply may undo that. */
  mayBeTakenBack = false
  /** Whether its last response was read by a later client than that of `pglite-sync`. */
  isNewerClient = false
  /** How often its `onError` has returned since its last response. Only `attach` knows. */
  errors = 0
  /** Whether its last response was a 409. */
  wasToldToRefetch = false
  /** The signal of its latest request, while an abort is sure to reach that. A stream that fails lets go of it. */
  signal?: WeakRef<AbortSignal>
  /** How many responses have given it a place. */
  responses = 0
  /** How many it had been given when its latest subset ended. */
  lastSubsetAt?: number
  /** Whether it has made a live request. One that has not may be made to stop at its first `up-to-date`. */
  isLive = false
  /** Whether its next request will have a `cursor`, as all do once it has been up to date. */
  hasCursor = false
  /** Whether its last request had one. A stream that is paused as its first `up-to-date` comes takes no notice of that. */
  isNamed = false
  /** The latest position at which one of its subsets was read. It is at no checkpoint before that. */
  readThrough = 0n
  /** How many of its requests in a row were for server-sent events. */
  eventStreams = 0
  /** How many of its requests in a row were refused before it had any rows. */
  refusals = 0
  /** After this it is forgotten if it has no rows. Otherwise the app is warned. */
  expectedUntil = 0
  mayHaveRows = false
  /** Whether its last request was refused, or it has been paused since. It can then stop with no sign. */
  isRefused = false
  isPaused = false
  /** Whether its last abort is sure to have left no loop behind, since it ended a request or was no pause. */
  leftNoLoop = false
  /** The place from which it is to be told to refetch. */
  refetchFrom?: { handle: string; offset: string }
  /** The `expired_handle` that it would send if no other stream shared that, once it has asked for a first subset. */
  expired?: { handle?: string }
  /** Where the first subset of its first sync was read. */
  firstSubset?: { handle: string; offset: string }

  /** How many stray loops it may have, and how many checks it is yet to be given. */
  strays = 0
  checks = 0
  /** Each request of a sync may be a new loop's, while the old one is still making its headers. Only a stamp would show that. */
  #syncRequests = 0
  /** Whether another loop was answered while its latest request was being made. That loop will ask, or else a new one. */
  awaitsOtherLoop = false
  #isQuick = false

  constructor(caller: Caller, place: Place) {
    this.caller = caller
    this.place = place
  }

  /** How many checks it needs after a delivery. */
  get checksNeeded() {
    return this.strays + (this.caller.attached ? 0 : this.#syncRequests)
  }

  isAt(position: string) {
    const { place } = this.request ?? {}
    const isAsking = place?.position === shownTo(place?.handle, position) && this.member?.isWaiting && this.member.isShown
    // After a pause it asks at once, even if its listeners are still running, but that request is not live.
    return isAsking === true && this.request!.isLive && this.checks === 0 && this.readThrough <= BigInt(position)
  }

  isExpectedAt(now: number) {
    const isWatched = this.signal?.deref()?.aborted === false
    return this.request !== undefined || this.member !== undefined || now < this.expectedUntil || isWatched
  }

  /** The request whose answer it is waiting for, or may not have read yet. */
  get movesFrom() {
    if (this.isBeingServed) return this.request
    return this.answered && performance.now() < this.answered.until ? this.answered.origin : undefined
  }

  /** Whether it has a request that will be answered, even if no other loop asks. */
  get isBeingServed() {
    return this.request !== undefined && !this.awaitsOtherLoop
  }

  /** Electric's client takes no notice of a 409 if it is paused while it reads the body. */
  get mayHaveDroppedRefetch() {
    return this.wasToldToRefetch && this.isPaused
  }

  /** Whether the request is known to have been begun since its last response. */
  hasJustBegun({ stamp }: ShapeRequest) {
    return this.caller.attached !== undefined && stamp === this.responses
  }

  /** Whether the request was begun before an answer that gave it a cursor. That may have left it where it was. */
  hasCursorSince(request: ShapeRequest) {
    return this.caller.attached !== undefined && this.hasCursor && request.name === undefined && !this.hasJustBegun(request)
  }

  isWhere(request: ShapeRequest) {
    const { handle, position } = request.place
    if (handle !== this.place.handle || position !== this.place.position) return false
    return position !== undefined || request.parameter("offset") === (this.offset ?? "-1")
  }

  /** Whether the request is from where the stream was before its last response, and it has not asked since. */
  hasJustLeft(request: ShapeRequest) {
    const [{ handle, position }, origin] = [request.place, this.answered?.origin]
    if (!origin || this.isWhere(request) || position !== origin.place.position) return false
    // A subset's reply can change the handle too, which is no move.
    if (position !== undefined) return position !== this.place.position
    return handle !== undefined && handle === origin.place.handle && request.parameter("offset") === "-1"
  }

  /** Whether the request is from the place that its 409 has ended. A subset's reply can put it at that position again. */
  hasJustRefetchedFrom(request: ShapeRequest) {
    return this.hasJustLeft(request) && request.place.handle === this.answered!.origin.place.handle
  }

  /** Whether a subset's reply has put it back before changes that it was given while its listeners had that reply. */
  wasTakenBackFor(request: ShapeRequest) {
    const position = request.parameter("offset")?.match(/^(\d+)_s/)?.[1]
    if (position === undefined || !this.hasJustBegun(request) || request.place.handle !== this.place.handle) return false
    return BigInt(position) < BigInt(this.place.position ?? 0)
  }

  isRetriedBy({ init }: ShapeRequest) {
    return this.signal !== undefined && this.signal.deref() === init.signal
  }

  /** Whether a request that no answer has overtaken is sure to be another stream's, if this one is attached. */
  isBeside(request: ShapeRequest) {
    const [{ handle, position }, { starts = [], hasSubsets }] = [request.place, this.caller]
    if (this.isRetriedBy(request) || request.parameter("cache-buster")) return false
    if (request.name !== undefined) return this.responses > 0 && request.name !== this.name
    if (this.mayHaveDroppedRefetch || this.#mayHaveIgnoredAnswer(request)) return false
    if (handle === undefined && this.place.handle !== undefined) {
      const hasHurried = starts.slice(FAST_LOOP.requests - 1).some((time, index) => time - starts[index]! < FAST_LOOP.time)
      // It also drops its place at the fourth response in a row that has the handle which its request named as expired.
      const isStale = this.left.at(-1)?.url.searchParams.get("expired_handle") === this.place.handle
      const mayHaveDroppedIt = (this.errors > 0 && !this.isNewerClient) || (!this.isNamed && (hasHurried || isStale))
      return !mayHaveDroppedIt || this.request?.isLive === true
    }
    // A loop whose parameters have changed would have its handle.
    if (handle === undefined || this.place.handle === undefined) return this.request !== undefined && request.table !== this.request.table
    // After an error it may not have read its last response.
    if (this.errors > 0) return false
    if (this.isNamed) return request.parameter("cursor") === undefined
    return !hasSubsets && (handle !== this.place.handle || position !== this.place.position)
  }

  /**
   * Electric's client ignores a response whose handle has expired, and is then no longer up to date. Its next request has
   * a `cache-buster`, unless another of its loops is told to ask again first.
   */
  #mayHaveIgnoredAnswer(request: ShapeRequest) {
    const [{ handle }, expired] = [request.place, request.parameter("expired_handle")]
    if (expired === undefined || expired !== this.place.handle) return false
    return handle !== undefined || (!this.isNamed && this.left.at(-1)?.place.handle === undefined)
  }

  /** Notes a 409, to the stream or to one of its subsets. */
  noteRefetch(request: ShapeRequest) {
    if (this.expired) this.expired.handle = request.parameter("handle") ?? this.expired.handle
  }

  /** Counts the loops that a request shows, before it becomes the stream's latest. */
  countLoops(request: ShapeRequest) {
    const isRetry = this.isRetriedBy(request)
    const isResumed = !request.isLive && (this.isPaused || request.parameter("cursor") !== undefined)
    const isLate = this.caller.attached !== undefined && request.stamp !== undefined && request.stamp < this.responses
    if (!isRetry && (isLate || (isResumed && !this.leftNoLoop))) this.addStray()
    if (!isRetry && request.parameter("cursor") === undefined) this.#syncRequests++
    this.awaitsOtherLoop = isLate && !isRetry && !this.request
    if (this.request) this.strays = Math.max(0, this.strays - 1)
    if (this.#isQuick) this.checks = 0
  }

  addStray() {
    this.strays++
    this.checks++
  }

  /**
   * Call it with a check that is given in a task of its own. Whatever the stream does before the next task is an effect
   * of that check, which has none until the listeners have finished with all before it. So it needs no other.
   */
  async watchForQuickReturn() {
    this.#isQuick = true
    for (let microtasks = 0; microtasks < QUICK_MICROTASKS && this.checks + this.strays > 0; microtasks++) await undefined
    this.#isQuick = false
  }

  /** An attached stream calls this as a loop begins to make its headers. So a stray that is slow at that shows itself. */
  stamp() {
    if (this.#isQuick && this.caller.attached) this.strays = this.checks = 0
    return this.responses
  }
}

export function newName() {
  return Math.random().toString(36).slice(2)
}

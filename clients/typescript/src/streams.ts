// Every stream that uses the channel, whether or not it is a member. One rule makes a checkpoint true:
//
//   A stream is at a position only while it is asking the channel for what follows that position. Electric's client
//   asks only when its listeners have finished with the last response. At any other time the stream is absent, from
//   its first request until it has ended.
//
// A stream does not say that it has ended. While it waits for a response, runs its listeners or backs off, an abort
// reaches the signal of its last request. At other times it can end with no sign, or come back after any time. So one
// that may have rows has ended only when it is aborted or the app says so. No clock decides that.

import type { Member } from "./member.js"
import { shownTo } from "./request.js"
import type { Place, ShapeRequest } from "./request.js"

/** Electric's client waits for at most this many milliseconds before it tries again. The time doubles up to the second. */
const FIRST_BACKOFF = 1000
const MAX_BACKOFF = 32_000
/** The reasons for which Electric's client aborts a request when it means to come back. */
const PAUSES = ["pause-stream", "force-disconnect-and-refresh", "system-wake", "live-request-timeout"]

export class Stream {
  place: Place
  /** The place of its latest request, to which it goes back if it takes no notice of the response. */
  askedFrom: Place
  member?: Member
  /** The request that it is waiting to have answered. */
  request?: ShapeRequest
  /** The credentials of its latest request. */
  credentials?: string
  /** Whether it has made a live request. One that has not may be made to stop at its first `up-to-date`. */
  isLive = false
  /** Whether its next request will have a `cursor`, as all do once it has been up to date. A new stream's has none. */
  hasCursor = false
  /** Whether it has asked for a subset since its last request, whose reply can give it any other place. */
  mayHaveMoved = false
  /** The latest position at which one of its subsets was read. It is at no checkpoint before that. */
  readThrough = 0n
  /** How many of its requests in a row were for server-sent events. */
  eventStreams = 0
  /** How many of its requests in a row were refused before it had any rows. */
  refusals = 0
  /**
   * The signals that it is sure to abort if it ends. Streams that are away at one place cannot be told apart when they
   * come back, so they share the list. A stream that fails in some other way lets go of its signal.
   */
  signals: WeakRef<AbortSignal>[] = []
  /** After this it is forgotten if it has no rows. Otherwise the app is warned. */
  expectedUntil = 0
  mayHaveRows = false
  /** Whether its last request had a handle and was refused. */
  mayStartAgain = false
  isPaused = false
  /** Only a pause can begin a second loop. */
  hasBeenPaused = false
  /** A stream that is paused and resumed while its listeners run has two loops of requests, which each count as one. */
  isExtraLoop = false
  /** Whether its last abort is sure to have left no loop behind, since it ended a request or was no pause. */
  leftNoLoop = false
  /**
   * A loop that was not asking at a pause may go on, and ask in this one's name while the listeners have yet to finish. So
   * this many live requests are first given an empty response, which Electric's client handles after all earlier ones.
   */
  checks = 0
  /** Such a loop can take any time to make its headers, so from then on every delivery of changes is checked once. */
  mayHaveStrayLoop = false
  /** It is put in each `cursor`, which Electric's client sends back. So loops with one owner are sure to be of one stream. */
  owner = ""
  /** Whether it began between two pages of a sync, and has yet to be told to refetch. */
  mayLackPages = false
  /** The offsets of its latest request and response. Another of its loops would go on from one of them. */
  offsets: (string | null | undefined)[] = []

  constructor(place: Place) {
    this.place = this.askedFrom = place
  }

  isAt(position: string) {
    const { place } = this.request ?? {}
    const isAsking = place?.position === shownTo(place?.handle, position) && this.member?.isWaiting && this.member.isShown
    // After a pause it asks at once, even if its listeners are still running, but that request is not live.
    return isAsking === true && this.request!.isLive && this.readThrough <= BigInt(position)
  }

  isExpectedAt(now: number) {
    return this.request !== undefined || this.member !== undefined || now < this.expectedUntil || this.isWatched
  }

  /** Whether it would give a sign if it ended. */
  get isWatched() {
    return this.signals.some((signal) => signal.deref()?.aborted === false)
  }

  /** Whether the request may be its last one again: it was paused before it read the response, or took that for stale. */
  mayRepeat(request: ShapeRequest) {
    const wasPaused = this.isPaused || this.signals.some((signal) => signal.deref()?.aborted)
    return isSamePlace(this.askedFrom, request.place) && (wasPaused || request.parameter("cache-buster") !== undefined)
  }

  expectStrayLoops(count: number) {
    this.checks += count
    this.mayHaveStrayLoop = true
  }

  has(signal: AbortSignal) {
    return this.signals.some((it) => it.deref() === signal)
  }
}

export class Streams {
  readonly #patience: number
  readonly #onAbort: (stream: Stream, hasEnded: boolean) => void
  readonly #all = new Set<Stream>()
  readonly #subsets = new Set<ShapeRequest>()
  /** The subsets during which their stream may have refetched, by a loop that they did not pause. */
  readonly overtaken = new WeakSet<ShapeRequest>()
  /** A request that is tried again has the same signal, and must not count as two streams when that is aborted. */
  readonly #watched = new WeakMap<AbortSignal, Place>()

  constructor(patience: number, onAbort: (stream: Stream, hasEnded: boolean) => void) {
    this.#patience = patience
    this.#onAbort = onAbort
  }

  /** Finds the stream that has made the request, or takes it for a new one. */
  noteRequest(request: ShapeRequest): Stream {
    const known = this.#identify(request)
    const stream = known ?? new Stream(request.place)
    const hasCursor = request.parameter("cursor") !== undefined
    // A stream's first request has neither.
    stream.isExtraLoop ||= !known && (hasCursor || request.parameter("cache-buster") !== undefined)
    stream.mayLackPages ||= !known && request.isBetweenPages && !this.#mayBeLoopOfSync(request)
    stream.offsets = [request.parameter("offset")]
    stream.owner = request.owner ?? Math.random().toString(36).slice(2)
    stream.mayHaveRows ||= request.place.handle !== undefined
    if (!request.isLive && (hasCursor || stream.isPaused) && !stream.leftNoLoop) stream.expectStrayLoops(1)
    this.#all.add(stream)
    Object.assign(stream, { request, place: request.place, signals: [], mayHaveMoved: false, isPaused: false })
    stream.mayStartAgain = stream.leftNoLoop = false
    ;[stream.askedFrom, stream.credentials] = [request.place, request.credentials]
    stream.isLive ||= request.isLive
    stream.hasCursor = hasCursor
    if (hasCursor && !request.isLive) this.#dropOtherLoops(stream)
    const { signal } = request.init
    // Electric's client aborts an event stream by itself, once that has ended.
    if (!signal || request.wantsEvents) return stream
    if (!this.#watched.has(signal)) signal.addEventListener("abort", () => this.#noteAbort(signal), { once: true })
    this.#watched.set(signal, request.place)
    if (signal.aborted) this.#noteAbort(signal)
    return stream
  }

  /** Whether the shape may have a second loop, and a stream that has had all earlier pages is at the request's offset. */
  #mayBeLoopOfSync(request: ShapeRequest) {
    const offset = request.parameter("offset")
    const loops = this.#loopsOf(request.place.shape)
    return loops.some((it) => it.hasBeenPaused) && loops.some((it) => !it.mayLackPages && it.offsets.includes(offset))
  }

  /** A pause ends those of a stream's loops that notice it, and one is begun again. That one answers for them all. */
  #dropOtherLoops(stream: Stream) {
    const loops = this.#loopsOf(stream.place.shape)
    const isAlone = countStreams(loops) <= 1
    for (const loop of loops.filter((it) => !it.request && (isAlone || it.owner === stream.owner))) {
      stream.expectStrayLoops(loop.checks + 1)
      this.#end(loop)
    }
  }

  #end(stream: Stream) {
    this.#all.delete(stream)
    // Which loops of a shape are the extra ones is not known, so its streams are never counted as too few.
    const heir = this.#loopsOf(stream.place.shape).find((it) => it.isExtraLoop)
    if (heir && !stream.isExtraLoop) heir.isExtraLoop = false
    this.#onAbort(stream, true)
  }

  forget(shape: string) {
    for (const stream of this.#away) if (stream.place.shape === shape) this.#end(stream)
  }

  #identify(request: ShapeRequest) {
    const { owner } = request
    if (owner === undefined) return this.#findAmong(this.#away, request)
    const own = this.#away.filter((it) => it.owner === owner)
    if (own.length > 0) return this.#findAmong(own, request) ?? own[0]
    // A refetch gives each of a stream's loops an owner, and the stream keeps one of them. Any other is another stream's.
    const loops = this.#loopsOf(request.place.shape)
    const owners = new Set([owner, ...loops.map((it) => it.owner)])
    return owners.size > countStreams(loops) ? this.#findAmong(loops.filter((it) => !it.request), request) : undefined
  }

  #findAmong(away: Stream[], request: ShapeRequest) {
    const [{ place, credentials }, { signal }] = [request, request.init]
    const hasHandle = place.handle !== undefined
    const ofShape = away.filter((it) => it.place.shape === place.shape)
    const fits = (it: Stream) => !it.hasCursor || request.isLive || request.parameter("cursor") !== undefined
    const here = ofShape.filter((it) => fits(it) && isSamePlace(it.place, place))
    return (
      (signal && ofShape.find((it) => it.has(signal))) ??
      here.find((it) => it.credentials === credentials) ??
      here[0] ??
      ofShape.find((it) => hasHandle && (it.mayHaveMoved || it.mayRepeat(request))) ??
      // Its parameters have changed.
      away.find((it) => hasHandle && fits(it) && it.place.handle === place.handle && it.place.position === place.position)
    )
  }

  /**
   * The place of a refused stream whose first request this may be. The old client in `pglite-sync` tries again like that,
   * and tells its listeners nothing, so they would keep its old rows. Its `onError` may have changed its parameters.
   */
  placeBeforeRestart(request: ShapeRequest) {
    const { shape, handle } = request.place
    const isFirst = handle === undefined && request.parameter("offset") === "-1" && request.parameter("log") === "full"
    const places = this.#away.filter((it) => isFirst && it.mayStartAgain).map((it) => it.place)
    const ofTable = places.filter((it) => tableOf(it.shape) === tableOf(shape))
    return ofTable.filter((it) => it.shape === shape).at(-1) ?? ofTable.at(-1)
  }

  /** Notes what a request has come to. It has no response if it failed. */
  noteAnswer(stream: Stream, request: ShapeRequest, response?: Response) {
    if (stream.request !== request) return
    const [status, { signal }] = [response?.status ?? 500, request.init]
    const isRefused = status >= 400 && status < 500 && status !== 409 && status !== 429
    stream.request = undefined
    if (response && (response.ok || status === 409)) stream.place = request.placeAfter(response)
    if (response?.ok) stream.offsets.push(response.headers.get("electric-offset"))
    stream.mayHaveRows ||= response?.ok === true
    stream.mayStartAgain = isRefused && request.place.handle !== undefined
    if (status === 409 && stream.hasCursor) this.#overtakeSubsets(request.place)
    if (status === 409) [stream.readThrough, stream.hasCursor, stream.mayLackPages] = [0n, false, false]
    else if (response?.ok && stream.member) stream.hasCursor = true
    // A shape that the user may not have is soon forgotten, unless `onError` goes on asking for it.
    stream.refusals = isRefused && status !== 401 && !request.place.handle ? stream.refusals + 1 : 0
    this.expect(stream, stream.refusals > 0 ? FIRST_BACKOFF * 2 ** (stream.refusals - 1) : MAX_BACKOFF)
    if (!signal || request.wantsEvents) return
    this.#watched.set(signal, stream.place)
    // Only `onError` knows whether a stream goes on after a refusal, and only the stream whether it is to go live.
    if (isRefused || (stream.member && !stream.isLive)) return
    const twin = this.#away.find((it) => it !== stream && isSamePlace(it.place, stream.place))
    stream.signals = twin?.signals ?? []
    stream.signals.push(new WeakRef(signal))
  }

  #overtakeSubsets({ shape, handle }: Place) {
    if (!this.#loopsOf(shape).some((it) => it.isExtraLoop)) return
    for (const subset of this.#subsets) {
      const isOfStream = subset.place.shape === shape && subset.place.handle === handle
      if (isOfStream && subset.parameter("log") === "changes_only") this.overtaken.add(subset)
    }
  }

  #noteAbort(signal: AbortSignal) {
    const [asking, place] = [[...this.#all].find((it) => it.request?.init.signal === signal), this.#watched.get(signal)!]
    const here = this.#away.filter((it) => isSamePlace(it.place, place))
    const stream = asking ?? here.find((it) => it.has(signal)) ?? here[0]
    if (!stream) return
    ;[stream.request, stream.isPaused, stream.hasBeenPaused] = [undefined, true, true]
    stream.leftNoLoop = asking !== undefined || signal.reason !== "pause-stream"
    if (!PAUSES.includes(signal.reason)) return this.#end(stream)
    this.expect(stream)
    this.#onAbort(stream, false)
  }

  /** Counts the shape as absent until the subset has been read. Returns the streams that may be given its rows. */
  async duringSubset(request: ShapeRequest, read: Promise<unknown>): Promise<Stream[]> {
    const { shape, handle } = request.place
    const isKnown = [...this.#all].some((it) => it.place.shape === shape && (!it.request || it.place.handle === handle))
    // Any other stream goes on meanwhile, and takes no notice of the reply.
    const pausesStream = request.parameter("log") === "changes_only"
    if (pausesStream && !isKnown) this.#all.add(new Stream(request.place))
    this.#subsets.add(request)
    await read.catch(() => {})
    this.#subsets.delete(request)
    const paused = this.#away.filter((it) => pausesStream && it.place.shape === shape)
    for (const stream of paused) {
      stream.mayHaveMoved = stream.mayHaveRows = true
      this.expect(stream)
    }
    return paused
  }

  /** Expects the stream back after a back-off, and the time that its own code takes. */
  expect(stream: Stream, backoff = MAX_BACKOFF) {
    stream.expectedUntil = performance.now() + Math.min(backoff, MAX_BACKOFF) + this.#patience
  }

  /** The URLs of the shapes that are at the position, and of those that are not. */
  divide(position: string) {
    const [now, shapes] = [performance.now(), [] as string[]]
    const reading = new Set([...this.#subsets].map(({ place }) => place.shape))
    const absent = new Set(reading)
    for (const stream of this.#all) {
      const { shape } = stream.place
      if (reading.has(shape)) continue
      if (stream.isAt(position)) {
        shapes.push(shape)
      } else if (stream.isExpectedAt(now)) {
        absent.add(shape)
      } else if (stream.mayHaveRows) {
        absent.add(shape)
        stream.expectedUntil = Infinity
        const advice = "If it has stopped for good, pass its entry in `absent` to `channel.forget`."
        // The rest of the URL may have a secret.
        console.warn(`A stream of ${tableOf(shape)} holds up \`onCheckpoint\`. ${advice}`)
      } else {
        this.#all.delete(stream)
      }
    }
    return { shapes, absent: [...absent] }
  }

  #loopsOf(shape: string) {
    return [...this.#all].filter((it) => it.place.shape === shape)
  }

  get #away() {
    return [...this.#all].filter((stream) => !stream.request)
  }
}

function countStreams(loops: Stream[]) {
  return loops.filter((it) => !it.isExtraLoop).length
}

function tableOf(shape: string) {
  const { pathname, searchParams } = new URL(shape)
  return searchParams.get("table") ?? pathname
}

function isSamePlace(one: Place, other: Place) {
  return one.shape === other.shape && one.handle === other.handle && one.position === other.position
}

// Every stream that uses the channel. Each calls a `fetchClient` of its own, and is known by that.
//
// A stream does not say that it has ended. While it waits for a response, runs its listeners or backs off, an abort
// reaches the signal of its last request. At other times it can end with no such sign, or come back after any time. So one
// that may have rows has ended only when it is aborted, or its options or the app say so. No clock decides that.

import { PAUSE, areAlike, findOvertaker, followsStaleResponse, holdInDoubt, isDeliberate, predatesDoubt, settleDoubt } from "./doubts.js"
import { watchForNewerClient } from "./request.js"
import type { Page, Place, ShapeRequest } from "./request.js"
import { FAST_LOOP, Stream, newName } from "./stream.js"
import type { Caller } from "./stream.js"
import { readBeforeStart, readDuringSync, readInPlace } from "./subsets.js"

/** Electric's client waits for at most this many milliseconds before it tries again. The time doubles up to the second. */
const FIRST_BACKOFF = 1000
const MAX_BACKOFF = 32_000
/** The reasons for which Electric's client aborts a request when it means to come back. */
const PAUSES = ["pause-stream", "force-disconnect-and-refresh", "system-wake", "live-request-timeout"]
/** In milliseconds, how long a stream is given to read a response, or to make its request again. */
const MAX_REPLY_TIME = 2000

export class Streams {
  readonly #patience: number
  readonly #onLeave: (stream: Stream, hasEnded: boolean) => void
  /** Each with a function that stops watching the app's signal. */
  readonly #all = new Map<Stream, () => void>()
  /** The same streams, by their callers. Each list is replaced, and never changed. */
  readonly #ofCallers = new WeakMap<Caller, Stream[]>()
  /** The subsets that are being read, each with the streams that may be given its rows. */
  readonly #subsets = new Map<ShapeRequest, Stream[]>()
  /** The subsets during which their stream has refetched, by a loop that they did not pause. */
  readonly overtaken = new WeakSet<ShapeRequest>()
  /** The signals of requests that were made before a subset, whose reply would take their stream back from any answer. */
  readonly #beforeSubsets = new WeakSet<AbortSignal>()
  /** A request that is tried again has the same signal. */
  readonly #watched = new WeakMap<AbortSignal, Stream>()

  /** `onLeave` is told when a stream no longer waits for the request that it was waiting for. */
  constructor(patience: number, onLeave: (stream: Stream, hasEnded: boolean) => void) {
    this.#patience = patience
    this.#onLeave = onLeave
  }

  /** Returns the stream that has made the request, unless it has been given up, or is in doubt and will be told to ask again. */
  noteRequest(caller: Caller, request: ShapeRequest): Stream | undefined {
    const own = this.#streamsOf(caller)
    // A request that was paused on its way here says nothing of where its stream is, or of a second stream.
    const wasPaused = PAUSES.includes(request.init.signal?.reason)
    if (wasPaused && caller.attached && own[0] && (!own[0].isWhere(request) || own[0].hasCursorSince(request))) return void own[0].addStray()
    const repeated = predatesDoubt(request, own) ? undefined : settleDoubt(request, own)
    // It is sent only once, and shows that a stream has refetched or ignored a response.
    const buster = repeated?.request.parameter("cache-buster")
    if (buster) request.url.searchParams.set("cache-buster", buster)
    // A client that ignores a stale response goes back on purpose. It counts those, and would lose count if it asked again.
    const hasIgnoredOne = followsStaleResponse(request, own) && !this.#watched.has(request.init.signal!)
    const isBelieved = repeated || hasIgnoredOne || isDeliberate(request, own) || request.init.signal?.aborted
    const overtaker = isBelieved ? undefined : findOvertaker(request, own)
    if (overtaker) return void this.#doubt(request, overtaker)
    const stream = this.#find(caller, request, own, repeated?.wasAccepted === true) ?? this.#add(caller, request.place)
    const [earlier, hasCursor] = [stream.request, request.parameter("cursor") !== undefined]
    // If a paused one took the place of a later request, no loop would be left to ask.
    if (wasPaused && request.name !== undefined && request.name === earlier?.name) return void stream.addStray()
    // A second request at once is that of a loop which was told to ask again, if there is one.
    const loop = earlier && !repeated ? [...stream.doubts].find((it) => it.askedAt !== undefined) : undefined
    if (loop) stream.doubts.delete(loop)
    if (earlier && (earlier.name === undefined || earlier.name !== request.name)) this.#doubt(earlier, stream)
    const mayBeNew = earlier !== undefined && !loop && !own.some((it) => !it.request && it.isWhere(request))
    if (!(repeated?.wasAccepted && request.isBetweenPages)) stream.refetchFrom ??= placeToRefetchFrom(stream, request, mayBeNew)
    // A client that takes a 409 just after a pause forgets that pause, and goes on beside the subsets.
    if (stream.mayHaveDroppedRefetch && !request.init.signal?.aborted) {
      // Another stream of its function has had a 409 too, and may be reading its subsets again.
      this.#overtakeSubsets(stream, (it) => this.#subsets.get(it)!.length === 1 || stream.hasJustRefetchedFrom(it))
    }
    stream.countLoops(request)
    stream.name = request.name ?? newName()
    stream.mayHaveRows ||= request.place.handle !== undefined
    stream.isLive ||= request.isLive
    ;[stream.answered, stream.mayBeOvertaken, stream.mayBeTakenBack] = [undefined, false, false]
    stream.hasAskedAgain = repeated !== undefined
    Object.assign(stream, { request, hasCursor, isNamed: hasCursor, place: request.place, isRefused: false, isPaused: false, leftNoLoop: false })
    if (earlier) this.#onLeave(stream, false)
    // Electric's client aborts an event stream by itself, once that has ended.
    const signal = request.wantsEvents ? undefined : request.init.signal
    stream.signal = signal ? new WeakRef(signal) : undefined
    if (!signal) return stream
    if (!this.#watched.has(signal)) signal.addEventListener("abort", () => this.#noteAbort(signal), { once: true })
    this.#watched.set(signal, stream)
    if (signal.aborted) this.#noteAbort(signal)
    return stream
  }

  /** Whether the answer to the stream's latest request is withheld because of a subset. It is then told to ask again. */
  withholdsAnswer(stream: Stream) {
    const request = stream.request!
    if (!this.#beforeSubsets.has(request.init.signal!)) return false
    // Subsets that pause nothing must not starve a stream.
    stream.mayBeTakenBack = stream.hasAskedAgain
    if (stream.hasAskedAgain) return false
    stream.request = undefined
    this.#expect(stream)
    this.#doubt(request, stream)
    return true
  }

  #doubt(request: ShapeRequest, suspect: Stream) {
    // Its abort may be another stream's.
    if (request.init.signal) this.#watched.delete(request.init.signal)
    holdInDoubt(request, suspect, () => this.#streamsOf(suspect.caller), this.#replyTime)
  }

  #find(caller: Caller, request: ShapeRequest, own: Stream[], wasAccepted: boolean) {
    // A second stream of one copy of attached options is not counted as it is made, if it has another `parser`.
    if (caller.attached && own[0]?.isBeside(request)) Object.assign(caller, { attached: undefined, made: 2 })
    if (caller.attached) return own[0]
    // An app can give one function to several streams. Each names itself once it is up to date, and until then they are
    // counted by where they are. One that fits none is taken for a new one.
    const { place, name } = request
    if (name !== undefined) for (const stream of this.#all.keys()) if (stream.name === name) return stream
    const isOfShape = (it: Stream) => it.place.shape === place.shape
    const mayBeUpToDate = request.parameter("cursor") !== undefined || request.parameter("cache-buster") !== undefined
    const unnamed = own.filter((it) => mayBeUpToDate || !it.hasCursor || (!it.isNamed && it.strays > 0))
    // One that has a handle may have changed its parameters.
    const held = own.filter((it) => it.doubts.size > 0).flatMap((it) => [...it.doubts]).map((it) => it.request)
    const isFree = (it: Stream) => !it.request && (it.isWhere(request) || !held.some((other) => it.isWhere(other)))
    const away = unnamed.filter((it) => isFree(it) && (isOfShape(it) || place.handle !== undefined))
    const mayHaveMoved = (it: Stream) => it.isPaused || request.parameter("cache-buster") !== undefined
    const here = away.filter((it) => it.place.handle === place.handle && it.place.position === place.position)
    const twin = own.find((it) => it.request && areAlike(it.request, request, own))
    const known =
      twin ??
      here.find((it) => isOfShape(it) && it.offset === request.parameter("offset")) ??
      here.find(isOfShape) ??
      here[0] ??
      away.find((it) => isOfShape(it) && place.handle !== undefined && mayHaveMoved(it))
    if (known?.isRetriedBy(request) || place.handle !== undefined) return known
    // It may be one that starts again after an error. Or it is a new one, and the one that failed is yet to come back.
    // A newer client drops its handle only during a sync, if it begins many requests there in a short time.
    const mayBeIt = (it: Stream) => !it.isNewerClient || (!it.isNamed && !wasAccepted)
    const failed = own.filter((it) => !it.request && it.place.handle && it.place.table === request.table && mayBeIt(it))
    const former = failed.filter(isOfShape).at(-1) ?? failed.at(-1)
    return former ? Object.assign(known ?? this.#add(caller, place), { place: former.place }) : known
  }

  #add(caller: Caller, place: Place) {
    const [stream, signal] = [new Stream(caller, place), caller.attached?.signal]
    const end = () => this.end(stream)
    signal?.addEventListener("abort", end)
    this.#all.set(stream, () => signal?.removeEventListener("abort", end))
    this.#ofCallers.set(caller, [...this.#streamsOf(caller), stream])
    if (signal?.aborted) queueMicrotask(end)
    return (caller.stream = stream)
  }

  end(stream: Stream) {
    this.#all.get(stream)?.()
    this.#all.delete(stream)
    this.#ofCallers.set(stream.caller, this.#streamsOf(stream.caller).filter((it) => it !== stream))
    stream.request = undefined
    this.#onLeave(stream, true)
  }

  forget(shape: string) {
    for (const stream of [...this.#all.keys()]) if (stream.place.shape === shape && !stream.request) this.end(stream)
  }

  /** The streams that have been made from the app's options. */
  madeFrom(options: Caller["attached"]) {
    return [...this.#all.keys()].filter((it) => it.caller.attached === options)
  }

  #streamsOf(caller: Caller) {
    return this.#ofCallers.get(caller) ?? []
  }

  /** Notes what the stream's latest request has come to. It has no response if it failed. */
  noteAnswer(stream: Stream, response?: Response) {
    const [request, status] = [stream.request!, response?.status ?? 500]
    stream.request = undefined
    stream.isRefused = status >= 400 && status < 500 && status !== 409 && status !== 429
    if (response && (response.ok || status === 409)) {
      ;[stream.place, stream.offset] = [request.placeAfter(response), response.headers.get("electric-offset") ?? undefined]
      stream.handle = response.headers.get("electric-handle") ?? undefined
      stream.responses++
      this.#noteMove(stream, request, response)
    }
    stream.mayHaveRows ||= response?.ok === true
    if (status === 409) {
      this.#overtakeSubsets(stream)
      stream.noteRefetch(request)
      Object.assign(stream, { readThrough: 0n, hasCursor: false, isNamed: false, refetchFrom: undefined, firstSubset: undefined })
    } else if (response?.ok && stream.member) {
      stream.hasCursor = true
      if (stream.caller.attached?.subscribe === false) return this.end(stream)
    }
    // A shape that the user may not have is soon forgotten, unless `onError` goes on asking for it.
    stream.refusals = stream.isRefused && status !== 401 && !request.place.handle ? stream.refusals + 1 : 0
    this.#expect(stream, stream.refusals > 0 ? FIRST_BACKOFF * 2 ** (stream.refusals - 1) : MAX_BACKOFF)
    // Only `onError` knows whether a stream goes on after a refusal, and only the stream whether it is to go live.
    if (stream.isRefused || (stream.member && !stream.isLive)) stream.signal = undefined
  }

  #overtakeSubsets(stream: Stream, isMeant = (_: ShapeRequest) => true) {
    for (const [subset, streams] of this.#subsets) {
      if (streams.includes(stream) && (streams.length === 1 || stream.strays > 0) && isMeant(subset)) this.overtaken.add(subset)
    }
  }

  #noteMove(stream: Stream, request: ShapeRequest, response: Response) {
    const origin = { url: request.url, place: request.place }
    stream.answered = { origin, until: performance.now() + this.#replyTime }
    ;[stream.errors, stream.wasToldToRefetch] = [0, !response.ok]
    if (request.name === undefined) {
      stream.left.push(origin)
      // One that is yet to come back may now be overtaken again.
      const own = this.#streamsOf(stream.caller)
      while (settleDoubt(request, own));
      for (const other of own) other.mayBeOvertaken ||= other.isWhere(request)
    }
    if (!response.ok) return
    // Electric's client counts its requests through a success, until it is up to date.
    const since = stream.isNamed ? Infinity : performance.now() - FAST_LOOP.time
    stream.caller.starts = stream.caller.starts?.filter((time) => time > since)
    stream.isNewerClient = false
    watchForNewerClient(response, () => (stream.isNewerClient = true))
  }

  #noteAbort(signal: AbortSignal) {
    const watched = this.#watched.get(signal)
    if (!watched) return
    // Electric's client gives up on a request that was never answered, and that loop asks again.
    if (watched.request?.init.signal !== signal && signal.reason === "live-request-timeout") return watched.addStray()
    const isOwn = !watched.request || watched.request.init.signal === signal || watched.caller.attached
    // Streams that share a function may have been taken for each other.
    const twins = isOwn ? [watched] : this.#streamsOf(watched.caller).filter((it) => !it.request && !it.hasCursor)
    const stream = twins.find((it) => it.place.shape === watched.place.shape)
    if (!stream) return
    if (!PAUSES.includes(signal.reason)) return this.end(stream)
    if (stream.request && stream.request.init.signal !== signal) return stream.addStray()
    stream.leftNoLoop = stream.request !== undefined || signal.reason !== "pause-stream"
    ;[stream.request, stream.isPaused] = [undefined, true]
    for (const doubt of stream.doubts) doubt.wasAccepted &&= doubt.askedAt === undefined
    this.#expect(stream)
    this.#onLeave(stream, false)
  }

  /** Counts the shape as absent until the subset has been read. Returns it, and the streams that may be given its rows. */
  async readSubset(caller: Caller, request: ShapeRequest, fetch: typeof globalThis.fetch): Promise<[Page, Stream[]]> {
    const own = () => this.#streamsOf(caller).filter((it) => caller.attached || it.place.shape === request.place.shape)
    const sole = () => (own().length === 1 ? own()[0] : undefined)
    caller.hasSubsets = true
    // Any other stream goes on meanwhile, and takes no notice of the reply.
    const pausesStream = request.parameter("log") === "changes_only"
    if (pausesStream && own().length === 0) this.#add(caller, request.place)
    const streams = pausesStream ? own() : []
    // A loop that ends can hide another's request from the pause.
    const signal = streams.length === 1 && streams[0]!.signal?.deref()
    if (signal) this.#beforeSubsets.add(signal)
    this.#subsets.set(request, streams)
    try {
      const [stream, syncing] = [sole(), () => (sole()?.hasCursor ? undefined : sole())]
      if (!pausesStream && !stream?.hasCursor) return [await readDuringSync(caller, syncing, request, fetch), []]
      // This one shows that the stream has taken its 409, which an earlier one may have come just too soon for.
      if (stream?.wasToldToRefetch && stream.isWhere(request)) this.#overtakeSubsets(stream, (it) => stream.hasJustRefetchedFrom(it))
      const hasNoStart = pausesStream && stream && request.parameter("offset") === "now"
      return [await (hasNoStart ? readBeforeStart(stream, request, fetch) : readInPlace(streams, request, fetch)), streams]
    } finally {
      this.#subsets.delete(request)
      for (const stream of streams) stream.lastSubsetAt = stream.responses
      for (const stream of streams.filter((it) => !it.request)) {
        stream.isPaused = stream.mayHaveRows = true
        this.#expect(stream)
      }
    }
  }

  /** Expects the stream back after a back-off, and the time that its own code takes. */
  #expect(stream: Stream, backoff = MAX_BACKOFF) {
    stream.expectedUntil = performance.now() + Math.min(backoff, MAX_BACKOFF) + this.#patience
  }

  /** The URLs of the requests that may yet turn out to be other streams'. One that is slow to ask again counts as a new stream. */
  get doubtful() {
    return [...this.#all.keys()].flatMap(({ caller, doubts, name }) => {
      // An attached stream's is nearly always its own loop's, which ends with no sign if the stream is paused.
      const since = performance.now() - (caller.attached ? PAUSE : this.#replyTime)
      return [...doubts].filter(({ request, askedAt = since }) => request.name !== name && askedAt >= since).map((it) => it.request.place.shape)
    })
  }

  get #replyTime() {
    return Math.min(this.#patience, MAX_REPLY_TIME)
  }

  /** The URLs of the shapes that are at the position, and of those that are not. */
  divide(position: string) {
    const [now, shapes] = [performance.now(), [] as string[]]
    const reading = new Set([...this.#subsets.keys()].map(({ place }) => place.shape))
    const absent = new Set([...reading, ...this.doubtful])
    for (const stream of [...this.#all.keys()]) {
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
        console.warn(`A stream of ${stream.place.table} holds up \`onCheckpoint\`. ${advice}`)
      } else {
        this.end(stream)
      }
    }
    return { shapes, absent: [...absent] }
  }
}

/** Where a stream was, if it would end up with the wrong rows unless it is told to refetch. */
function placeToRefetchFrom(stream: Stream, request: ShapeRequest, mayBeNew: boolean) {
  const [handle, offset] = [request.parameter("handle"), request.parameter("offset")!]
  // The client in `pglite-sync` starts again after an error and tells its listeners nothing, so they would keep its old rows.
  if (handle === undefined) {
    const { handle, position } = stream.place
    const hasForgotten = handle !== undefined && offset === "-1" && request.parameter("log") === "full"
    return hasForgotten ? { handle, offset: position ? `${position}_0` : "-1" } : undefined
  }
  // It would be given the changes of its last response again.
  if ((stream.mayBeTakenBack && !stream.isWhere(request)) || stream.wasTakenBackFor(request)) return { handle, offset }
  if (!request.isBetweenPages) return undefined
  // A PGlite can save a page's offset without the rows before it, and may be opened again with the function that it had.
  const isSameStream = stream.caller.attached || (stream.offset === offset && !stream.isPaused && !stream.isRefused && !mayBeNew)
  return stream.responses > 0 && isSameStream ? undefined : { handle, offset }
}

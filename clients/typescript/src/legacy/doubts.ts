// Two loops of one stream make the same requests as two streams that share a function. To answer both would give one
// stream its rows twice, and to answer one would leave a second stream with nothing. But loops share their stream's place.
// So one is answered, and the other is then told to *ask again*. A loop comes back from the new place, and another stream
// from the old one.
//
// The same is done with any request that an answer may have overtaken, as while it waited in a back-off.

import { askAgainResponse } from "./request.js"
import type { ShapeRequest } from "./request.js"
import type { Stream } from "./stream.js"

/** In milliseconds. Electric's client drops its place in silence if it asks from there five times in half a second. */
export const PAUSE = 130

/** Where a request was made from. It does not keep the request's signal alive, since a stream that fails lets go of that. */
export type Origin = Pick<ShapeRequest, "url" | "place">

/** A request that may be from one of a stream's loops, or from another stream. */
export interface Doubt {
  request: ShapeRequest
  /** Whether it was to be answered with no refetch, until another took its place. */
  wasAccepted: boolean
  /** When it was told to ask again. */
  askedAt?: number
  /** How many responses its stream had been given by then. */
  responses?: number
}

/** Holds the request until its stream is past the answers that could overtake it. `own` gives its caller's streams. */
export async function holdInDoubt(request: ShapeRequest, suspect: Stream, own: () => Stream[], patience: number) {
  const isReplaced = suspect.request === request
  const doubt: Doubt = { request, wasAccepted: isReplaced && !suspect.refetchFrom }
  suspect.doubts.add(doubt)
  const hasDroppedAnswer = (it: Stream) => it.mayHaveDroppedRefetch && it.hasJustBegun(request)
  function isMoving(it: Stream) {
    // It is read once, since it depends on the clock.
    const origin = it.movesFrom
    return origin !== undefined && !hasDroppedAnswer(it) && areAlike(origin, request, own())
  }
  // In a sync, a second loop would ask for each page, and bring the client nearer to dropping its place.
  const until = performance.now() + patience
  const mayBeAlone = () => !isReplaced && suspect.hasJustBegun(request)
  const hasOtherLoop = () => (suspect.caller.attached && suspect.isBeingServed) || (!mayBeAlone() && performance.now() < until)
  const isSyncing = () => !suspect.isNamed && hasOtherLoop() && own().includes(suspect)
  do await new Promise((next) => setTimeout(next, PAUSE))
  while (!request.init.signal?.aborted && (own().some(isMoving) || isSyncing()))
  if (request.init.signal?.aborted) return void suspect.doubts.delete(doubt)
  ;[doubt.askedAt, doubt.responses] = [performance.now(), suspect.responses]
  suspect.addStray()
  request.answer!(askAgainResponse())
}

/** Ends the doubt about one request like this that was told to ask again. Returns it, if there is one. */
export function settleDoubt(request: ShapeRequest, own: Stream[]) {
  for (const { doubts } of own.filter((it) => it.doubts.size > 0)) {
    const doubt = [...doubts].find((it) => it.askedAt !== undefined && areAlike(it.request, request, own))
    if (doubt) return (doubts.delete(doubt), doubt)
  }
  return undefined
}

/** Whether an attached stream began the request before one like it was told to ask again. It is then no answer to that. */
export function predatesDoubt(request: ShapeRequest, own: Stream[]) {
  const { stamp = Infinity } = request
  const asked = own[0]?.caller.attached ? [...own[0].doubts].filter((it) => it.askedAt !== undefined && areAlike(it.request, request, own)) : []
  return asked.length > 0 && asked.every((it) => stamp < it.responses!)
}

/** Whether a client has ignored a response for its expired handle. The request after a 409 has a `cache-buster` too. */
export function followsStaleResponse(request: ShapeRequest, own: Stream[]) {
  const expired = request.parameter("expired_handle")
  return request.parameter("cache-buster") !== undefined && expired !== undefined && own.some((it) => it.place.handle === expired)
}

/** Whether the request is from another place than its stream was given, for a reason that is known. */
export function isDeliberate(request: ShapeRequest, own: Stream[]) {
  // The client in `pglite-sync` has only one loop, and starts again after an error.
  if (!request.place.handle) return own.every((it) => !it.request && !it.isNewerClient && (it.isRefused || it.errors > 0))
  // A subset's reply has moved it.
  return own.some((it) => it.lastSubsetAt === it.responses && it.hasCursor && it.name === request.name && it.hasJustBegun(request))
}

/** A stream of the caller that may have made the request before it was given its present place. */
export function findOvertaker(request: ShapeRequest, own: Stream[]) {
  const named = own.find((it) => it.name === request.name)
  if (named?.isWhere(request) || own.some((it) => it.isRetriedBy(request) && !it.mayBeOvertaken)) return undefined
  if (request.name !== undefined) return named ?? own[0]
  const hasLeft = (it: Stream) => (!it.isWhere(request) || it.hasCursorSince(request)) && it.left.some((left) => areAlike(left, request, own))
  // If a client has dropped its place in a sync, the answer to another of its loops puts it back.
  const mayUndo = (it: Stream) => it.request && it.place.handle && !it.isNamed && !request.place.handle && it.place.shape === request.place.shape
  return own.find((it) => hasLeft(it) || mayUndo(it))
}

/** Whether one stream could have made both from one place. Its parameters can be functions, and differ each time. */
export function areAlike(one: Origin, other: Origin, own: Stream[]) {
  if (["handle", "offset", "cursor"].some((name) => one.url.searchParams.get(name) !== other.url.searchParams.get(name))) return false
  // All the shapes of a table would begin one after another, if they share a function.
  const isShared = () => own.filter((it) => it.responses > 0 && (it.request ?? it.member)).length > 1
  return one.place.shape === other.place.shape || (one.place.table === other.place.table && !isShared())
}

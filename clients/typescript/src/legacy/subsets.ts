// Reads subsets, and keeps those of one stream in agreement. A node cannot, since it does not know which are one stream's.

import { PAUSE } from "./doubts.js"
import type { Page, ShapeRequest } from "./request.js"
import type { Caller, Stream } from "./stream.js"

/** A request that is tried again has the same `init`, and must say what it said at first. */
const expiredHandles = new WeakMap<RequestInit, string | undefined>()

/**
 * A node chooses where a stream starts by how `expired_handle` changes (see `start.rs`). Electric's client shares that
 * among the streams of a shape, and another can put it back. So a node is given the value that a lone stream would send.
 */
export async function readBeforeStart(stream: Stream, request: ShapeRequest, fetch: typeof globalThis.fetch): Promise<Page> {
  const own = (stream.expired ??= { handle: request.parameter("expired_handle") })
  if (!expiredHandles.has(request.given)) expiredHandles.set(request.given, own.handle)
  const page = await request.with({ expired_handle: expiredHandles.get(request.given) }).fetchWhole(fetch)
  if (page.response.status === 409) stream.noteRefetch(request)
  return page
}

/**
 * Electric's client applies a response that it has been given, even if it has since been paused for a subset. That subset
 * names the place before the response, so its rows would undo the changes, and a later subset's reply would keep the
 * stream from repeating them. So it is read again at the place of the response. `streams` are those that may have asked.
 */
export async function readInPlace(streams: Stream[], request: ShapeRequest, fetch: typeof globalThis.fetch): Promise<Page> {
  let page = await request.fetchWhole(fetch)
  const hasOffset = request.place.position !== undefined
  // The response may itself have changed the handle.
  const hasHadHandle = (it: Stream) => [it.place, it.answered?.origin.place].some((at) => at?.handle === request.place.handle)
  const mayHaveAsked = (it: Stream) => streams.length === 1 || (it.isPaused && hasOffset && hasHadHandle(it))
  const moved = streams.find((it) => mayHaveAsked(it) && it.hasJustLeft(request) && !it.wasToldToRefetch)
  if (moved && page.response.ok) page = await request.with({ handle: moved.handle, offset: moved.offset }).fetchWhole(fetch)
  // The client keeps its own offset, in case it has not taken that response, or another reply has taken it back.
  const mayBeBehind = moved !== undefined || streams.some((it) => it.mayBeTakenBack)
  if (!mayBeBehind || !hasOffset || page.readAt === undefined) return page
  page.response.headers.set("electric-offset", "")
  // Until it is up to date, the end of each pause counts as a request from that offset.
  if (streams.some((it) => !it.isNamed)) await new Promise((next) => setTimeout(next, PAUSE))
  return page
}

/**
 * TanStack DB's progressive mode fails if two subsets of a first sync disagree about a row. So all are read where the
 * first was. `syncing` gives the stream, if it has begun and is not yet up to date.
 */
export async function readDuringSync(
  caller: Caller,
  syncing: () => Stream | undefined,
  request: ShapeRequest,
  fetch: typeof globalThis.fetch,
): Promise<Page> {
  const [{ shape }, firsts] = [request.place, (caller.firstSubsets ??= new Map())]
  while (firsts.has(shape)) await firsts.get(shape)
  const place = syncing()?.firstSubset
  if (place) return request.with(place).fetchWhole(fetch)
  const read = request.fetchWhole(fetch).then((page) => {
    const [handle, offset] = ["handle", "offset"].map((name) => page.response.headers.get(`electric-${name}`))
    const stream = syncing()
    if (stream && page.response.ok && handle && offset) stream.firstSubset = { handle, offset }
    return page
  })
  firsts.set(shape, read.catch(() => {}).finally(() => firsts.delete(shape)))
  return read
}

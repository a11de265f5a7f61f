// Makes a stream's options tell the channel what its requests cannot: which stream it is, and when it has stopped.

import { STAMP_HEADER } from "./request.js"
import type { Caller } from "./stream.js"
import type { Streams } from "./streams.js"

/** Those of Electric's options that matter here. */
export interface StreamOptions {
  url: string
  headers?: object
  parser?: object
  onError?: (error: any) => unknown
  signal?: AbortSignal
  subscribe?: boolean
}

const COUNTER = Symbol("counts streams")
/** Electric's client stops at the next error in a row, whatever `onError` says. */
const MAX_RETRIES = 50
/** It never retries the error that says this, which has no name. */
const MISSING_HEADERS = "didn't include the following required headers"

export type Attached<Options> = Options & { fetchClient: typeof fetch }

export function attach<Options extends StreamOptions>(
  options: Options,
  streams: Streams,
  fetchClientOf: (caller: Caller) => typeof fetch,
): Attached<Options> {
  const { headers, parser, signal, onError = console.error, fetchClient, ...others } = options as Options & { fetchClient?: unknown }
  if (fetchClient) throw new TypeError("give your own `fetchClient` to `createChannel`, as `fetch`")
  const stamped = (caller: Caller, headers?: object) => ({ ...headers, [STAMP_HEADER]: () => stamp(caller) })
  let latest: Caller = {}
  let latestListener: unknown
  /** Those that had made no request when they last began their headers. */
  const beginners = new Set<Caller>()

  function stamp(caller: Caller) {
    // An app may give one copy to several streams, or replace parts of it. Then only their requests tell them apart.
    caller.attached = caller.made === 1 ? options : undefined
    if (caller.stream) beginners.delete(caller)
    else beginners.add(caller)
    ;(caller.starts ??= []).push(performance.now())
    return `${caller.stream?.stamp() ?? 0}`
  }

  function end(isMeant: (caller: Caller) => boolean) {
    const [stream, other] = streams.madeFrom(options).filter((it) => isMeant(it.caller))
    if (stream && !other) streams.end(stream)
  }

  async function handleError(caller: Caller | undefined, error: unknown, source?: Source) {
    // A collection's error may be that of one which failed before its first request.
    const stop = () => end((it) => (caller ? it === caller : [...beginners].every((other) => other.stream)))
    let retry
    try {
      retry = (await onError(error)) as { headers?: object } | undefined
      const failed = streams.madeFrom(options).filter((it) => !caller || it.caller === caller)
      for (const it of failed) it.errors++
      // A collection gives no sign if its stream stops all the same, so it is stopped here at the same errors.
      const hasMissingHeaders = error instanceof Error && error.message.includes(MISSING_HEADERS)
      const isLast = hasMissingHeaders || (failed.length === 1 && failed[0]!.errors > MAX_RETRIES)
      if (!caller && isLast) retry = undefined
      // The client in `pglite-sync` replaces all its headers with these.
      return caller && retry?.headers ? { ...retry, headers: stamped(caller, retry.headers) } : retry
    } finally {
      if (!retry || typeof retry !== "object") stop()
      // A stream that gives up all the same tells its subscribers at once.
      else if (source?.subscribe instanceof Function) setTimeout(source.subscribe(() => {}, (it) => it === error && stop()))
    }
  }

  // Each library copies the options whenever it makes a stream, which reads them in this order. So every stream has its own.
  const attached = {
    ...others,
    get headers() {
      ;[latest, latestListener] = [{ listener: latestListener }, undefined]
      return stamped(latest, headers)
    },
    get fetchClient() {
      return fetchClientOf(latest)
    },
    // A stream copies this once, as it is made. Unlike a name, a symbol is not read by `useShape` as it compares options.
    get parser() {
      const caller = latest
      return {
        ...parser,
        get [COUNTER]() {
          // The new stream may have other headers, and then it would ask before any stamp had been made.
          caller.attached = undefined
          return (caller.made = (caller.made ?? 0) + 1)
        },
      }
    },
    get onError() {
      const caller = latest
      // TanStack DB reads it only when there is an error, by when another stream may have been made.
      return function (this: unknown, error: unknown) {
        return handleError(this === attached ? undefined : caller, error, this as Source)
      }
    },
    // TanStack DB gives the stream a signal of its own. It listens to this one just before it makes the stream, and reads
    // it again to stop listening when it cleans up.
    get signal() {
      return viewOf(signal, (listener) => (latestListener = listener), (listener) => end((it) => it.listener === listener))
    },
  }
  return attached as unknown as Attached<Options>
}

type Listener = () => void

/** What `onError` is a method of, which is the stream unless a library has wrapped it. */
interface Source {
  subscribe?: boolean | ((listener: Listener, onError: (error: unknown) => void) => Listener)
}

/** Stands for the app's signal, if it has one. It reports each new listener, and the removal of one that it was not given. */
function viewOf(signal: AbortSignal | undefined, onAdded: (it: Listener) => void, onOtherRemoved: (it: Listener) => void) {
  const listeners = new WeakSet<Listener>()
  function add(type: string, listener: Listener, options?: AddEventListenerOptions) {
    signal?.addEventListener(type, listener, options)
    listeners.add(listener)
    onAdded(listener)
  }
  function remove(type: string, listener: Listener) {
    signal?.removeEventListener(type, listener)
    if (!listeners.has(listener)) onOtherRemoved(listener)
  }
  return Object.defineProperties(new AbortController().signal, {
    aborted: { get: () => signal?.aborted ?? false },
    reason: { get: () => signal?.reason },
    addEventListener: { value: add },
    removeEventListener: { value: remove },
  })
}

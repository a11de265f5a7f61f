"use client"

// Live queries in React components. docs/react.md is the manual.

import type { ReactNode } from "react"
import {
  createContext,
  createElement,
  useCallback,
  useContext,
  useEffect,
  useMemo,
  useState,
  useSyncExternalStore,
} from "react"
import type { Client, ClientStatus, NamedQuery, ProxiedQuery, Row, Snapshot, TableQuery } from "./api.js"
import type { LiveClient } from "./client.js"
import { keyOf, limitOf } from "./keys.js"
import type { LiveQuery } from "./query.js"
import { LOADING, type Opener } from "./react/opening.js"
import { Session } from "./react/session.js"
import type { Checked, KnownName, OptionsOf, OtherName, PlainName, ResultOf, RowOf } from "./shapes.js"
import type { ArgsOf, Guess, Write, Writes, WritesSnapshot } from "./writes/api.js"

const Context = createContext<Session | undefined>(undefined)

export interface ClientProviderProps {
  /** The provider does not close it. */
  client: Client
  /** How many milliseconds a query stays live after its last component has gone. It is 30,000. */
  keep?: number
  /** What `dehydrate` gave on the server. Both sides render it, and the browser's client then resumes from it. */
  initial?: string
  children?: ReactNode
}

export function ClientProvider({ client, keep = 30_000, initial, children }: ClientProviderProps): ReactNode {
  // Only the first `initial` is hydrated, and a new session would make every query `loading` for a render.
  const value = useMemo(() => new Session(client, keep, initial), [client])
  useEffect(() => {
    value.keep = keep
  }, [value, keep])
  return createElement(Context.Provider, { value }, children)
}

function useSession(): Session {
  const session = useContext(Context)
  if (!session) throw new Error("put this component inside <ClientProvider client={createClient(…)}>")
  return session
}

export function useClient(): Client {
  return useSession().client
}

type Definition = string | ProxiedQuery | TableQuery | null

/**
 * Follows a query while the component is mounted. It takes the arguments of `client.query`, which are compared by
 * value. With `null` it follows nothing, and stays `loading`.
 */
export function useQuery<Name extends PlainName>(name: Name | null): Snapshot<RowOf<Name>>
export function useQuery<Name extends KnownName, const Options extends OptionsOf<Name>>(
  name: Name | null,
  options: Checked<Name, Options>,
): Snapshot<ResultOf<Name, Options>>
export function useQuery<T = Row>(name: OtherName<T> | null, options?: NamedQuery): Snapshot<T>
export function useQuery<T = Row>(definition: ProxiedQuery | TableQuery | null): Snapshot<T>
export function useQuery(what: Definition, options?: NamedQuery): Snapshot<unknown> {
  return useSnapshot("fixed", what, options).snapshot
}

/**
 * Like `useQuery`, but the component is suspended while the query is `loading`, and throws its `error` if that is refused.
 * It is suspended again if the query is `loading` again, as when the user changes.
 */
export function useSuspenseQuery<Name extends PlainName>(name: Name): Snapshot<RowOf<Name>>
export function useSuspenseQuery<Name extends KnownName, const Options extends OptionsOf<Name>>(
  name: Name,
  options: Checked<Name, Options>,
): Snapshot<ResultOf<Name, Options>>
export function useSuspenseQuery<T = Row>(name: OtherName<T>, options?: NamedQuery): Snapshot<T>
export function useSuspenseQuery<T = Row>(definition: ProxiedQuery | TableQuery): Snapshot<T>
export function useSuspenseQuery(what: NonNullable<Definition>, options?: NamedQuery): Snapshot<unknown> {
  const { session, key, snapshot } = useSnapshot("fixed", what, options)
  const isFromServer = useSyncExternalStore(
    never,
    () => false,
    () => true,
  )
  // Signing out closes the client before its components go.
  if (session.client.status === "closed" && !isFromServer) throw new Promise(() => {})
  if (snapshot.status === "error") throw snapshot.error
  if (snapshot.status !== "loading") return snapshot
  // React then sends the fallback, and renders the component in the browser.
  if (isFromServer) throw new Error("the server's page lacks this query: wait for it before `dehydrate`")
  // A mistake in the arguments is thrown here, since React ignores why a promise has ended.
  keyOf(what, options)
  throw session.awaited(key, (client) => (client as LiveClient).query(what, options))
}

const never = () => () => {}

export interface List<T = Row> extends Snapshot<T> {
  /** The list is full, so there may be more rows. */
  readonly hasMore: boolean
  readonly isLoadingMore: boolean
  /** Why `loadMore` was last refused, as beyond the engine's `--max-window-rows`. The rows stay live. */
  readonly loadMoreError?: Error
  /** Adds as many rows as the list began with. It does nothing while `isLoadingMore`, or unless `hasMore`. */
  loadMore(): void
}

type Window = { orderBy: string; limit: number }

/** Like `useQuery`, for a list that grows. It stays one query, so no row is ever missing or twice in it. */
export function useInfiniteQuery<Name extends KnownName, const Options extends OptionsOf<Name> & Window>(
  name: Name | null,
  options: Checked<Name, Options>,
): List<ResultOf<Name, Options>>
export function useInfiniteQuery<T = Row>(name: OtherName<T> | null, options: NamedQuery & Window): List<T>
export function useInfiniteQuery(name: string | null, options: NamedQuery & Window): List<unknown> {
  const { session, key, snapshot } = useSnapshot("growing", name, options)
  const query = session.query(key) as LiveQuery | undefined
  const [growth, setGrowth] = useState<{ query: unknown; limit: number; error?: Error }>()
  const { limit: wanted = 0, error } = growth && growth.query === query ? growth : {}
  const [step, limit] = [options.limit, limitOf(query?.key ?? "") ?? options.limit]
  // Guesses may have changed the number of `rows` from what the engine has sent.
  const sent =
    query && !query.error && (session.client as LiveClient).parts().core.state.results.get(query.key)?.members.size
  const hasMore = snapshot.status !== "loading" && Math.max(snapshot.rows.length, sent || 0) >= limit
  const loadMore = useCallback(() => {
    const asked = { query: session.query(key), limit: limit + step }
    if (!hasMore || !asked.query) return
    setGrowth((it) => (it && it.query === asked.query && it.limit === asked.limit && !it.error ? it : asked))
    // A `RangeError` means that the list has grown since this render.
    asked.query.grow(asked.limit).then(
      () => setGrowth((it) => it && { ...it }),
      (error) => error instanceof RangeError || setGrowth({ ...asked, error }),
    )
  }, [session, key, hasMore, limit, step])
  const isLoadingMore = wanted > limit && hasMore && !error
  return useMemo(
    () => ({ ...snapshot, hasMore, isLoadingMore, loadMoreError: error, loadMore }),
    [snapshot, hasMore, isLoadingMore, error, loadMore],
  )
}

/** The client's `status`. On a server it is `connecting`. */
export function useStatus(): ClientStatus {
  const client = useClient()
  const subscribe = useCallback(
    (listener: () => void) => {
      const removers = [client.onStatus(listener), client.onClose(listener)]
      return () => {
        for (const remove of removers) remove()
      }
    },
    [client],
  )
  return useSyncExternalStore<ClientStatus>(
    subscribe,
    () => client.status,
    () => "connecting",
  )
}

const NO_WRITES: WritesSnapshot = Object.freeze({ pending: Object.freeze([]), held: Object.freeze([]) })

/** All of the user's pending writes, and why they are not getting through. */
export function useWrites(writes: Pick<Writes, "subscribe" | "snapshot">): WritesSnapshot {
  const subscribe = useCallback((listener: () => void) => writes.subscribe(listener), [writes])
  return useSyncExternalStore(
    subscribe,
    () => writes.snapshot,
    () => NO_WRITES,
  )
}

export interface Mutation<Args extends unknown[]> {
  run(...args: Args): Write
  /** Whether any write that this component has made is pending. */
  readonly isPending: boolean
  /** The last refusal since `run` was last called. */
  readonly error?: Error
}

/** One kind of write, with the state that a button or a form needs. Elsewhere, call `writes.run` itself. */
export function useMutation<Guesses extends Record<string, Guess>, Name extends keyof Guesses & string>(
  writes: Writes<Guesses>,
  name: Name,
): Mutation<ArgsOf<Guesses[Name]>> {
  const [{ count, error }, setState] = useState<{ count: number; error?: Error }>({ count: 0 })
  const run = useCallback(
    (...args: ArgsOf<Guesses[Name]>) => {
      const write = writes.run(name, ...args)
      const settle = (error?: Error) => setState((it) => ({ count: it.count - 1, error: error ?? it.error }))
      setState((it) => ({ count: it.count + 1 }))
      write.confirmed.then(() => settle(), settle)
      return write
    },
    [writes, name],
  )
  return { run, isPending: count > 0, error }
}

function useSnapshot(kind: string, what: Definition, options: NamedQuery | undefined) {
  const session = useSession()
  const key = JSON.stringify([kind, what, options], keepNumbersApart)
  // The key stands for the arguments, which are new objects in every render.
  const { subscribe, current, rendered } = useMemo(() => {
    if (what === null) return { subscribe: never, current: () => LOADING, rendered: () => LOADING }
    const open: Opener = (client) => (client as LiveClient).query(what, options)
    return {
      subscribe: (listener: () => void) => session.subscribe(key, open, listener),
      current: () => session.snapshot(key, open),
      rendered: () => session.rendered(key, open),
    }
  }, [session, key])
  const snapshot = useSyncExternalStore(subscribe, current, rendered)
  return { session, key, snapshot }
}

/** JSON has no `bigint`, and would write both infinities and NaN as `null`. */
function keepNumbersApart(_: string, value: unknown): unknown {
  return typeof value === "bigint" || typeof value === "number" ? [typeof value, `${value}`] : value
}

// Live queries in React components. docs/adapters.md is the manual.

import { createContext, createElement, type ReactNode, useContext, useMemo, useSyncExternalStore } from "react"
import type { Client, NamedQuery, ProxiedQuery, Query, Row, Snapshot, TableQuery } from "./api.js"

const LOADING: Snapshot<never> = Object.freeze({ status: "loading", rows: Object.freeze([]), keys: Object.freeze([]) })

interface Session {
  readonly client: Client
  /** The queries of mounted components. One that mounts later finds its rows here in its first render. */
  readonly open: Map<string, { readonly query: Query; users: number }>
}

const Context = createContext<Session | undefined>(undefined)

/** Gives the components below it their client. It does not close that client. */
export function ClientProvider({ client, children }: { client: Client; children?: ReactNode }): ReactNode {
  const value = useMemo(() => ({ client, open: new Map() }), [client])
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

/**
 * Follows a query while the component is mounted. It takes the arguments of `client.query`, which are compared by
 * value. With `null` it follows nothing, and stays `loading`.
 */
export function useQuery<T = Row>(name: string | null, options?: NamedQuery): Snapshot<T>
export function useQuery<T = Row>(definition: ProxiedQuery | TableQuery | null): Snapshot<T>
export function useQuery(what: string | ProxiedQuery | TableQuery | null, options?: NamedQuery): Snapshot {
  const session = useSession()
  const key = JSON.stringify([what, options], keepNumbersApart)
  // The key stands for the arguments, which are new objects in every render.
  const subscribe = useMemo(() => {
    if (what === null) return () => () => {}
    const { client } = session
    return subscriber(session, key, () => (typeof what === "string" ? client.query(what, options) : client.query(what)))
  }, [session, key])
  return useSyncExternalStore(
    subscribe,
    () => session.open.get(key)?.query.snapshot ?? LOADING,
    () => LOADING,
  )
}

/** JSON has no `bigint`, and would write both infinities and NaN as `null`. */
function keepNumbersApart(_: string, value: unknown): unknown {
  return typeof value === "bigint" || typeof value === "number" ? [typeof value, `${value}`] : value
}

/** The query is opened by subscribing, and never by rendering, since React may throw a render away. */
function subscriber({ client, open }: Session, key: string, begin: () => Query) {
  return (listener: () => void) => {
    const entry = open.get(key) ?? { query: begin(), users: 0 }
    open.set(key, entry)
    entry.users++
    const removers = [entry.query.subscribe(listener), client.onClose(listener)]
    return () => {
      for (const remove of removers) remove()
      // StrictMode subscribes again at once, and so does a component that replaces this one. Neither should refetch.
      queueMicrotask(() => {
        if (--entry.users > 0) return
        open.delete(key)
        entry.query.close()
      })
    }
  }
}

// The client as an app sees it. docs/client.md is the manual.

import type { Delta, QueryKey, RowKey } from "./delta.js"
import type { NamedQuery, ProxiedQuery, Row, TableQuery } from "./query-options.js"
import type { Comparer } from "./replies.js"
import type { Checked, KnownName, OptionsOf, OtherName, PlainName, ResultOf, RowOf } from "./shapes.js"
import type { DeviceStore, Store } from "./store.js"

export * from "./query-options.js"

/**
 * - `loading`: the result is not known. `rows` is empty, which says nothing about the result.
 * - `live`: `rows` is the result at the client's position, and changes are arriving.
 * - `behind`: `rows` is the result at the client's position, but that may be old, as when the client is offline.
 * - `error`: the query was refused, and `rows` is empty.
 *
 * Only a query that is `local` has these, in place of `loading` or of an `error` that may pass. Their rows are not exact, and may disagree with other queries'.
 *
 * - `cached`: `rows` are those that the query had when it was last open.
 * - `partial`: `rows` are those of other queries that belong in this one, or its own without some that have been seen to
 *   leave. Any number may be missing.
 */
export type Status = "loading" | "live" | "behind" | "error" | "cached" | "partial"

/** A client is `idle` while it has no query that could load, and `connecting` until one has. Then it is as its queries are. */
export type ClientStatus = "idle" | "connecting" | "live" | "behind" | "closed"

export type Transport = "websocket" | "sse" | "poll"

export type Parsers = Readonly<Record<string, (text: string) => unknown>>

export interface ClientOptions {
  /** The engine's address, without `/v1/…`. */
  url: string
  /** Gives the user's current token, or nothing if nobody is signed in. */
  token?: string | (() => string | null | undefined | Promise<string | null | undefined>)
  /** The engine's secret, for queries that name a table. It must never reach a browser. */
  secret?: string
  store?: Store | DeviceStore
  /** With `compareRows`, a refetch downloads only the rows that differ. Each of our stores implies it. */
  compare?: Comparer
  /**
   * Says at once who is signed in, for a store. It must differ whenever the same query would give other
   * rows. Without it the token's claims say that, so saved rows wait for the token.
   */
  user?: () => string | number | null | undefined
  /** Leaves every value as Postgres's text. */
  raw?: boolean
  /** More parsers, or others, by the name of the type. */
  parsers?: Parsers
  /** By default the client tries a WebSocket, if the runtime has one, then server-sent events, and then long polls. */
  transport?: Transport
  fetch?: (url: string, init: RequestInit) => Promise<Response>
  /** For a runtime that has none, such as Node 20. The class of the `ws` package will do. */
  WebSocket?: new (
    url: string,
  ) => unknown
  /** How many milliseconds the other queries wait for one that is refetched, before it is `loading`. It is 2,000. */
  patience?: number
  /** How many milliseconds a closed query stays live, in case it is opened again. It is 0. */
  keep?: number
  /** Is told of errors in listeners, in `token` and in the store. By default they are printed. */
  onError?: (error: unknown) => void
}

/** It is replaced whenever any of it changes, and is otherwise the same object. */
export interface Snapshot<T = Row> {
  readonly status: Status
  /** In the query's order, if it has one. A row that has not changed is the same object as before. */
  readonly rows: readonly T[]
  /** The key of each of `rows`. */
  readonly keys: readonly RowKey[]
  /** Why the status is `error`, why the last attempt to load failed, or why the engine keeps refusing the token if it is `behind`. */
  readonly error?: Error
}

export interface Query<T = Row> extends Snapshot<T> {
  /** Its name in deltas. Equal queries share it, and all their work. */
  readonly key: QueryKey
  readonly snapshot: Snapshot<T>
  /** Resolves when the status is `live` or `behind`. It rejects if that is `error`, or if the query is closed first. */
  readonly ready: Promise<void>
  /** Calls the listener after each change of `snapshot`. Returns a function that removes it. */
  subscribe(listener: (snapshot: Snapshot<T>) => void): () => void
  /**
   * Raises the query's `limit` to this, and downloads only the new rows. It keeps its present rows, live, until the
   * promise resolves, and also if that rejects. Its `key` changes with its limit.
   */
  grow(limit: number): Promise<void>
  close(): void
}

export interface Checkpoint {
  /** A position in Postgres's log. */
  readonly position: bigint
}

/**
 * All queries change before any listener is called, and none changes until all have returned. The listeners of deltas
 * come first, then those of queries, and then those of checkpoints. Each `on…` returns a function that removes one.
 */
export interface Client {
  query<Name extends PlainName>(name: Name): Query<RowOf<Name>>
  query<Name extends KnownName, const Options extends OptionsOf<Name>>(
    name: Name,
    options: Checked<Name, Options>,
  ): Query<ResultOf<Name, Options>>
  query<T = Row>(name: OtherName<T>, options?: NamedQuery): Query<T>
  query<T = Row>(definition: ProxiedQuery | TableQuery): Query<T>
  readonly status: ClientStatus
  onStatus(listener: (status: ClientStatus) => void): () => void
  /** Every query that is `live` or `behind` equals its result at this position. */
  readonly position: bigint | undefined
  onCheckpoint(listener: (checkpoint: Checkpoint) => void): () => void
  /** A store's saved state is the first delta, whose `after` is 0. Each later one follows the one before it. */
  onDelta(listener: (delta: Delta) => void): () => void
  /** It is called when `close` has emptied the queries. Their own listeners are not. */
  onClose(listener: () => void): () => void
  /** The whole state, as a delta whose `after` is 0. */
  state(): Delta
  /** A row with the parsed columns of all the queries that hold it. */
  get<T = Row>(key: RowKey): T | undefined
  /**
   * Asks for the token and all tickets again, and retries queries that failed. Call it when the user signs in or out. It
   * resolves when the store has none of a former user's rows, and rejects if it may have some.
   */
  refresh(): Promise<void>
  /** Disconnects, and makes no request until `resume`. Queries keep their rows, and writes wait. */
  pause(): void
  resume(): void
  /** Gives up every connection and request, and tries again at once. Call it when the device's network has changed. */
  reconnect(): void
  /** Resolves when the store has the present state, and rejects if that write fails. */
  saved(): Promise<void>
  /** Disconnects for good, and resolves when the last write to the store has ended. `erase` empties the store, or rejects. */
  close(options?: { erase?: boolean }): Promise<void>
}

/** The engine, or the app's proxy, has refused a query. */
export class QueryError extends Error {
  override readonly name = "QueryError"
  /** The HTTP status. */
  declare readonly status: number

  constructor(message: string, status: number) {
    super(message)
    this.status = status
  }
}

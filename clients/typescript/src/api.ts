// The client as an app sees it. docs/client.md is the manual.

import type { Comparer } from "./comparison.js"
import type { Delta, QueryKey, RowKey, Store } from "./delta.js"
import type { DeviceStore } from "./device/attachment.js"
import type { Checked, KnownName, OptionsOf, OtherName, PlainName, ResultOf, RowOf } from "./shapes.js"

export type Row = Readonly<Record<string, unknown>>

/**
 * - `loading`: the result is not known. `rows` is empty, which says nothing about the result.
 * - `live`: `rows` is the result at the client's position, and changes are arriving.
 * - `behind`: `rows` is the result at the client's position, but that may be old, as when the client is offline.
 * - `error`: the query was refused, and `rows` is empty.
 *
 * Only a query that is `local` has these, in place of `loading`. Their rows are not exact, and may disagree with other queries'.
 *
 * - `cached`: `rows` are those that the query had when it was last open.
 * - `partial`: `rows` are those of other queries that belong in this one. Any number may be missing.
 */
export type Status = "loading" | "live" | "behind" | "error" | "cached" | "partial"

/** A client is `idle` while it has no query that could load, and `connecting` until one has. Then it is as its queries are. */
export type ClientStatus = "idle" | "connecting" | "live" | "behind" | "closed"

export type Transport = "websocket" | "sse" | "poll"

export type Value = string | number | bigint | boolean | Date | readonly (Value | null)[]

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

export interface QueryOptions {
  /** Replaces the client's `raw` for this query. */
  raw?: boolean
  /** Replaces the client's `patience` for this query, and can be `Infinity`. Among equal queries the largest counts. */
  patience?: number
  /** Shows rows from the device until the engine's have come, as `cached` or `partial`. The client needs `createCache`. */
  local?: boolean
}

/** Which rows a query has. With a named shape, it chooses among that shape's rows. */
export interface Narrowing {
  where?: string
  /** The values of `$1`, `$2` and so on in `where`. */
  values?: readonly Value[]
  /** It needs a `limit`, and a `limit` needs it. */
  orderBy?: string
  limit?: number
}

/** Makes a query an aggregate, whose rows are the groups, in the order of `groupBy`. It takes no `orderBy` or `limit`. */
export interface Grouping {
  /** Columns, or expressions with names, as in `date(created_at) AS day`. Without any there is always one row. */
  groupBy?: readonly string[]
  /** `count`, `sum`, `avg`, `min` or `max` for each further column, as in `{ n: "count(*)" }`. */
  select?: Readonly<Record<string, string>>
}

/** Chooses among each parent's related rows. Here `orderBy` needs no `limit`. */
export interface Included extends Narrowing {
  include?: Include
}

/** Relations by the names that the file of shapes gives them. Each row gets a property of that name. */
export type Include = Readonly<Record<string, boolean | Included | undefined>>

export interface NamedQuery extends QueryOptions, Narrowing, Grouping {
  /** The named shape's `request` values. */
  params?: Readonly<Record<string, Value>>
  include?: Include
}

/** A query that the app's own proxy defines. The proxy must pass on tickets. */
export interface ProxiedQuery extends QueryOptions {
  url: string
  /** They are added to the URL. */
  params?: Readonly<Record<string, Value>>
}

/** It needs the `secret`, if the engine has one. */
export interface TableQuery extends QueryOptions, Narrowing, Grouping {
  table: string
  columns?: string | readonly string[]
}

/** It is replaced whenever any of it changes, and is otherwise the same object. */
export interface Snapshot<T = Row> {
  readonly status: Status
  /** In the query's order, if it has one. A row that has not changed is the same object as before. */
  readonly rows: readonly T[]
  /** The key of each of `rows`. */
  readonly keys: readonly RowKey[]
  /** Why the status is `error`, or why the last attempt to load failed if it is `loading`. */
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
  /** Asks for the token and all tickets again, and retries queries that failed. Call it when the user signs in or out. */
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

// How an app describes a query. docs/queries.md is the manual.

export type Row = Readonly<Record<string, unknown>>

export type Value = string | number | bigint | boolean | Date | readonly (Value | null)[]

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

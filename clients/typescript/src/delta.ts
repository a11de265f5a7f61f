// What leaves the client: rows and the place from which to resume, as one value. It is plain data, which
// `structuredClone` can copy.

/** Names a row among those of all tables. It is opaque. */
export type RowKey = string

/** Names a query. It is opaque, is the same each time that an app asks for that query, and holds no credentials. */
export type QueryKey = string

/** A row as Postgres prints it. */
export type TextRow = Readonly<Record<string, string | null>>

export interface Table {
  readonly schema: string
  readonly name: string
  readonly primaryKey: readonly string[]
}

export interface Column {
  readonly name: string
  /** The `typname` of the type, or of its elements if it is an array. */
  readonly type: string
  readonly isArray: boolean
  /** Its place in the primary key, if it has one. */
  readonly keyIndex?: number
  /** What it is in an aggregate. Such a query's table has an empty name, and so has a column that only the client reads. */
  readonly aggregate?: "group" | "count" | "sum" | "avg" | "min" | "max"
  /** A `numeric`'s digits after the point, and a `char(n)`'s length. */
  readonly scale?: number
  readonly length?: number
  readonly enum?: boolean
  /** It is `C` for text in byte order, or else names a locale. Text that has none is in English or in byte order. */
  readonly collation?: string
  /** One column of a named shape may carry this. It is about the whole query. */
  readonly rule?: Rule & { readonly relations?: readonly Rule[] }
}

/** What the engine tells of a named shape's own definition. Only guesses use it. */
export interface Rule {
  /** Some of the conditions that all its rows meet. */
  readonly where?: string
  readonly params?: Readonly<Record<string, string>>
  /** The columns in which all its rows have one value. */
  readonly fixed?: readonly string[]
  /** Whether `where` has every use of the values that the request gives. A relation that takes none lacks it. */
  readonly has_request?: boolean
  readonly order_by?: string
  readonly limit?: number
}

/**
 * A row has the columns of all the queries that hold it. It loses those that only one query had when that query lets
 * go of it, since nothing would keep them current.
 */
export interface RowChange {
  readonly table: Table
  /** It is left out if the row is new. */
  readonly before?: TextRow
  /** It is left out if no query holds the row any longer. */
  readonly after?: TextRow
}

/** A relation that a query includes. Its rows are the members of the key `${query}#${n}`, where `n` counts from 1. */
export interface Relation {
  readonly name: string
  /** The named shape through which its rows are seen. */
  readonly shape: string
  /** The number of the relation that has its parents, or 0 for the query's own rows. */
  readonly parent: number
  readonly one: boolean
  /** From a parent's column to the column of its related rows that has the same text. */
  readonly on: Readonly<Record<string, string>>
}

/** What a store keeps of a query whose rows it has. It is JSON. */
export interface SavedQuery {
  readonly handle: string
  readonly columns: readonly Column[]
  readonly relations?: readonly Relation[]
}

/** What says whose rows they are, besides the token's user. */
export interface Label {
  /** What the app's `user` said. */
  readonly account?: string
  /** A checksum of the token's claims. It is 0 while the engine has yet to confirm the rows for new ones. */
  readonly claims?: number
}

/** It is JSON. A store keeps it without looking inside. A client that does not know the version starts afresh. */
export interface ResumeToken extends Label {
  readonly version: 1
  /** The position of the rows, in decimal. There is none before the first checkpoint. */
  readonly cursor?: string
  readonly cursorHandle?: string
  readonly cursorCheck?: number
  /** Whose rows they are. */
  readonly user?: string
}

/**
 * Takes the state numbered `after` to the one numbered `seq`. In both, every query equals its result at one position.
 * State 0 is empty, so a whole state is a delta whose `after` is 0. Nobody may change a delta that they are given.
 */
export interface Delta {
  readonly after: number
  readonly seq: number
  readonly resume: ResumeToken
  readonly rows: ReadonlyMap<RowKey, RowChange>
  /**
   * The queries that have become ready or have a new handle. `null` is for one that has been closed, has failed or is
   * loading again, and `members` then has each of its rows as leaving.
   */
  readonly queries: ReadonlyMap<QueryKey, SavedQuery | null>
  /**
   * The rows that have entered a query or moved in it, each with its sort key, and those that have left it, with
   * `null`. A sort key is opaque, and is empty if the query has no order.
   */
  readonly members: ReadonlyMap<QueryKey, ReadonlyMap<RowKey, string | null>>
}

/** Adds up consecutive deltas, in time that is in proportion to the one that is added. */
export class DeltaSum implements Delta {
  declare readonly after: number
  declare seq: number
  declare resume: ResumeToken
  readonly rows = new Map<RowKey, RowChange>()
  readonly queries = new Map<QueryKey, SavedQuery | null>()
  readonly members = new Map<QueryKey, Map<RowKey, string | null>>()

  constructor(first: Delta) {
    this.after = this.seq = first.after
    this.resume = first.resume
    this.add(first)
  }

  add(next: Delta): this {
    if (next.after !== this.seq) throw new Error(`a delta after state ${next.after} cannot follow state ${this.seq}`)
    this.seq = next.seq
    this.resume = next.resume
    // A whole state has nothing to remove.
    const put = <Value>(map: Map<string, Value | null>, key: string, value: Value | null) =>
      value === null && this.after === 0 ? map.delete(key) : map.set(key, value)
    for (const [key, change] of next.rows) {
      const { before, table } = this.rows.get(key) ?? change
      if (change.after) this.rows.set(key, { table: change.table, before, after: change.after })
      else if (before) this.rows.set(key, { table, before })
      else this.rows.delete(key)
    }
    for (const [key, query] of next.queries) put(this.queries, key, query)
    for (const [query, changes] of next.members) {
      const members = this.members.get(query) ?? new Map()
      for (const [key, sortKey] of changes) {
        // No query had a row that has come since the first state, so its leaving needs no record.
        if (sortKey === null && !this.rows.get(key)?.before && (this.rows.has(key) || next.rows.has(key))) {
          members.delete(key)
        } else put(members, key, sortKey)
      }
      if (members.size > 0) this.members.set(query, members)
      else this.members.delete(query)
    }
    return this
  }
}

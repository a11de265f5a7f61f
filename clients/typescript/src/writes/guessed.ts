// What guesses make of rows. These are only types.

import type { QueryKey, RowKey, Table, TextRow } from "../delta.js"
import type { Columns } from "./sql.js"

export interface GuessedRow {
  readonly table: Table
  readonly columns: Columns
  readonly before?: TextRow
  after?: TextRow
  /** The scopes that are known to have the row, since a query of theirs holds it or a guess has inserted it there. */
  readonly scopes: Set<string>
  /** The row as the engine last sent it, and the scopes and conditions of the queries that it was sent to. */
  readonly sent?: { text: TextRow; scopes: ReadonlySet<string>; conditions: ReadonlySet<string> }
}

/** How a result differs from the engine's. A row that is `undefined` has left it. */
export type Differences = Map<RowKey, { table: Table; text: TextRow } | undefined>

/** What an aggregate needs of a draft. */
export interface Drafted {
  readonly rows: ReadonlyMap<RowKey, GuessedRow>
  readonly sortKeys: ReadonlyMap<QueryKey, ReadonlyMap<RowKey, string>>
  columnsOf(shape: string): Columns
}

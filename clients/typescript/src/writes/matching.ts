// Whether a guessed row passes a query's filter.

import type { RowKey, TextRow } from "../delta.js"
import type { State } from "../state.js"
import { definitionOf } from "./definition.js"
import type { Columns, Filter } from "./sql.js"

/**
 * `row` is a version of the row with this key. It meets a condition that the client cannot test, such as a search, if the
 * engine has sent it to any query with that condition, and the columns which that reads are as they were.
 */
export function matches(
  filter: Filter,
  key: RowKey,
  row: TextRow,
  columns: Columns,
  state: State,
): boolean | undefined {
  const sent = state.rows.get(key)?.text
  return filter(row, columns, ({ text, names }) => {
    if (!sent || names.some((name) => sent[name] !== row[name])) return false
    const holders = [...state.results].filter(([, { members }]) => members.has(key))
    return holders.some(([query]) => definitionOf(query, state).filter.conditions.some((it) => it.text === text))
  })
}

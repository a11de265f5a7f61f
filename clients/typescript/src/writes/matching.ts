// Whether a guessed row passes a query's filter.

import type { TextRow } from "../delta.js"
import type { GuessedRow } from "./guessed.js"
import type { Filter } from "./sql.js"

/**
 * `row` is a version of the guessed row. It meets a condition that the client cannot test, such as a search, if the
 * engine has sent it to any query with that condition, and the columns which that reads are as they were.
 */
export const matches = (filter: Filter, row: TextRow, { columns, sent }: GuessedRow): boolean | undefined =>
  filter(row, columns, ({ text, names }) =>
    Boolean(sent?.conditions.has(text) && names.every((name) => sent.text[name] === row[name])),
  )

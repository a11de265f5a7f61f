// What the engine tells a client of its named shape's own definition. docs/protocol.md has the format.

import type { Rule, TextRow } from "../delta.js"
import { areEqual } from "./comparing.js"
import type { GuessedRow } from "./guessed.js"
import { type Filter, filterOf } from "./sql.js"

/** Which guessed rows a named shape has, before a query narrows it. */
export class Membership {
  readonly #filter: Filter

  constructor(
    private readonly rule: Rule,
    private readonly scope: string,
    /** How the scopes of the same shape begin, whatever their `params`. */
    private readonly family: string,
  ) {
    const values: string[] = []
    for (const [number, value] of Object.entries(rule.params ?? {})) values[Number(number) - 1] = value
    this.#filter = filterOf(rule.where, values)
  }

  /**
   * `row` is a version of the guessed row. The conditions that are not told are taken to hold still. So a row that the
   * shape has under other `params` enters if it meets all that these ask for.
   */
  has(row: TextRow | undefined, guessed: GuessedRow): boolean {
    const { scopes, columns } = guessed
    if (!row || this.rejects(row, guessed)) return false
    if (scopes.has(this.scope)) return true
    return Boolean(this.rule.has_request && this.#isAmong(scopes) && this.#filter(row, columns))
  }

  rejects(row: TextRow, { columns, sent }: GuessedRow): boolean {
    // The API may fill in a column that an insert has left out.
    const given = sent ? row : Object.fromEntries(Object.entries(row).filter(([, value]) => value !== null))
    if (this.#filter(given, columns) === false) return true
    // The row as the shape had it shows the constant that each fixed column must equal.
    const constants = sent && this.#isAmong(sent.scopes) ? sent.text : {}
    return (this.rule.fixed ?? []).some((name) => {
      const [value, constant] = [row[name], constants[name]]
      if (value === undefined || constant == null) return false
      return value === null || areEqual(value, constant, columns.get(name)) === false
    })
  }

  #isAmong(scopes: ReadonlySet<string>): boolean {
    return [...scopes].some((scope) => scope.startsWith(this.family))
  }
}

// Whether a window has the rows that a request with a limit is for. Its size alone does not say.
//
// A window has every row from the first, so that none can fall between two pages. TanStack DB asks for the rows after a
// cursor, and its `offset` does not count those that tie, or that a join has dropped.

import { compileSingleRowExpression, type IR, type LoadSubsetOptions } from "@tanstack/db"

type Test = (row: Record<string, unknown>) => unknown

const compile = (expression: IR.BasicExpression): Test => compileSingleRowExpression(expression)

/** Postgres orders text by code points, and JavaScript by UTF-16's units. They differ only between two such characters. */
export const hasHighCharacter = (value: unknown): boolean => typeof value === "string" && /[\ud800-\uffff]/.test(value)

export class Page {
  /** No smaller window can have its rows. */
  readonly limit: number
  /** Once it has been, it is only kept. TanStack DB asks again for what it lacks after a change. */
  wasLoaded = false
  readonly #count: number
  readonly #isAfterCursor?: Test
  readonly #texts: Test[]

  /** `texts` are the expressions of its order that are text. */
  constructor({ limit, offset = 0, cursor }: LoadSubsetOptions, texts: IR.BasicExpression[]) {
    this.limit = offset + limit!
    this.#count = limit!
    this.#isAfterCursor = cursor && compile(cursor.whereFrom)
    this.#texts = texts.map(compile)
  }

  /** Whether its rows are among those of a window that is full. */
  isIn(window: readonly unknown[]): boolean {
    const rows = window as readonly Record<string, unknown>[]
    // If a row has no such character, then both orders have the same rows before it.
    let end = rows.length
    while (end > 0 && this.#texts.some((text) => hasHighCharacter(text(rows[end - 1]!)))) end--
    if (end < this.limit) return false
    if (this.wasLoaded || !this.#isAfterCursor) return true
    return rows.slice(0, end).filter(this.#isAfterCursor).length >= this.#count
  }
}

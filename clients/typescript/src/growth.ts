// At one position, a window's rows are the first rows of every larger one. So that one can begin from a copy of them.

import type { QueryKey, RowKey } from "./delta.js"
import { limitOf, withLimit } from "./keys.js"
import type { Edit, State } from "./state.js"

export interface Seed {
  /** The smaller window's limit. The handle and the offset are that window's too. */
  growsFrom: number
  handle: string
  offset: string
  edits: Map<RowKey, Edit>
}

/** Copies the largest published window that differs from this one only by a smaller limit. */
export function seedOf(key: QueryKey, { results, rows, resume }: State): Seed | undefined {
  const limit = limitOf(key)
  if (!limit || resume.cursor === undefined) return
  const limits = [...results.keys()].filter((other) => withLimit(other, limit) === key).map((other) => limitOf(other)!)
  const growsFrom = Math.max(0, ...limits.filter((other) => other < limit))
  const smaller = results.get(withLimit(key, growsFrom))
  if (!smaller) return
  const edits = new Map<RowKey, Edit>()
  for (const [row, sortKey] of smaller.members) {
    const { table, text } = rows.get(row)!
    // Another query's columns would go stale in the copy.
    const own = Object.fromEntries(smaller.saved.columns.map(({ name }) => [name, text[name] ?? null]))
    edits.set(row, { table, text: own, sortKey })
  }
  return { growsFrom, handle: smaller.saved.handle, offset: `${resume.cursor}_${resume.cursorCheck ?? 0}`, edits }
}

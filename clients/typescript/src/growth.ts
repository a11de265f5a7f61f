// At one position, a window's rows are the first rows of every larger one. So that one can begin from a copy of them.

import type { Column, QueryKey, Relation, RowKey } from "./delta.js"
import { limitOf, withLimit } from "./keys.js"
import { resultKeys } from "./related.js"
import type { Edit, Result, State } from "./state.js"

export interface Seed {
  /** The smaller window's limit. The handle and the offset are that window's too. */
  growsFrom: number
  handle: string
  offset: string
  relations?: readonly Relation[]
  /** The window's own rows, and then those of each relation. */
  parts: { columns: readonly Column[]; edits: Map<RowKey, Edit> }[]
}

/** Copies the largest published window that differs from this one only by a smaller limit. */
export function seedOf(key: QueryKey, state: State): Seed | undefined {
  const { results, resume } = state
  const limit = limitOf(key)
  if (!limit || resume.cursor === undefined) return
  const limits = [...results.keys()].filter((other) => withLimit(other, limit) === key).map((other) => limitOf(other)!)
  const growsFrom = Math.max(0, ...limits.filter((other) => other < limit))
  const smaller = withLimit(key, growsFrom)
  return results.has(smaller) ? { growsFrom, ...startOf(smaller, state) } : undefined
}

/** A copy of one of a state's queries, and the place from which it goes on. */
export function startOf(key: QueryKey, { results, rows, resume }: State): Omit<Seed, "growsFrom"> {
  const { saved } = results.get(key)!
  const { handle, relations } = saved
  const parts = resultKeys(key, saved).map((part) => copyOf(results.get(part)!, rows))
  return { handle, offset: `${resume.cursor}_${resume.cursorCheck ?? 0}`, relations, parts }
}

export function copyOf({ members, saved: { columns } }: Result, rows: State["rows"]): Seed["parts"][number] {
  const edits = new Map<RowKey, Edit>()
  for (const [row, sortKey] of members) {
    const { table, text } = rows.get(row)!
    // Another query's columns would go stale in the copy.
    const own = Object.fromEntries(columns.map(({ name }) => [name, text[name] ?? null]))
    edits.set(row, { table, text: own, sortKey })
  }
  return { columns, edits }
}

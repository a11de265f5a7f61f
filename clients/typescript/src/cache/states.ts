// Copies and joins states, with no I/O. Nothing here changes one that it is given.

import type { Column, QueryKey, ResumeToken, RowKey, SavedQuery } from "../delta.js"
import { copyOf } from "../growth.js"
import { type Changes, type Edit, State } from "../state.js"
import { definitionOf } from "../writes/definition.js"

type Copy = { saved: SavedQuery; edits: Map<RowKey, Edit>; isWhole: true }

/** What makes these results in an empty state. */
export function changesOf({ results, rows }: State, keys: Iterable<QueryKey> = results.keys()): Map<QueryKey, Copy> {
  return new Map(
    Array.from(keys, (key): [QueryKey, Copy] => {
      const result = results.get(key)!
      return [key, { saved: result.saved, edits: copyOf(result, rows).edits, isWhole: true }]
    }),
  )
}

export function stateOf({ changes, resume }: { changes: Changes; resume: ResumeToken }): State {
  const state = new State()
  state.apply(changes, resume)
  return state
}

export const copied = (state: State, keys?: Iterable<QueryKey>): State =>
  stateOf({ changes: changesOf(state, keys), resume: state.resume })

/**
 * All the results of some states. Where they differ about a row, the first of them counts. A state from the other side of
 * a migration is left out, since a text can be read only with the type that it was printed from.
 */
export function merged([first, ...others]: readonly State[]): State {
  const [all, types] = [new State(), typesIn(first!)]
  all.resume = first!.resume
  for (const [key, result] of first!.results) all.results.set(key, result)
  for (const [key, row] of first!.rows) all.rows.set(key, row)
  for (const state of others) {
    const own = [...typesIn(state)]
    if ([...state.results.keys()].some((key) => all.results.has(key))) continue
    if (own.some(([column, type]) => (types.get(column) ?? type) !== type)) continue
    for (const [column, type] of own) types.set(column, type)
    for (const [key, result] of state.results) all.results.set(key, result)
    for (const [key, row] of state.rows) {
      const newer = all.rows.get(key)
      const both = newer && {
        ...newer,
        text: { ...row.text, ...newer.text },
        holders: [...newer.holders, ...row.holders],
      }
      all.rows.set(key, both ?? row)
    }
  }
  return all
}

const typeOf = ({ type, isArray, keyIndex }: Column) => `${type} ${isArray} ${keyIndex}`

/** A column is listed under its shape, and also under its table if a row says which that is. */
function typesIn(state: State): Map<string, string> {
  const types = new Map<string, string>()
  for (const [key, { saved, members }] of state.results) {
    const { name, grouping } = definitionOf(key, state)
    const table = state.rows.get(members.keys().next().value!)?.table
    for (const source of grouping ? [] : table ? [[name], [table.schema, table.name]] : [[name]])
      for (const column of saved.columns) types.set(JSON.stringify([source, column.name]), typeOf(column))
  }
  return types
}

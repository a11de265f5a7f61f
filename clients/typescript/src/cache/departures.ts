// Which rows the device has seen leave, with no I/O.
//
// The engine does not say why a row leaves a query. It may only have ceased to pass the filter, or its user may have lost
// it. So it is hidden in every kept query, until the engine has checked that one.

import type { QueryKey, RowKey, TextRow } from "../delta.js"
import { linkOf, resultKeys } from "../related.js"
import type { State } from "../state.js"
import { definitionOf } from "../writes/definition.js"
import { changesOf, stateOf } from "./states.js"

/** Rows by the name of a shape that has them. */
export type RowsByShape = ReadonlyMap<string, ReadonlySet<RowKey>>

/**
 * The rows that have left one of `state`'s queries, unless that is only because others have pushed them out of its window.
 * `leftOf` gives those that have left one of its results, as they were.
 */
export function departuresFrom(key: QueryKey, state: State, leftOf: (part: QueryKey) => [RowKey, TextRow][]): RowKey[] {
  const { saved, members } = state.results.get(key)!
  const [own = [], ...related] = resultKeys(key, saved).map(leftOf)
  const { order, limit } = definitionOf(key, state)
  if (own.length === 0 || !order || members.size !== limit) return [own, ...related].flat().map(([row]) => row)
  const [last] = [...members].reduce((a, b) => (a[1] > b[1] ? a : b))
  const columns = new Map(saved.columns.map((column) => [column.name, column]))
  const unexplained = own.filter(([, text]) => order(text, state.rows.get(last)!.text, columns) !== 1)
  return unexplained.length === 0 ? [] : [unexplained, ...related].flat().map(([row]) => row)
}

/** Each of the rows, with the shapes through which `state` shows that the user still has it. */
export function stillHeld(rows: Iterable<RowKey>, state: State): Departures {
  const names = new Map(Array.from(state.results, ([key, result]) => [result, definitionOf(key, state).name]))
  return new Map(Array.from(rows, (row) => [row, state.rows.get(row)?.holders.map((it) => names.get(it)!) ?? []]))
}

export type Departures = ReadonlyMap<RowKey, readonly string[]>

/** Those of a query's rows that have left. */
export function leftAmong(rows: RowsByShape, departures: Departures): RowKey[] {
  return [...rows].flatMap(([shape, keys]) =>
    [...departures].flatMap(([row, holders]) => (keys.has(row) && !holders.includes(shape) ? row : [])),
  )
}

export function rowsByShape(key: QueryKey, state: State): RowsByShape {
  const rows = new Map<string, Set<RowKey>>()
  for (const part of resultKeys(key, state.results.get(key)!.saved)) {
    const { name, grouping } = definitionOf(part, state)
    // A group's key names no row.
    if (grouping) continue
    rows.set(name, new Set([...(rows.get(name) ?? []), ...state.results.get(part)!.members.keys()]))
  }
  return rows
}

/** A kept query without some rows, and without the related rows that only those had. It must never resume from this. */
export function without(key: QueryKey, state: State, left: ReadonlySet<RowKey>): State {
  const changes = changesOf(state, resultKeys(key, state.results.get(key)!.saved))
  // A relation comes after its parents.
  for (const [part, { edits }] of changes) {
    const { parents } = definitionOf(part, state)
    const [theirs, ours] = [Object.keys(parents?.on ?? {}), Object.values(parents?.on ?? {})]
    const links =
      parents && new Set(Array.from(changes.get(parents.key)!.edits.values(), (it) => linkOf(it!.text, theirs)))
    for (const [row, edit] of edits)
      if (left.has(row) || links?.has(linkOf(edit!.text, ours)) === false) edits.delete(row)
  }
  return stateOf({ changes, resume: state.resume })
}

// Makes rows for a query from those that the client holds, with no I/O. They are of several positions, so they are never
// exact, and nothing here changes a state that is.

import type { Parsers } from "../api.js"
import type { Column, QueryKey, Relation, RowKey, SavedQuery } from "../delta.js"
import { isPersonal, isProxied, parametersOf } from "../keys.js"
import type { LocalRows, Overlay } from "../query.js"
import { isRelationKey, linkOf, Nest, resultKeys } from "../related.js"
import { Results } from "../results.js"
import { type Result, type SharedRow, State } from "../state.js"
import { type Definition, definitionOf } from "../writes/definition.js"

/** All the results of some states. Where they differ about a row, the first of them counts. */
export function merged([first, ...others]: readonly State[]): State {
  const all = new State()
  for (const [key, result] of first!.results) all.results.set(key, result)
  for (const [key, row] of first!.rows) all.rows.set(key, row)
  for (const { results, rows } of others) {
    if ([...results.keys()].some((key) => all.results.has(key))) continue
    for (const [key, result] of results) all.results.set(key, result)
    for (const [key, row] of rows) {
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

export interface Reading {
  isRaw: boolean
  parsers: Parsers
  overlay?: Overlay
}

/** The query's own result if that is held, and otherwise the held rows that belong in it. Guesses are laid over either. */
export function answerOf(key: QueryKey, held: State, { isRaw, parsers, overlay }: Reading): LocalRows | undefined {
  const isCached = held.results.has(key)
  const state = isCached ? held : withResult(key, held)
  if (!state) return
  const { saved } = state.results.get(key)!
  const results = new Results(state, parsers)
  const guessed = overlay?.hasGuesses ? overlay.guessedOn(state, results) : undefined
  const lists = resultKeys(key, saved).map((part) => {
    const list = results.rowsOf(state.results.get(part)!, isRaw)
    return guessed?.(part, isRaw, list) ?? list
  })
  const rows = saved.relations ? new Nest().rows(saved.relations, lists) : lists[0]!.rows
  return { status: isCached ? "cached" : "partial", rows, keys: lists[0]!.keys }
}

/** A held result whose rows are a named shape's. */
interface Lender {
  key: QueryKey
  result: Result
  definition: Definition
}

const isOfRows = (key: QueryKey) => isPersonal(key) && !isProxied(key) && !/[?&](group_by|select)=/.test(key)

/** Returns nothing unless other queries have shown the columns of the query's shape, and each of its relations. */
function withResult(key: QueryKey, held: State): State | undefined {
  if (!isOfRows(key)) return
  const lenders = [...held.results].flatMap(([key, result]): Lender[] =>
    isOfRows(key) ? [{ key, result, definition: definitionOf(key, held) }] : [],
  )
  const state = merged([held])
  const add = (key: QueryKey, saved: Omit<SavedQuery, "handle">) =>
    state.results.set(key, { saved: { handle: "", ...saved }, members: new Map(), revision: 0 })
  add(key, { columns: [] })
  const { name, scope } = definitionOf(key, state)
  const own = lenders.filter(({ definition }) => definition.name === name)
  const include = parametersOf(key).find(([name]) => name === "include")?.[1]
  const relations: { relation: Relation; columns: readonly Column[] }[] = []
  if (!own[0] || !findRelations(JSON.parse(include ?? "{}"), [name, 0], lenders, relations)) return

  // A rule has the values of its own query's `params`, and numbers that query's relations.
  const ruled = own.find((it) => it.definition.scope === scope && !isRelationKey(it.key))
  const columns = (ruled ?? own[0]).result.saved.columns.map(({ rule, ...column }) =>
    ruled && rule ? { ...column, rule: { ...rule, relations: undefined } } : column,
  )
  add(key, { columns, relations: include ? relations.map(({ relation }) => relation) : undefined })
  for (const [index, { columns }] of relations.entries()) add(`${key}#${index + 1}`, { columns })
  for (const part of resultKeys(key, state.results.get(key)!.saved)) fill(part, state, lenders)
  return state
}

interface Include {
  [name: string]: { include?: Include }
}

function findRelations(
  include: Include,
  [shape, parent]: [string, number],
  lenders: readonly Lender[],
  found: { relation: Relation; columns: readonly Column[] }[],
): boolean {
  const byKey = new Map(lenders.map((it) => [it.key, it]))
  const relationOf = ({ key }: Lender) => {
    const [query, number] = key.split("#")
    return byKey.get(query!)!.result.saved.relations![Number(number) - 1]!
  }
  return Object.entries(include).every(([name, choice]) => {
    const lender = lenders.find((it) => {
      const { parents } = it.definition
      return parents && byKey.get(parents.key)!.definition.name === shape && relationOf(it).name === name
    })
    if (!lender) return false
    const relation = { ...relationOf(lender), parent }
    const number = found.push({ relation, columns: lender.result.saved.columns })
    return findRelations(choice.include ?? {}, [relation.shape, number], lenders, found)
  })
}

/** Gives an empty result the rows of its scope that are known to pass its filter. A relation's parents must have theirs. */
function fill(key: QueryKey, state: State, lenders: readonly Lender[]) {
  const [result, { scope, filter, order, limit = Infinity, parents }] = [
    state.results.get(key)!,
    definitionOf(key, state),
  ]
  const columns = new Map(result.saved.columns.map((column) => [column.name, column]))
  const [theirs, ours] = [Object.keys(parents?.on ?? {}), Object.values(parents?.on ?? {})]
  const parentRows = parents ? [...state.results.get(parents.key)!.members.keys()] : []
  const links = new Set(parentRows.map((row) => linkOf(state.rows.get(row)!.text, theirs)))
  links.delete(undefined)
  const found = new Map<RowKey, SharedRow>()
  for (const { result: lent, definition } of lenders) {
    if (definition.scope !== scope) continue
    const isMet = ({ text }: { text: string }) => definition.filter.conditions.some((it) => it.text === text)
    for (const key of lent.members.keys()) {
      const row = state.rows.get(key)!
      if ((!parents || links.has(linkOf(row.text, ours))) && filter(row.text, columns, isMet)) found.set(key, row)
    }
  }
  const rows = order ? [...found].sort(([, a], [, b]) => order(a.text, b.text, columns) ?? 0) : found
  const counts = new Map<string | undefined, number>()
  for (const [key, row] of rows) {
    const link = linkOf(row.text, ours)
    const count = counts.get(link) ?? 0
    if (count >= limit) continue
    counts.set(link, count + 1)
    result.members.set(key, order ? `${result.members.size}`.padStart(9, "0") : "")
    state.rows.set(key, { ...row, holders: [...row.holders, result] })
  }
}

// Makes rows for a query from those that the client holds, with no I/O. They are of several positions, so they are never
// exact, and nothing here changes a state that is.

import type { Parsers } from "../api.js"
import type { Column, QueryKey, Relation, ResumeToken, RowKey, SavedQuery } from "../delta.js"
import { isPersonal, isProxied, parametersOf } from "../keys.js"
import type { Guesses, LocalRows, Overlay } from "../query.js"
import { isRelationKey, linkOf, Nest, resultKeys } from "../related.js"
import { Results, type Rows } from "../results.js"
import type { Result, SharedRow, State } from "../state.js"
import { type Definition, definitionOf } from "../writes/definition.js"
import type { Departures } from "./departures.js"
import { merged } from "./states.js"

/** A query's rows in a state that does not change, under the guesses of the writes that this state lacks. */
export class Answer {
  readonly #results: Results
  readonly #guesses?: Guesses
  /** Parsed, and raw. Each has the query's own rows, and then those of each relation. */
  readonly #known: ({ revision?: number; lists: Rows[]; rows: LocalRows } | undefined)[] = []
  /** How many of its writes had been confirmed when the rows were last asked for. */
  #confirmed = 0

  /** The query's own result if that is held, and otherwise the held rows that belong in it. */
  static of(key: QueryKey, held: State, isWhole: boolean, parsers: Parsers, overlay?: Overlay): Answer | undefined {
    const isCached = held.results.has(key)
    const state = isCached ? held : withResult(key, held)
    return state && new Answer(key, state, isCached && isWhole ? "cached" : "partial", parsers, overlay)
  }

  private constructor(
    private readonly key: QueryKey,
    private readonly state: State,
    private readonly status: LocalRows["status"],
    parsers: Parsers,
    private readonly overlay?: Overlay,
  ) {
    this.#results = new Results(state, parsers)
    this.#guesses = overlay?.over(state, this.#results)
  }

  get label(): ResumeToken {
    return this.state.resume
  }

  get hasConfirmedGuesses(): boolean {
    return Boolean(this.#guesses?.confirmed)
  }

  /** The result is the same object for as long as the guesses are. */
  rows(isRaw: boolean): LocalRows {
    const [key, state, revision] = [this.key, this.state, this.overlay?.revision]
    const known = this.#known[Number(isRaw)]
    this.#confirmed = this.#guesses?.confirmed ?? 0
    if (known && known.revision === revision) return known.rows
    const { saved } = state.results.get(key)!
    const lists = resultKeys(key, saved).map((part) => {
      const list = this.#results.rowsOf(state.results.get(part)!, isRaw)
      return this.#guesses?.hasGuesses ? this.#guesses.rowsOf(part, isRaw, list) : list
    })
    const nested = saved.relations ? new Nest().rows(saved.relations, lists) : lists[0]!.rows
    const rows = { status: this.status, rows: nested, keys: lists[0]!.keys }
    this.#known[Number(isRaw)] = { revision, lists, rows }
    return rows
  }

  /** Whether it has any of these rows, but for those that a write which has just been confirmed may have moved here. */
  shows(departures: Departures): boolean {
    const [own, ...related] = this.#known.find(Boolean)?.lists ?? []
    const isByWrite = (this.#guesses?.confirmed ?? 0) > this.#confirmed
    const hasLeft = (key: RowKey) => departures.get(key)?.length === 0
    // A guessed row has no holders.
    if (isByWrite) return Boolean(own?.keys.some((key, at) => hasLeft(key) && own.sources[at]!.holders.length > 0))
    return [own, ...related].some((list) => list?.keys.some(hasLeft))
  }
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
  const relations: Found[] = []
  if (!own[0] || !findRelations(JSON.parse(include ?? "{}"), [name, 0], lenders, relations)) return

  // A rule has the values of its own query's `params`, and numbers that query's relations.
  const ruled = own.find((it) => it.definition.scope === scope && !isRelationKey(it.key))
  const { columns: given } = (ruled ?? own[0]).result.saved
  const rule = {
    ...(ruled && given.find((column) => column.rule)?.rule),
    relations: relations.map(({ takesRequest }) => (takesRequest ? { has_request: false } : {})),
  }
  const columns = given.map((column, at) => ({ ...column, rule: at === 0 ? rule : undefined }))
  add(key, { columns, relations: include ? relations.map(({ relation }) => relation) : undefined })
  for (const [index, { columns }] of relations.entries()) add(`${key}#${index + 1}`, { columns })
  for (const part of resultKeys(key, state.results.get(key)!.saved)) fill(part, state, lenders)
  return state
}

interface Found {
  relation: Relation
  columns: readonly Column[]
  takesRequest: boolean
}

interface Include {
  [name: string]: { include?: Include }
}

function findRelations(
  include: Include,
  [shape, parent]: [string, number],
  lenders: readonly Lender[],
  found: Found[],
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
    const { result, definition } = lender
    const number = found.push({ relation, columns: result.saved.columns, takesRequest: definition.takesRequest })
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
    // A query from before a migration may lack a column, whose value is then not known.
    const names = new Set(lent.saved.columns.map(({ name }) => name))
    if (definition.scope !== scope || ![...columns.keys()].every((name) => names.has(name))) continue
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

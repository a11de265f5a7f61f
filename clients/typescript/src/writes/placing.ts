// Puts guessed rows where they belong in a query's result, as far as the client can tell.

import type { QueryKey, RowKey, TextRow } from "../delta.js"
import { linkOf } from "../related.js"
import type { Results, Rows } from "../results.js"
import { isSame, type Result, type SharedRow, type State } from "../state.js"
import { type Definition, definitionOf } from "./definition.js"
import type { Draft } from "./draft.js"
import type { Differences } from "./guessed.js"
import { matches } from "./matching.js"
import type { Columns } from "./sql.js"
import { groupColumnsOf, groupOrderOf, totalsOf } from "./totals.js"

type Sources = ReadonlyMap<RowKey, SharedRow | undefined>

export class Placing {
  /** A guessed row stays the same object for as long as it has the same values, and so does a whole list. */
  readonly #sources = new WeakMap<Result, { draft: Draft; sources: Sources }>()
  readonly #lists = new WeakMap<Rows, { sources: Sources; rows: Rows }>()

  constructor(
    private readonly state: State,
    private readonly results: Results,
  ) {}

  /** `confirmed` is the query's published result. */
  rowsOf(key: QueryKey, isRaw: boolean, confirmed: Rows, draft: Draft): Rows {
    const result = this.state.results.get(key)!
    const definition = definitionOf(key, this.state)
    const sources = this.#sourcesOf(key, draft)
    if (sources.size === 0) return confirmed
    if (this.#lists.get(confirmed)?.sources !== sources) {
      const columns = definition.grouping
        ? groupColumnsOf(result, definition, draft)
        : new Map(result.saved.columns.map((column) => [column.name, column]))
      const order = definition.order && definition.grouping ? groupOrderOf(key, definition, draft) : definition.order
      const rows = this.#placed(result, { ...definition, order }, columns, isRaw, confirmed, sources)
      this.#lists.set(confirmed, { sources, rows })
    }
    return this.#lists.get(confirmed)!.rows
  }

  #sourcesOf(query: QueryKey, draft: Draft): Sources {
    const [result, definition] = [this.state.results.get(query)!, definitionOf(query, this.state)]
    const former = this.#sources.get(result)
    if (former?.draft === draft) return former.sources
    const fresh = new Map<RowKey, SharedRow | undefined>()
    const differences = definition.grouping
      ? totalsOf(query, result, definition, draft, this.state)
      : [...differencesOf(result, definition, draft), ...this.#borrowed(query, result, definition, draft)]
    for (const [key, row] of differences) {
      const known = former?.sources.get(key)
      fresh.set(key, row && (known && isSame(known.text, row.text) ? known : { ...row, holders: [] }))
    }
    const isKnown = ([key, row]: [RowKey, unknown]) => former!.sources.has(key) && former!.sources.get(key) === row
    const sources = former?.sources.size === fresh.size && [...fresh].every(isKnown) ? former.sources : fresh
    this.#sources.set(result, { draft, sources })
    return sources
  }

  /** A parent that is new, or has a new link, has related rows that the engine has not sent. Other queries may hold them. */
  #borrowed(
    own: QueryKey,
    { members, saved }: Result,
    { parents, scope, filter }: Definition,
    draft: Draft,
  ): Differences {
    const borrowed: Differences = new Map()
    if (!parents) return borrowed
    const [theirs, ours, links] = [Object.keys(parents.on), Object.values(parents.on), new Set<string | undefined>()]
    for (const [key, parent] of this.#sourcesOf(parents.key, draft)) {
      const before = this.state.results.get(parents.key)!.members.has(key) && this.state.rows.get(key)!.text
      const link = parent && linkOf(parent.text, theirs)
      if (link !== undefined && link !== (before && linkOf(before, theirs))) links.add(link)
    }
    const columns = new Map(saved.columns.map((column) => [column.name, column]))
    for (const [key, row] of draft.kin?.get(own) ?? [])
      if (links.has(linkOf(row.text, ours)) && !this.state.rows.has(key) && !draft.rows.has(key)) borrowed.set(key, row)
    for (const [query, other] of links.size > 0 ? this.state.results : []) {
      const lender = definitionOf(query, this.state)
      if (lender.scope !== scope || lender.grouping) continue
      for (const key of other.members.keys()) {
        const { table, text } = this.state.rows.get(key)!
        const isWanted = links.has(linkOf(text, ours)) && !members.has(key) && !draft.rows.has(key)
        if (isWanted && filter(text, columns)) borrowed.set(key, { table, text })
      }
    }
    return borrowed
  }

  #placed(
    { members, saved }: Result,
    { order, limit, parents }: Definition,
    columns: Columns,
    isRaw: boolean,
    confirmed: Rows,
    guessed: Sources,
  ) {
    const [rows, keys, sources] = [confirmed.rows.slice(), confirmed.keys.slice(), confirmed.sources.slice()]
    const read = (source: SharedRow) => this.results.read(source, saved.columns, isRaw)
    const windowOf = ({ text }: SharedRow) => linkOf(text, Object.values(parents?.on ?? {}))
    const ranks = (counts = new Map<string | undefined, number>()) =>
      Array.from(limit ? sources : [], windowOf).map((it) => counts.set(it, (counts.get(it) ?? 0) + 1).get(it)!)
    // The client does not know what follows the last row of a full window.
    const lasts = new Map<string | undefined, TextRow>()
    for (const [at, rank] of ranks().entries()) if (rank === limit) lasts.set(windowOf(sources[at]!), sources[at]!.text)
    const placeFor = (text: TextRow) => {
      // A proxy can give a shape an order, which the client is not told.
      if (!order) return !parents && members.values().next().value ? undefined : rows.length
      let [low, high] = [0, rows.length]
      while (low < high) {
        const middle = (low + high) >> 1
        const sign = order(sources[middle]!.text, text, columns)
        if (sign === undefined) break
        if (sign < 0) low = middle + 1
        else high = middle
      }
      // It is enough to know the order of the row's two neighbours.
      const signs = [-1, ...sources.slice(low, high).map((source) => order(source.text, text, columns)), 1]
      const at = signs.findIndex((sign, at) => sign === -1 && signs[at + 1] === 1)
      return at < 0 ? undefined : low + at
    }
    for (const [key, source] of guessed) {
      const held = members.has(key) ? this.state.rows.get(key) : undefined
      const former = held && sources.indexOf(held)
      if (held && source && (!order || (!parents && order(held.text, source.text, columns) === 0))) {
        ;[rows[former!], sources[former!]] = [read(source), source]
        continue
      }
      if (held) for (const list of [rows, keys, sources]) list.splice(former!, 1)
      if (!source) continue
      const last = lasts.get(windowOf(source))
      if (last && (order?.(source.text, last, columns) ?? 0) > 0) continue
      const at = placeFor(source.text) ?? former
      if (at === undefined) continue
      rows.splice(at, 0, read(source))
      keys.splice(at, 0, key)
      sources.splice(at, 0, source)
    }
    for (const [at, rank] of [...ranks().entries()].reverse()) {
      if (rank > limit!) for (const list of [rows, keys, sources]) list.splice(at, 1)
    }
    return { rows, keys, sources }
  }
}

function differencesOf({ members, saved }: Result, { shape, filter }: Definition, draft: Draft): Differences {
  const differences: Differences = new Map()
  for (const [key, guessed] of draft.rows) {
    const { table, columns, before, after } = guessed
    const isMember = members.has(key)
    // If the filter seems to reject a row that the engine has sent, the client has misread it.
    const isUnderstood = !isMember || (filter(before!, columns) !== false && !shape.rejects(before!, guessed))
    const isWhole = !before || saved.columns.every(({ name }) => after?.[name] !== undefined)
    const passes = () => shape.has(after, guessed) && (matches(filter, after!, guessed) ?? isMember)
    if (!after || !isWhole || (isUnderstood && !passes())) {
      if (isMember) differences.set(key, undefined)
    } else if (!isMember || saved.columns.some(({ name }) => before![name] !== after[name])) {
      const text = Object.fromEntries(saved.columns.map(({ name }) => [name, after[name] ?? null]))
      differences.set(key, { table, text })
    }
  }
  return differences
}

// Puts guessed rows where they belong in a query's result, as far as the client can tell.

import type { QueryKey, RowKey, Table, TextRow } from "../delta.js"
import type { Results, Rows } from "../results.js"
import { isSame, type Result, type SharedRow, type State } from "../state.js"
import { type Definition, definitionOf } from "./definition.js"
import type { Draft } from "./draft.js"

/** How a result differs from the engine's. A row that is `undefined` has left it. */
export type Differences = Map<RowKey, { table: Table; text: TextRow } | undefined>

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
    const definition = definitionOf(key, result)
    const sources = this.#sourcesOf(result, definition, draft)
    if (sources.size === 0) return confirmed
    if (this.#lists.get(confirmed)?.sources !== sources) {
      this.#lists.set(confirmed, { sources, rows: this.#placed(result, definition, isRaw, confirmed, sources) })
    }
    return this.#lists.get(confirmed)!.rows
  }

  #sourcesOf(result: Result, definition: Definition, draft: Draft): Sources {
    const former = this.#sources.get(result)
    if (former?.draft === draft) return former.sources
    const fresh = new Map<RowKey, SharedRow | undefined>()
    for (const [key, row] of definition.grouping ? [] : differencesOf(result, definition, draft)) {
      const known = former?.sources.get(key)
      fresh.set(key, row && (known && isSame(known.text, row.text) ? known : { ...row, holders: [] }))
    }
    const isKnown = ([key, row]: [RowKey, unknown]) => former!.sources.has(key) && former!.sources.get(key) === row
    const sources = former?.sources.size === fresh.size && [...fresh].every(isKnown) ? former.sources : fresh
    this.#sources.set(result, { draft, sources })
    return sources
  }

  #placed({ members, saved }: Result, { order, limit }: Definition, isRaw: boolean, confirmed: Rows, guessed: Sources) {
    const [rows, keys, sources] = [confirmed.rows.slice(), confirmed.keys.slice(), confirmed.sources.slice()]
    const columns = new Map(saved.columns.map((column) => [column.name, column]))
    const read = (source: SharedRow) => this.results.read(source, saved.columns, isRaw)
    // The client does not know what follows the last row of a full window.
    const last = rows.length === limit ? sources.at(-1)!.text : undefined
    const placeFor = (text: TextRow) => {
      // A named shape can have an order of its own, which the client is not told.
      if (!order) return members.values().next().value ? undefined : rows.length
      let [low, high] = [0, rows.length]
      while (low < high) {
        const middle = (low + high) >> 1
        const sign = order(sources[middle]!.text, text, columns)
        if (sign === undefined) return
        if (sign < 0) low = middle + 1
        else high = middle
      }
      return low
    }
    for (const [key, source] of guessed) {
      const held = members.has(key) ? this.state.rows.get(key) : undefined
      const former = held && sources.indexOf(held)
      if (held) for (const list of [rows, keys, sources]) list.splice(former!, 1)
      if (!source) continue
      const hasMoved = !held || (order && order(held.text, source.text, columns) !== 0)
      if (hasMoved && last && (order?.(source.text, last, columns) ?? 0) > 0) continue
      const at = hasMoved ? (placeFor(source.text) ?? former) : former
      if (at === undefined) continue
      rows.splice(at, 0, read(source))
      keys.splice(at, 0, key)
      sources.splice(at, 0, source)
    }
    for (const list of [rows, keys, sources]) list.splice(limit ?? Infinity)
    return { rows, keys, sources }
  }
}

function differencesOf({ members, saved }: Result, { scope, filter }: Definition, draft: Draft): Differences {
  const differences: Differences = new Map()
  for (const [key, { table, columns, before, after, scopes }] of draft.rows) {
    const isMember = members.has(key)
    if (!isMember && !scopes.has(scope)) continue
    // If the filter seems to reject a row that the engine has sent, the client has misread it.
    const isUnderstood = !isMember || filter(before!, columns) !== false
    const isWhole = !before || saved.columns.every(({ name }) => after?.[name] !== undefined)
    if (!after || !isWhole || (isUnderstood && !(filter(after, columns) ?? isMember))) {
      if (isMember) differences.set(key, undefined)
    } else if (!isMember || saved.columns.some(({ name }) => before![name] !== after[name])) {
      const text = Object.fromEntries(saved.columns.map(({ name }) => [name, after[name] ?? null]))
      differences.set(key, { table, text })
    }
  }
  return differences
}

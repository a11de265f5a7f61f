// Turns the published state into what an app reads. Rows are parsed and sorted only when they are asked for.

import type { Parsers, Row } from "./api.js"
import type { Column, RowKey, TextRow } from "./delta.js"
import { columnsOf, type Patch, type Result, type SharedRow, type State } from "./state.js"
import { type Reader, reader } from "./values.js"

/** Some columns, parsed or raw. Queries with equal ones share it, and so share their rows' objects. */
interface Projection {
  columns: readonly Column[]
  read: Reader
  rows: WeakMap<SharedRow, { text: TextRow; row: Row }>
}

export interface Rows {
  readonly rows: readonly Row[]
  readonly keys: readonly RowKey[]
  readonly sources: readonly SharedRow[]
  readonly revision?: number
}

/** `indexOf` is much faster than a lookup for each row of a result, but is needed once for each row that has changed. */
const MAX_SEARCHES = 64
/** Each splice moves half of a list, on average. With more, it is cheaper to copy the list twice. */
const MAX_SPLICES = 8

export class Results {
  readonly #state: State
  readonly #parsers: Parsers
  readonly #projections = new Map<string, Projection>()
  /** Parsed, and raw. They spare the work of finding a projection by its columns' text. */
  readonly #known = [0, 1].map(() => new WeakMap<readonly Column[], Projection>())

  constructor(state: State, parsers: Parsers) {
    this.#state = state
    this.#parsers = parsers
  }

  get(key: RowKey, isRaw: boolean): Row | undefined {
    const shared = this.#state.rows.get(key)
    return shared && this.read(shared, columnsOf(shared), isRaw)
  }

  read(source: SharedRow, columns: readonly Column[], isRaw: boolean): Row {
    return project(source, this.#projection(columns, isRaw))
  }

  /** `former` is what it last returned for the query. That spares it most of the work, and its `sources` are used up. */
  rowsOf({ members, saved, revision, patch }: Result, isRaw: boolean, former?: Rows): Rows {
    const projection = this.#projection(saved.columns, isRaw)
    const isOrdered = Boolean(members.values().next().value)
    const read = (source: SharedRow) => project(source, projection)
    if (patch && patch.revision === former?.revision) {
      return { ...patched(former, patch, read, isOrdered && members), revision }
    }
    const keys = isOrdered ? [...members].sort(bySortKey).map(([key]) => key) : [...members.keys()]
    const sources = keys.map((key) => this.#state.rows.get(key)!)
    return { revision, keys, sources, rows: sources.map(read) }
  }

  #projection(columns: readonly Column[], isRaw: boolean): Projection {
    const known = this.#known[Number(isRaw)]!
    let projection = known.get(columns)
    if (projection) return projection
    const name = JSON.stringify([isRaw, columns.map(({ name, type, isArray }) => [name, type, isArray])])
    projection = this.#projections.get(name)
    projection ??= { columns, read: reader(columns, isRaw ? undefined : this.#parsers), rows: new WeakMap() }
    this.#projections.set(name, projection)
    known.set(columns, projection)
    return projection
  }
}

/** The engine's sort keys are ASCII, and no two are equal. */
const bySortKey = (a: [unknown, string], b: [unknown, string]) => (a[1] < b[1] ? -1 : 1)

/** Copies only the arrays that change, and those in whole runs, which the runtime does at the speed of memory. */
function patched(former: Rows, patch: Patch, read: (source: SharedRow) => Row, order: Result["members"] | false): Rows {
  const places = placesOf(former.sources, patch.rows)
  if (patch.moves.size === 0) {
    const rows = former.rows.slice()
    for (const at of places) rows[at] = read(former.sources[at]!)
    return { ...former, rows }
  }
  const hasMoved = (at: number) => patch.moves.has(former.keys[at]!)
  /** Finds the former place before which a row belongs. Only the rows that have stayed are known to be in order. */
  const placeFor = (sortKey: string) => {
    let low = order ? 0 : former.keys.length
    let high = former.keys.length
    while (order && low < high) {
      const middle = (low + high) >> 1
      let at = middle
      while (at < high && hasMoved(at)) at++
      if (at < high && order.get(former.keys[at]!)! < sortKey) low = at + 1
      else high = middle
    }
    return low
  }
  const entering = [...patch.rows].flatMap(([source, key]): [SharedRow, string][] => {
    const sortKey = patch.moves.get(key)
    return sortKey == null ? [] : [[source, sortKey]]
  })
  if (order) entering.sort(bySortKey)
  // Each replaces `count` former rows. The sort is stable, so what enters at a place comes first.
  const splices = [
    ...entering.map(([source, sortKey]) => ({ at: placeFor(sortKey), count: 0, source })),
    ...places.map((at) => ({ at, count: 1, source: hasMoved(at) ? undefined : former.sources[at] })),
  ].sort((a, b) => a.at - b.at)
  function spliced<Item>(list: readonly Item[], itemOf: (source: SharedRow) => Item): Item[] {
    if (splices.length <= MAX_SPLICES) {
      // The app never sees the sources. Any other list is copied once, with room for what enters.
      const own = list === former.sources ? (list as Item[]) : list.concat(entering as Item[])
      own.length = list.length
      for (const { at, count, source } of [...splices].reverse())
        own.splice(at, count, ...(source ? [itemOf(source)] : []))
      return own
    }
    const runs: Item[][] = []
    let from = 0
    for (const { at, count, source } of splices) {
      runs.push(list.slice(from, at), source ? [itemOf(source)] : [])
      from = at + count
    }
    return ([] as Item[]).concat(...runs, list.slice(from))
  }
  return {
    keys: spliced(former.keys, (source) => patch.rows.get(source)!),
    sources: spliced(former.sources, (source) => source),
    rows: spliced(former.rows, read),
  }
}

function placesOf(sources: readonly SharedRow[], changed: Patch["rows"]): number[] {
  if (changed.size > MAX_SEARCHES) return [...sources.keys()].filter((at) => changed.has(sources[at]!))
  return Array.from(changed.keys(), (source) => sources.indexOf(source)).filter((at) => at >= 0)
}

function project(shared: SharedRow, { columns, read, rows }: Projection): Row {
  const { text } = shared
  const known = rows.get(shared)
  if (known?.text === text) return known.row
  const row = known && columns.every(({ name }) => known.text[name] === text[name]) ? known.row : read(text)
  rows.set(shared, { text, row })
  return row
}

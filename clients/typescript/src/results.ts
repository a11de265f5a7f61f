// Turns the published state into what an app reads. Rows are parsed and sorted only when they are asked for.

import type { Parsers, Row } from "./api.js"
import type { Column, RowKey, TextRow } from "./delta.js"
import { columnsOf, type Result, type SharedRow, type State } from "./state.js"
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
    return shared && project(shared, this.#projection(columnsOf(shared), isRaw))
  }

  /** `former` is what it last returned for the query, which spares it most of the work after a small change. */
  rowsOf({ members, saved, revision, patch }: Result, isRaw: boolean, former?: Rows): Rows {
    const projection = this.#projection(saved.columns, isRaw)
    const isOrdered = Boolean(members.values().next().value)
    if (isOrdered || !patch || patch.revision !== former?.revision) {
      const keys = [...members.keys()]
      // The engine's sort keys are ASCII, and no two are equal.
      if (isOrdered) keys.sort((a, b) => (members.get(a)! < members.get(b)! ? -1 : 1))
      const sources = keys.map((key) => this.#state.rows.get(key)!)
      return { revision, keys, sources, rows: sources.map((source) => project(source, projection)) }
    }
    const [keys, sources, rows] = [former.keys.slice(), former.sources.slice(), former.rows.slice()]
    for (const [key, source] of patch.rows) {
      const index = sources.indexOf(source!)
      if (members.has(key)) {
        const at = index < 0 ? keys.length : index
        ;[keys[at], sources[at], rows[at]] = [key, source!, project(source!, projection)]
      } else if (index >= 0) {
        for (const list of [keys, sources, rows]) list.splice(index, 1)
      }
    }
    return { revision, keys, sources, rows }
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

function project(shared: SharedRow, { columns, read, rows }: Projection): Row {
  const [{ text }, known] = [shared, rows.get(shared)]
  if (known?.text === text) return known.row
  const row = known && columns.every(({ name }) => known.text[name] === text[name]) ? known.row : read(text)
  rows.set(shared, { text, row })
  return row
}

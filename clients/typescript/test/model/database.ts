// Two small tables with their whole history, and each query's result worked out afresh at any position.

import type { Narrowing, TextRow } from "../../src/index.js"
import type { Message, Schema } from "../../src/protocol.js"

export type TableName = "a" | "b" | "writers"
export type ModelRow = { id: string; owner: string; n: string; note: string | null } & Partial<WriterRow>
type WriterRow = Record<"writer" | "number" | "refusals" | "written_at", string>

interface Definition {
  table: TableName
  columns: (keyof ModelRow)[]
  admits(row: ModelRow, user: string): boolean
  /** It is a window of the rows with the least `n`. */
  limit?: number
}

const ALL: Definition["columns"] = ["id", "owner", "n", "note"]
const SHAPES: Record<string, Definition> = {
  mine: { table: "a", columns: ALL, admits: ({ owner }, user) => owner === user },
  numbers: { table: "a", columns: ["id", "n"], admits: ({ id }) => Number(id) < 5 },
  notes: { table: "a", columns: ["id", "note"], admits: ({ n }) => Number(n) % 2 === 0 },
  least: { table: "a", columns: ALL, admits: () => true, limit: 3 },
  others: { table: "b", columns: ALL, admits: ({ owner }, user) => owner !== user },
}
export const NAMES = Object.keys(SHAPES)
SHAPES.writers = { ...SHAPES.mine!, table: "writers", columns: ["id", "writer", "number", "refusals", "written_at"] }

/** A shape's name may be followed by `:least:limit`. It is then narrowed to a window of the rows with `n >= least`. */
function definitionOf(name: string): Definition {
  const [plain, least, limit] = name.split(":")
  const shape = SHAPES[plain!]!
  const admits = (row: ModelRow, user: string) => shape.admits(row, user) && Number(row.n) >= Number(least)
  return limit ? { ...shape, admits, limit: Number(limit) } : shape
}

/** The arguments of `client.query` for such a name. */
export function queryOf(name: string): [string, Narrowing] {
  const [plain, least, limit] = name.split(":")
  return [plain!, limit ? { where: "n >= $1", values: [least!], orderBy: "n", limit: Number(limit) } : {}]
}

/** The name in a query's key or URL. */
export function nameOf(key: string): string {
  const [path, search] = key.split("?")
  const [plain, given] = [path!.match(/\w+$/)![0], new URLSearchParams(search)]
  return given.has("limit") ? `${plain}:${given.get("params[1]")}:${given.get("limit")}` : plain
}

export const keyOf = (table: string, id: string): string => `"public"."${table}"/"${id}"`

/** A shape as one user has it. */
export interface Shape {
  name: string
  user: string
}

/** A table's generation changes with a `TRUNCATE` or a migration. */
export type Tables = Record<TableName, { generation: number; rows: Map<string, ModelRow> }>

export class Database {
  /** By position. */
  readonly #history: Tables[] = [
    {
      a: { generation: 0, rows: new Map() },
      b: { generation: 0, rows: new Map() },
      writers: { generation: 0, rows: new Map() },
    },
  ]

  /** By position, how many restores came before its commit. */
  readonly #timelines = [0]
  #restores = 0
  /** It keeps the states that have been undone. */
  readonly #byWitness = new Map<number | undefined, Tables>()

  get head(): number {
    return this.#history.length - 1
  }

  commit(change: (tables: Tables) => void) {
    const tables = structuredClone(this.#history.at(-1)!)
    change(tables)
    this.#history.push(tables)
    this.#timelines.push(this.#restores)
    this.#byWitness.set(this.witness(this.head), tables)
  }

  /** Undoes the commits after a position, so that others get their positions. */
  restore(position: number) {
    this.#history.length = this.#timelines.length = position + 1
    this.#restores++
  }

  witness(position: number): number | undefined {
    return position > this.head ? undefined : Number.MAX_SAFE_INTEGER - position - 1e9 * this.#timelines[position]!
  }

  /** Whether that has been the position's witness, before or after any restore. */
  hasWitnessed(position: number, witness: number | undefined): boolean {
    return this.#byWitness.has(witness) && (Number.MAX_SAFE_INTEGER - witness!) % 1e9 === position
  }

  generation({ name }: Shape, position = this.head): number {
    return this.#history[position]![definitionOf(name).table].generation
  }

  schema({ name }: Shape): Schema {
    return Object.fromEntries(
      definitionOf(name).columns.map((it) => [it, { type: "text", pk_index: it === "id" ? 0 : undefined }]),
    )
  }

  isOrdered(name: string): boolean {
    return definitionOf(name).limit !== undefined
  }

  result({ name, user }: Shape, position = this.head, witness?: number): TextRow[] {
    const { table, columns, admits, limit } = definitionOf(name)
    const tables = this.#byWitness.get(witness) ?? this.#history[position]!
    const rows = [...tables[table].rows.values()].filter((row) => admits(row, user))
    rows.sort((a, b) => (limit ? Number(a.n) - Number(b.n) : 0) || Number(a.id) - Number(b.id))
    return rows.slice(0, limit).map((row) => Object.fromEntries(columns.map((column) => [column, row[column] ?? null])))
  }

  firstSync(shape: Shape, position: number): Message[] {
    return this.#differences(shape, [], this.result(shape, position))
  }

  /** The messages of one commit. An update has only the columns that changed. */
  changes(shape: Shape, position: number): Message[] {
    return this.#differences(shape, this.result(shape, position - 1), this.result(shape, position))
  }

  #differences({ name }: Shape, before: TextRow[], after: TextRow[]): Message[] {
    const { table, limit } = definitionOf(name)
    const ids = [...new Set([...before, ...after].map(({ id }) => id!))].sort()
    return ids.flatMap((id): Message[] => {
      const [old, row] = [before, after].map((rows) => rows.find((it) => it.id === id))
      const changed = Object.entries(row ?? {}).filter(([column, text]) => old?.[column] !== text)
      if (row && changed.length === 0) return []
      const value = { id, ...Object.fromEntries(changed) }
      const operation = !row ? "delete" : old ? "update" : "insert"
      const sort_key = limit && "n" in value ? `order.${row!.n!.padStart(9, "0")}${id}` : undefined
      return [{ key: keyOf(table, id), value, headers: { operation, relation: ["public", table], sort_key } }]
    })
  }
}

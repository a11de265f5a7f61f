// The rows as the pending writes would leave them. It is made afresh from each published state, which it never changes.

import type { Parsers, Row, Value } from "../api.js"
import type { Column, RowKey, Table, TextRow } from "../delta.js"
import type { Result, State } from "../state.js"
import { print, reader } from "../values.js"
import { definitionOf, scopeOf } from "./definition.js"
import { printJson } from "./json.js"
import type { Columns } from "./sql.js"

export interface GuessedRow {
  readonly table: Table
  readonly columns: Columns
  readonly before?: TextRow
  after?: TextRow
  /** The scopes that are known to have the row, since a query of theirs holds it or a guess has inserted it there. */
  readonly scopes: Set<string>
}

/** How a result differs from the engine's. A row that is `undefined` has left it. */
export type Differences = Map<RowKey, { table: Table; text: TextRow } | undefined>

export class Draft {
  readonly rows = new Map<RowKey, GuessedRow>()
  readonly #tables = new Map<string, { table: Table; columns: Columns }>()
  readonly #scopes = new Map<Result, string>()
  /** They name the rows that are inserted without a primary key. */
  #write = ""
  #inserts = 0
  /** The rows that the present guess has touched, as they were before it. */
  readonly #former = new Map<RowKey, GuessedRow | undefined>()

  constructor(
    private readonly state: State,
    /** With none, `get` gives Postgres's text. */
    private readonly parsers: Parsers | undefined,
  ) {
    for (const [key, result] of state.results) this.#scopes.set(result, definitionOf(key, state).scope)
  }

  /** The calls that follow are the guess of the write with this id. */
  begin(write: string) {
    ;[this.#write, this.#inserts] = [write, 0]
    this.#former.clear()
  }

  /** Takes back all that has been done since `begin`. */
  undo() {
    for (const [key, row] of this.#former) {
      if (row) this.rows.set(key, row)
      else this.rows.delete(key)
    }
  }

  get(name: string, row: Row): Row | undefined {
    const key = this.#keyOf(name, row, true)
    const text = key && (this.rows.has(key) ? this.rows.get(key)!.after : this.state.rows.get(key)?.text)
    if (!text) return
    const held = [...this.#tableOf(name).columns.values()].filter((column) => Object.hasOwn(text, column.name))
    return reader(held, this.parsers)(text)
  }

  insert(name: string, row: Row, params: Readonly<Record<string, Value>> = {}) {
    const guessed = this.#guessed(name, this.#keyOf(name, row, false) ?? `${this.#write}/${++this.#inserts}`)
    const former = guessed.after ?? Object.fromEntries(Array.from(guessed.columns.keys(), (column) => [column, null]))
    guessed.after = { ...former, ...this.#textOf(row, guessed.columns) }
    const printed = Object.entries(params).map(([name, value]): [string, string] => [name, print(value)])
    guessed.scopes.add(scopeOf(name, printed))
  }

  update(name: string, row: Row) {
    const guessed = this.#held(name, row)
    if (guessed?.after) guessed.after = { ...guessed.after, ...this.#textOf(row, guessed.columns) }
  }

  delete(name: string, row: Row) {
    const guessed = this.#held(name, row)
    if (guessed) guessed.after = undefined
  }

  /** A value that cannot be parsed fails the guess here, or it would fail whoever reads the rows, even after a reload. */
  #textOf(row: Row, columns: Columns): TextRow {
    const given = Object.entries(row).filter(([, value]) => value !== undefined)
    // Without parsers, JSON is text already.
    const textOf = (name: string, value: unknown) =>
      !this.parsers && typeof value === "string" ? value : printed(value, columns.get(name))
    const text = Object.fromEntries(given.map(([name, value]) => [name, textOf(name, value)]))
    reader(
      given.flatMap(([name]) => columns.get(name) ?? []),
      this.parsers ?? {},
    )(text)
    return text
  }

  #held(name: string, row: Row): GuessedRow | undefined {
    const key = this.#keyOf(name, row, true)
    return key && (this.rows.has(key) || this.state.rows.has(key)) ? this.#guessed(name, key) : undefined
  }

  #guessed(name: string, key: RowKey): GuessedRow {
    const former = this.rows.get(key)
    if (!this.#former.has(key)) this.#former.set(key, former && { ...former, scopes: new Set(former.scopes) })
    if (!former) {
      const { text, holders = [] } = this.state.rows.get(key) ?? {}
      const scopes = new Set(holders.map((holder) => this.#scopes.get(holder)!))
      this.rows.set(key, { ...this.#tableOf(name), before: text, after: text, scopes })
    }
    return this.rows.get(key)!
  }

  /** It is the key that the engine gives the row, so a list keeps the row's element when the write is confirmed. */
  #keyOf(name: string, row: Row, isNeeded: boolean): RowKey | undefined {
    const { table, columns } = this.#tableOf(name)
    const missing = table.primaryKey.find((column) => row[column] == null)
    if (missing !== undefined && isNeeded)
      throw new TypeError(`a guess must give the \`${missing}\` of its ${name} row`)
    if (missing !== undefined || table.primaryKey.length === 0) return
    const relation = [table.schema, table.name].map((part) => `"${part.replace(/[./]/g, "$&$&")}"`).join(".")
    const parts = table.primaryKey.map((column) => printed(row[column], columns.get(column))!.replaceAll("/", "//"))
    return `${relation}/"${parts.join('"/"')}"`
  }

  /** Only rows say which table they are from, so a shape that has none is taken to be named after its table. */
  #tableOf(name: string) {
    if (this.#tables.has(name)) return this.#tables.get(name)!
    const results = Array.from(this.state.results, ([key, result]) => ({
      ...definitionOf(key, this.state),
      columns: result.saved.columns,
      table: this.state.rows.get(result.members.keys().next().value!)?.table,
    })).filter(({ grouping }) => !grouping)
    const own = results.filter((it) => it.name === name)
    const isNamed = (it?: Table) => it && [it.name, `${it.schema}.${it.name}`].includes(name)
    const found = (own.find((it) => it.table) ?? results.find((it) => isNamed(it.table)))?.table
    const table = found ?? { schema: "public", name, primaryKey: own[0]?.primaryKey ?? [] }
    const others = results.filter((it) => it.table?.name === table.name && it.table.schema === table.schema)
    const columns = new Map([...own, ...others].flatMap((it) => it.columns.map((column) => [column.name, column])))
    this.#tables.set(name, { table, columns })
    return { table, columns }
  }
}

/** Writes a value as Postgres would, so that each query can parse it in its own way. */
function printed(value: unknown, column: Column | undefined): string | null {
  const type = column?.type ?? ""
  if (value === null) return null
  if (type === "json" || type === "jsonb") {
    return column!.isArray ? print((value as unknown[]).map(printJson)) : printJson(value)
  }
  if (value instanceof Date) {
    const text = value.toISOString().replace("T", " ")
    return type === "date" ? text.slice(0, 10) : text.replace(/(\.000|0*)Z/, type === "timestamp" ? "" : "+00")
  }
  if (typeof value === "boolean") return value ? "t" : "f"
  return typeof value === "object" && !Array.isArray(value) ? printJson(value) : print(value as Value)
}

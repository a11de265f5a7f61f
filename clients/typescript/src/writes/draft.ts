// The rows as the pending writes would leave them. It is made afresh from each published state, which it never changes.

import type { Parsers, Row, Value } from "../api.js"
import type { QueryKey, RowKey, Table, TextRow } from "../delta.js"
import type { Result, State } from "../state.js"
import { print, reader } from "../values.js"
import { type Definition, definitionOf, scopeOf } from "./definition.js"
import type { GuessedRow } from "./guessed.js"
import { type Kin, kinOf } from "./kin.js"
import { checkParsing, printed } from "./printing.js"
import type { Columns } from "./sql.js"
import { uncounted } from "./totals.js"

/** What an earlier draft hands on, so that a row outlasts the write that takes it out of a query while another is pending. */
export interface Legacy {
  /** As the guesses of the writes that have since been applied left them, or else as they were before those. */
  readonly rows: ReadonlyMap<RowKey, GuessedRow>
  readonly tables: ReadonlyMap<string, { table: Table }>
  readonly kin?: Kin
  readonly sortKeys: SortKeys
}

/** By aggregate, the sort key of each group that it has had. Nothing else says where a group of an enum belongs. */
type SortKeys = ReadonlyMap<QueryKey, ReadonlyMap<RowKey, string>>

export class Draft {
  readonly rows = new Map<RowKey, GuessedRow>()
  /** The rows that guesses have looked for, found or not, each with its shape and the values of its primary key. */
  readonly used = new Map<RowKey, { name: string; values: readonly string[] }>()
  readonly sortKeys = new Map<QueryKey, ReadonlyMap<RowKey, string>>()
  /** It is set by `finish`. */
  kin?: Kin
  readonly #tables = new Map<string, { table: Table; columns: Columns }>()
  readonly #definitions = new Map<Result, Definition>()
  /** They name the rows that are inserted without a primary key. */
  #write = ""
  #inserts = 0
  /** The rows that the present guess has touched, as they were before it. */
  readonly #former = new Map<RowKey, GuessedRow | undefined>()
  /** By write, the rows that its guess has touched, as it left them. */
  readonly #outcomes = new Map<string, [RowKey, GuessedRow][]>()
  /** The rows of the legacy, each with the scopes that only the applied writes can have taken it out of. */
  readonly #departed = new Map<RowKey, GuessedRow>()

  constructor(
    private readonly state: State,
    /** With none, `get` gives Postgres's text. */
    private readonly parsers: Parsers | undefined,
    private readonly legacy?: Legacy,
  ) {
    for (const [key, result] of state.results) this.#definitions.set(result, definitionOf(key, state))
    for (const [key, { members, saved }] of state.results) {
      if (saved.columns.some(({ aggregate }) => aggregate === "group"))
        this.sortKeys.set(key, new Map([...(legacy?.sortKeys.get(key) ?? []), ...members]))
    }
    for (const [key, row] of legacy?.rows ?? []) {
      const scopes = new Set([...row.scopes].filter((scope) => row.after && this.#mayHaveLeft(scope, key, row)))
      if (scopes.size > 0) this.#departed.set(key, { ...row, scopes })
    }
    for (const [query, result] of this.#departed.size > 0 ? state.results : []) {
      const definition = this.#definitions.get(result)!
      if (definition.grouping)
        for (const key of uncounted(query, definition, this.#departed, state)) this.#departed.delete(key)
    }
  }

  /** Runs the guess of the write with this id. If it throws, it has changed nothing. */
  apply(write: string, guess: () => void) {
    ;[this.#write, this.#inserts] = [write, 0]
    this.#former.clear()
    try {
      guess()
    } catch (error) {
      for (const [key, row] of this.#former) {
        if (row) this.rows.set(key, row)
        else this.rows.delete(key)
      }
      throw error
    }
    this.#outcomes.set(
      write,
      Array.from(this.#former.keys(), (key) => [key, copyOf(this.rows.get(key)!)]),
    )
  }

  /** Comes after the last guess, before the state changes. */
  finish() {
    const touched = [...this.rows.values()].flatMap(({ before }) => (before ? [before] : []))
    this.kin = kinOf(this.state, touched, this.legacy?.kin)
  }

  /** For the next draft, once these of its writes have been applied. */
  legacyAfter(writes: readonly string[]): Legacy {
    const departed = [...this.#departed].filter(([key]) => this.rows.has(key))
    // An applied write can push a row out of a window before a pin holds that row.
    const pushed = [...(writes.length > 0 ? this.rows : [])].map(
      ([key, row]) => [key, { ...row, after: row.before }] as const,
    )
    const applied = writes.flatMap((write) => this.#outcomes.get(write) ?? [])
    const rows = new Map([...pushed, ...departed, ...applied])
    const touched = new Map([...departed, ...applied])
    // The engine may never have sent what an applied write did to a related row.
    const kin = new Map(
      Array.from(this.kin ?? [], ([query, it]) => [query, new Map([...it].filter(([key]) => !touched.has(key)))]),
    )
    return { rows, tables: new Map([...(this.legacy?.tables ?? []), ...this.#tables]), kin, sortKeys: this.sortKeys }
  }

  /** The scopes that are known to have a row, or to have had it before a write. */
  scopesOf(key: RowKey): ReadonlySet<string> {
    const scopes = this.state.rows.get(key)?.holders.map((holder) => this.#definitions.get(holder)!.scope) ?? []
    return this.rows.get(key)?.scopes ?? new Set([...scopes, ...(this.#departed.get(key)?.scopes ?? [])])
  }

  get(name: string, row: Row): Row | undefined {
    const key = this.#keyOf(name, row, true)
    const text = key && (this.rows.has(key) ? this.rows.get(key)!.after : this.#baseOf(key))
    if (!text) return
    const held = [...this.#tableOf(name).columns.values()].filter((column) => Object.hasOwn(text, column.name))
    return reader(held, this.parsers)(text)
  }

  insert(name: string, row: Row, params: Readonly<Record<string, Value>> = {}) {
    const guessed = this.#guessed(name, this.#keyOf(name, row, false) ?? `${this.#write}/${++this.#inserts}`)
    const former = guessed.after ?? Object.fromEntries(Array.from(guessed.columns.keys(), (column) => [column, null]))
    guessed.after = this.#revised(former, row, guessed.columns)
    const printed = Object.entries(params).map(([name, value]): [string, string] => [name, print(value)])
    guessed.scopes.add(scopeOf(name, printed))
  }

  update(name: string, row: Row) {
    const guessed = this.#held(name, row)
    if (guessed?.after) guessed.after = this.#revised(guessed.after, row, guessed.columns)
  }

  delete(name: string, row: Row) {
    const guessed = this.#held(name, row)
    if (guessed) guessed.after = undefined
  }

  /** A value that cannot be parsed fails the guess here, or it would fail whoever reads the rows, even after a reload. */
  #revised(former: TextRow, row: Row, columns: Columns): TextRow {
    const { parsers } = this
    const textOf = (name: string, value: unknown) => {
      // Without parsers, JSON is text already.
      const isText = !parsers && typeof value === "string"
      const column = columns.get(name)
      const text = isText ? value : printed(value, column, parsers)
      // A parser may lose digits, so a value that is given back as it was read keeps its text.
      const isSame =
        column &&
        !isText &&
        former[name] != null &&
        printed(reader([column], parsers ?? {})(former)[name], column, parsers) === text
      if (isSame) return former[name]!
      if (column) checkParsing(value, text, column, parsers ?? {})
      return text
    }
    const given = Object.entries(row).filter(([, value]) => value !== undefined)
    return { ...former, ...Object.fromEntries(given.map(([name, value]) => [name, textOf(name, value)])) }
  }

  #baseOf(key: RowKey): TextRow | undefined {
    const [held, departed] = [this.state.rows.get(key)?.text, this.#departed.get(key)?.after]
    return departed ? { ...departed, ...held } : held
  }

  /** If some query would have to hold the row and does not, it has been deleted or hidden, and no guess may bring it back. */
  #mayHaveLeft(scope: string, key: RowKey, guessed: GuessedRow): boolean {
    const { after, columns } = guessed
    return [...this.#definitions].every(([{ members }, it]) => {
      if (it.scope !== scope || it.grouping) return true
      // A pin does not say which of the app's conditions the row meets, and the legacy does.
      if (members.has(key)) return it.isPin
      if (it.parents || !it.filter(after!, columns) || it.shape.rejects(after!, guessed)) return true
      // Without a pin, nothing would tell of the deletion of a row that has left a window.
      if (!it.source) return false
      const precedes = (member: RowKey) => it.order?.(after!, this.state.rows.get(member)!.text, columns) === -1
      return members.size === it.limit && ![...members.keys()].some(precedes)
    })
  }

  #held(name: string, row: Row): GuessedRow | undefined {
    const key = this.#keyOf(name, row, true)
    return key && (this.rows.has(key) || this.#baseOf(key)) ? this.#guessed(name, key) : undefined
  }

  #guessed(name: string, key: RowKey): GuessedRow {
    const former = this.rows.get(key)
    if (!this.#former.has(key)) this.#former.set(key, former && copyOf(former))
    if (!former) {
      const [held, departed, text] = [this.state.rows.get(key), this.#departed.get(key), this.#baseOf(key)]
      const definitions = held?.holders.map((holder) => this.#definitions.get(holder)!) ?? []
      const scopes = new Set(this.scopesOf(key))
      const conditions = new Set(definitions.flatMap(({ filter }) => filter.conditions.map((it) => it.text)))
      const sent = departed?.sent ?? (held && { text: held.text, scopes: new Set(scopes), conditions })
      this.rows.set(key, { ...this.#tableOf(name), before: text, after: text, scopes, sent })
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
    const values = table.primaryKey.map((column) => printed(row[column], columns.get(column), this.parsers)!)
    const key = `${relation}/"${values.map((value) => value.replaceAll("/", "//")).join('"/"')}"`
    if (isNeeded) this.used.set(key, { name, values })
    return key
  }

  columnsOf(name: string): Columns {
    return this.#tableOf(name).columns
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
    const table = found ??
      this.legacy?.tables.get(name)?.table ?? { schema: "public", name, primaryKey: own[0]?.primaryKey ?? [] }
    const others = results.filter((it) => it.table?.name === table.name && it.table.schema === table.schema)
    const columns = new Map([...own, ...others].flatMap((it) => it.columns.map((column) => [column.name, column])))
    this.#tables.set(name, { table, columns })
    return { table, columns }
  }
}

const copyOf = (row: GuessedRow): GuessedRow => ({ ...row, scopes: new Set(row.scopes) })

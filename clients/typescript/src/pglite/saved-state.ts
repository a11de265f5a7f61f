// The store's own tables: one row for the sequence number and the resume token, and one for each item of the state.

import type { Delta, QueryKey, RowChange, RowKey, SavedQuery } from "../delta.js"
import { columnBatches } from "./batches.js"
import type { Layouts } from "./mirror.js"
import { createOwnValues } from "./own-values.js"
import type { Head } from "./succession.js"
import type { Statements } from "./transactions.js"

const FORMAT = 1

type Path = ["row", RowKey] | ["query", QueryKey] | ["member", QueryKey, RowKey]

/** A path can be too long for an index. */
const ID = "sha256(convert_to(given.path, 'UTF8'))"

export class SavedState {
  readonly #state: string
  readonly #items: string
  /** Earlier builds neither have this table nor look at it. */
  readonly #writer: string

  constructor(
    private readonly transaction: Statements,
    private readonly schema: string,
  ) {
    this.#state = `${schema}.state`
    this.#items = `${schema}.items`
    this.#writer = `${schema}.writer`
  }

  async create(): Promise<void> {
    await this.transaction.exec(`
      CREATE SCHEMA IF NOT EXISTS ${this.schema};
      CREATE TABLE IF NOT EXISTS ${this.#items} (id bytea PRIMARY KEY, path text NOT NULL, value text NOT NULL);
      ${createOwnValues(this.schema)};
      CREATE TABLE IF NOT EXISTS ${this.#writer} AS SELECT 0::float8 AS seq, 0::float8 AS began;
      CREATE TABLE IF NOT EXISTS ${this.#state} AS
        SELECT ${FORMAT} AS format, 0::float8 AS seq, '{}' AS resume, '{}' AS layouts, 0::float8 AS unvacuumed`)
    const format = await this.#get<number>("format")
    if (format !== FORMAT) {
      throw new Error(`the schema ${this.schema} has format ${format}, which needs a later @sharedview/client`)
    }
  }

  /** Returns false, and writes nothing, if another client has written. `began` is when this one loaded the store. */
  async add({ after, seq, resume, rows, queries, members }: Delta, began: number): Promise<boolean> {
    const [kept, gone]: [string[][], string[][]] = [[], []]
    const put = (path: Path, value: unknown) =>
      value === null ? gone.push([JSON.stringify(path)]) : kept.push([JSON.stringify(path), JSON.stringify(value)])
    for (const [key, { table, after }] of rows) put(["row", key], after ? { table, after } : null)
    for (const [key, query] of queries) put(["query", key], query)
    for (const [query, changes] of members) for (const [key, sortKey] of changes) put(["member", query, key], sortKey)

    const { affectedRows } = await this.transaction.query(
      `UPDATE ${this.#state} SET seq = $2, resume = $3, unvacuumed = unvacuumed + $4 WHERE seq = $1`,
      [after, seq, JSON.stringify(resume), 1 + kept.length + gone.length],
    )
    if (affectedRows !== 1) return false
    await this.transaction.query(`UPDATE ${this.#writer} SET seq = $1, began = $2`, [seq, began])
    const remove = `DELETE FROM ${this.#items} USING unnest($1::text[]) given(path) WHERE id = ${ID}`
    for (const batch of columnBatches(gone)) await this.transaction.query(remove, batch)
    const insert = `INSERT INTO ${this.#items} SELECT ${ID}, * FROM unnest($1::text[], $2::text[]) given(path, value)
      ON CONFLICT (id) DO UPDATE SET value = excluded.value`
    for (const batch of columnBatches(kept)) await this.transaction.query(insert, batch)
    return true
  }

  async head(): Promise<Head> {
    const { rows } = await this.transaction.query<{ seq: number; resume: string; began: number }>(
      `SELECT seq, resume, coalesce(began, 0) AS began FROM ${this.#state} LEFT JOIN ${this.#writer} USING (seq)`,
    )
    return { ...rows[0]!, resume: JSON.parse(rows[0]!.resume) }
  }

  async read(): Promise<Delta | undefined> {
    const seq = await this.#get<number>("seq")
    if (seq === 0) return undefined
    const rows = new Map<RowKey, RowChange>()
    const queries = new Map<QueryKey, SavedQuery>()
    const members = new Map<QueryKey, Map<RowKey, string>>()
    const items = await this.transaction.query<{ path: string; value: string }>(
      `SELECT path, value FROM ${this.#items}`,
    )
    for (const item of items.rows) {
      const [path, value] = [JSON.parse(item.path) as Path, JSON.parse(item.value)]
      if (path[0] === "row") rows.set(path[1], value)
      else if (path[0] === "query") queries.set(path[1], value)
      else members.set(path[1], (members.get(path[1]) ?? new Map()).set(path[2], value))
    }
    return { after: 0, seq, resume: JSON.parse(await this.#get("resume")), rows, queries, members }
  }

  async layouts(): Promise<Layouts> {
    return JSON.parse(await this.#get("layouts"))
  }

  async setLayouts(layouts: Layouts): Promise<void> {
    await this.transaction.query(`UPDATE ${this.#state} SET layouts = $1 WHERE layouts <> $1`, [
      JSON.stringify(layouts),
    ])
  }

  /** If it is, the count of changes starts again. */
  async isVacuumDue(leastChanges: number): Promise<boolean> {
    const { affectedRows } = await this.transaction.query(
      `UPDATE ${this.#state} SET unvacuumed = 0
       WHERE unvacuumed > (SELECT greatest($1::float8, reltuples) FROM pg_class WHERE oid = $2::text::regclass)`,
      [leastChanges, this.#items],
    )
    return affectedRows === 1
  }

  async #get<Value>(column: string): Promise<Value> {
    return (await this.transaction.query<{ it: Value }>(`SELECT ${column} AS it FROM ${this.#state}`)).rows[0]!.it
  }
}

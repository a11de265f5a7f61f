// What the tests of the PGlite store share. Run as a program, it writes deltas to a folder until it is killed.

import { PGlite, type PGliteInterface } from "@electric-sql/pglite"
import type { Delta, RowChange, Table, TextRow } from "../src/index.js"
import { pgliteStore } from "../src/pglite.js"

export type Database = Pick<PGliteInterface, "exec" | "transaction">

export const tableNamed = (name: string): Table => ({ schema: "public", name, primaryKey: ["id"] })

/** Makes the deltas of a client that has one query for each table. */
export class History {
  #seq = 0
  #rows = new Map<string, { table: Table; after: TextRow }>()

  /** The delta after which the tables have just these rows. */
  to(tables: Record<string, TextRow[]>, cursor = `${this.#seq}`): Delta {
    const before = this.#rows
    const all = Object.entries(tables).flatMap(([name, rows]) =>
      rows.map((after) => ({ table: tableNamed(name), after })),
    )
    this.#rows = new Map(all.map((row) => [`${row.table.name}/${row.after.id}`, row]))
    const [rows, members] = [new Map<string, RowChange>(), new Map<string, Map<string, string | null>>()]
    for (const [key, { table }] of [...before, ...this.#rows]) {
      const [old, now] = [before.get(key)?.after, this.#rows.get(key)?.after]
      if (JSON.stringify(old) === JSON.stringify(now)) continue
      rows.set(key, { table, before: old, after: now })
      members.set(table.name, (members.get(table.name) ?? new Map()).set(key, now ? "" : null))
    }
    const queries = new Map(Object.keys(tables).map((name) => [name, { handle: "h", columns: [] }]))
    return { after: this.#seq, seq: ++this.#seq, resume: { version: 1, cursor }, rows, queries, members }
  }
}

/** Calls `before` ahead of each statement of a transaction, and of its commit. It can wait, or throw. */
export function intercepted(database: Database, before: () => unknown): Database {
  const ready = async () => before()
  return {
    exec: (sql) => database.exec(sql),
    transaction: (work) =>
      database.transaction(async (transaction) => {
        const result = await work({
          ...transaction,
          exec: (sql) => ready().then(() => transaction.exec(sql)),
          query: (sql, values) => ready().then(() => transaction.query(sql, values)),
        })
        await before()
        return result
      }),
  }
}

export const PAIR = "CREATE TABLE IF NOT EXISTS a (id int PRIMARY KEY, n int); CREATE TABLE IF NOT EXISTS b (LIKE a)"

/** Both tables have 50 rows, which depend on the number. */
export function pairAt(number: number): Record<string, TextRow[]> {
  const rows = Array.from({ length: 50 }, (_, id) => ({ id: `${id + number}`, n: `${number}` }))
  return { a: rows, b: rows }
}

if (process.argv[1]?.endsWith("pglite-support.ts")) {
  const database = await PGlite.create(process.argv[2])
  await database.exec(PAIR)
  const [store, history] = [pgliteStore(database), new History()]
  const saved = (await store.load())?.seq ?? 0
  for (let seq = 1; ; seq++) {
    const delta = history.to(pairAt(seq))
    if (seq <= saved) continue
    await store.write(delta)
    await new Promise((resolve) => process.stdout.write(`${seq}\n`, resolve))
  }
}

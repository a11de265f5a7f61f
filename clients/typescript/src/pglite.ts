// A store that keeps the app's tables in PGlite equal to its queries. docs/adapters.md is the manual.
//
// The app's tables may lack columns, or give them other types, so the client cannot resume from them. The store keeps
// the client's state in tables of its own, and writes both in one transaction.

import type { PGliteInterface } from "@electric-sql/pglite"
import { compareRows } from "./comparison.js"
import type { Delta, RowChange, Table } from "./delta.js"
import { Mirror, quote } from "./pglite/mirror.js"
import { OwnValues } from "./pglite/own-values.js"
import { pgliteRecords } from "./pglite/records.js"
import { SavedState } from "./pglite/saved-state.js"
import { Succession } from "./pglite/succession.js"
import { type Statements, transactionsOf } from "./pglite/transactions.js"
import type { Store } from "./store.js"

export interface PGliteStoreOptions {
  /**
   * Gives the local table for one of Postgres's, as it is written in SQL, or `null` if there is none. By default it has
   * the same schema and name.
   */
  table?: (table: Table) => string | null
  /** The schema for the store's own tables, which it creates. It is `sharedview`. Two stores need two. */
  schema?: string
}

/** PGlite has no autovacuum, so the store vacuums after this many changes, or as many as it has rows if that is more. */
const CHANGES_PER_VACUUM = 10_000
/** In milliseconds. It is long, since the rows of a store that has failed to load are downloaded again. */
const LOAD_PATIENCE = 60_000

export function pgliteStore(
  database: Pick<PGliteInterface, "exec" | "transaction">,
  options: PGliteStoreOptions = {},
): Store {
  const schema = quote(options.schema ?? "sharedview")
  const localName = options.table ?? ((table) => `${quote(table.schema)}.${quote(table.name)}`)
  const transact = transactionsOf(database)
  let isVacuumDue = false
  let succession = new Succession()
  const shutOut = () => new Error(`another client has written to the store in the schema ${schema}`)

  /** Applies the changes to the app's tables, and fills any that the app has created anew or altered. */
  async function mirror(
    transaction: Statements,
    saved: SavedState,
    own: OwnValues,
    changes: Iterable<RowChange>,
  ): Promise<void> {
    const tables = new Mirror(transaction, localName, own)
    const everything = async () => (await saved.read())?.rows.values() ?? []
    await saved.setLayouts(await tables.apply(changes, await saved.layouts(), everything))
  }

  async function write(deltaFor: (saved: SavedState) => Promise<Delta>, isErasure?: boolean): Promise<void> {
    if (isVacuumDue) await database.exec("VACUUM (ANALYZE)")
    isVacuumDue = await transact(async (transaction) => {
      const saved = new SavedState(transaction, schema)
      const delta = await deltaFor(saved)
      const head = await saved.head()
      if (!(await saved.add(delta, succession.began))) {
        // That property has the client replace the whole state.
        const mayHaveWritten = succession.claims(head, delta.resume)
        throw Object.assign(shutOut(), { mayHaveWritten })
      }
      const own = new OwnValues(transaction, schema, head.resume, delta.resume)
      await mirror(transaction, saved, own, delta.rows.values())
      if (isErasure) await own.erase()
      return saved.isVacuumDue(CHANGES_PER_VACUUM)
    })
    succession.wrote()
  }

  async function load(transaction: Statements): Promise<Delta | undefined> {
    const saved = new SavedState(transaction, schema)
    await saved.create()
    const { resume } = await saved.head()
    const own = new OwnValues(transaction, schema, resume, resume)
    await transaction.exec("SAVEPOINT filling")
    // Rows from before a migration may not fit the altered table. Each write tries again, and says what is wrong.
    await mirror(transaction, saved, own, []).catch(() => transaction.exec("ROLLBACK TO filling"))
    return saved.read()
  }

  return {
    // SQL cannot tell a table that is loading from one that is empty.
    patience: Number.POSITIVE_INFINITY,
    compare: compareRows,
    records: pgliteRecords(database, schema),

    load() {
      succession = new Succession()
      return transactionsOf(database, LOAD_PATIENCE)(load, { mayBeLost: true })
    },

    write: (delta) => write(async () => delta),
    replace: (next, isErasure) =>
      write(async (saved) => {
        await saved.create()
        const former = await saved.read()
        const delta = next(former)
        if (!succession.allows(former?.resume, delta.resume)) throw shutOut()
        return delta
      }, isErasure),
  }
}

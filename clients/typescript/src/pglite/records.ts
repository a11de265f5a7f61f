import type { PGliteInterface } from "@electric-sql/pglite"
import { indexedDbRecords } from "../device/indexeddb.js"
import { type Records, withTimeLimits } from "../device/records.js"
import { sqlRecords } from "../device/sql.js"

/**
 * Keeps pending writes in a table of their own, since the rest of the schema is a copy that may be thrown away. In a browser
 * they are kept beside the database, of which each tab has a copy in memory that overwrites the others' files.
 */
export function pgliteRecords(
  database: Pick<PGliteInterface, "transaction"> & { dataDir?: string },
  schema: string,
): Records {
  if ("indexedDB" in globalThis) {
    return withTimeLimits(indexedDbRecords(`sharedview pglite ${JSON.stringify(database.dataDir ?? null)} ${schema}`))
  }
  return sqlRecords(`${schema}.records`, (work) =>
    database.transaction(async (transaction) => {
      await transaction.exec(`CREATE SCHEMA IF NOT EXISTS ${schema}`)
      return work(async (sql, parameters) => {
        let count = 0
        const numbered = sql.replace(/"[^"]*"|\?/g, (it) => (it === "?" ? `$${++count}` : it))
        return (await transaction.query(numbered, parameters)).rows
      })
    }),
  )
}

import type { PGliteInterface } from "@electric-sql/pglite"
import type { Records } from "../device/records.js"
import { sqlRecords } from "../device/sql.js"

/** Keeps pending writes in a table of their own, since the rest of the schema is a copy that may be thrown away. */
export function pgliteRecords(database: Pick<PGliteInterface, "exec" | "transaction">, schema: string): Records {
  const records = sqlRecords(`${schema}.records`, (work) =>
    database.transaction(async (transaction) => {
      await transaction.exec(`CREATE SCHEMA IF NOT EXISTS ${schema}`)
      return work(async (sql, parameters) => {
        let count = 0
        const numbered = sql.replace(/"[^"]*"|\?/g, (it) => (it === "?" ? `$${++count}` : it))
        return (await transaction.query(numbered, parameters)).rows
      })
    }),
  )
  return {
    ...records,
    async write(...given) {
      const isWritten = await records.write(...given)
      // PGlite copies its files to IndexedDB after a statement that is outside a transaction, and not after a commit.
      await database.exec("SELECT")
      return isWritten
    },
  }
}

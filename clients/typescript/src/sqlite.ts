// Saves a client's state in SQLite, through any driver. docs/client.md is the manual.

import { HEAD } from "./device/records.js"
import { type DeviceStore, type DeviceStoreOptions, deviceStore, type Records } from "./device.js"

/** Runs one statement, whose parameters are written as `?`, and returns its rows as objects if it has any. */
export type RunSql = (sql: string, parameters: string[]) => unknown

const TABLE = "sharedview_records"

/** `run` must use one connection, which nothing else uses, since the store begins and ends transactions on it. */
export function sqliteStore(run: RunSql, options?: DeviceStoreOptions): DeviceStore {
  if (typeof run !== "function") throw new TypeError("sqliteStore takes a function: (sql, parameters) => rows")
  let last: Promise<unknown> = Promise.resolve()

  function transact<Result>(work: () => Promise<Result>): Promise<Result> {
    const result = last.then(async () => {
      await run("BEGIN IMMEDIATE", [])
      try {
        await run(
          `CREATE TABLE IF NOT EXISTS ${TABLE} (owner TEXT, name TEXT, text TEXT, PRIMARY KEY (owner, name))`,
          [],
        )
        const result = await work()
        await run("COMMIT", [])
        return result
      } catch (error) {
        // SQLite has rolled back by itself after some errors, such as a full disk.
        await (async () => run("ROLLBACK", []))().catch(() => {})
        throw error
      }
    })
    last = result.catch(() => {})
    return result
  }

  async function select(sql: string, ...parameters: string[]) {
    const rows = await run(sql, parameters)
    if (!Array.isArray(rows)) throw new TypeError("the function given to sqliteStore must return an array of rows")
    return rows as Record<"owner" | "name" | "text", string>[]
  }

  const ONE = `FROM ${TABLE} WHERE owner = ? AND name = ?`
  const records: Records = {
    read: (owner) =>
      transact(async () => {
        const rows = await select(`SELECT name, text FROM ${TABLE} WHERE owner = ?`, owner)
        return new Map(rows.map(({ name, text }) => [name, text]))
      }),

    write: (owner, records, head) =>
      transact(async () => {
        if (head === undefined) await run(`DELETE FROM ${TABLE} WHERE owner = ?`, [owner])
        else if ((await select(`SELECT text ${ONE}`, owner, HEAD))[0]?.text !== head) return false
        for (const [name, text] of records) {
          if (text === null) await run(`DELETE ${ONE}`, [owner, name])
          else await run(`INSERT OR REPLACE INTO ${TABLE} VALUES (?, ?, ?)`, [owner, name, text])
        }
        return true
      }),

    owners: () => transact(async () => (await select(`SELECT DISTINCT owner FROM ${TABLE}`)).map(({ owner }) => owner)),
  }
  return deviceStore(records, options)
}

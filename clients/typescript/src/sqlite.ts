// Saves a client's state in SQLite, through any driver. docs/offline.md is the manual.

import { type RunSql, sqlRecords } from "./device/sql.js"
import { type DeviceStore, type DeviceStoreOptions, deviceStore } from "./device.js"

export type { RunSql }

/** `run` must use one connection, which nothing else uses, since the store begins and ends transactions on it. */
export function sqliteStore(run: RunSql, options?: DeviceStoreOptions): DeviceStore {
  if (typeof run !== "function") throw new TypeError("sqliteStore takes a function: (sql, parameters) => rows")
  let last: Promise<unknown> = Promise.resolve()

  function transact<Result>(work: (run: RunSql) => Promise<Result>): Promise<Result> {
    const result = last.then(async () => {
      await run("BEGIN IMMEDIATE", [])
      try {
        const result = await work(run)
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

  return deviceStore(sqlRecords("sharedview_records", transact), options)
}

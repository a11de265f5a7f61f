// Saves a client's state in SQLite, through any driver. docs/offline.md is the manual.

import { KEPT, ROWS } from "./device/records.js"
import { type RunSql, sqlRecords } from "./device/sql.js"
import { Sqlite } from "./device/sqlite.js"
import { type DeviceStore, type DeviceStoreOptions, deviceStore } from "./device.js"

export type { RunSql }

const TABLE = "sharedview_records"

/** `run` must use one connection, which nothing else uses, since the store begins and ends transactions on it. */
export function sqliteStore(run: RunSql, options?: DeviceStoreOptions): DeviceStore {
  if (typeof run !== "function") throw new TypeError("sqliteStore takes a function: (sql, parameters) => rows")
  const sqlite = new Sqlite(run)
  const records = sqlRecords(TABLE, (work) => sqlite.transact(work))

  async function write(...[owner, texts, head]: Parameters<typeof records.write>): Promise<boolean> {
    const isWritten = await records.write(owner, texts, head)
    if (texts.size > 0) return isWritten
    if (owner.startsWith(ROWS) && !owner.includes(KEPT)) await sqlite.zeroFreePages(TABLE)
    await sqlite.emptyLog()
    return isWritten
  }

  return deviceStore({ ...records, write }, options)
}

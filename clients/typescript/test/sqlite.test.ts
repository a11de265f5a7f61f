// What the SQLite store does to its connection and its files. device.test.ts has it behind a client.

import assert from "node:assert/strict"
import { mkdtempSync, readdirSync, readFileSync, rmSync } from "node:fs"
import { tmpdir } from "node:os"
import { join } from "node:path"
import { test } from "node:test"
import sqlite from "node-sqlite3-wasm"
import { type RunSql, sqliteStore } from "../src/sqlite.js"

const recordsOn = (run: RunSql) => sqliteStore(run).device.records
const headOf = (text: string) => new Map([["head", text]])

for (const mode of ["DELETE", "WAL", "PERSIST"]) {
  test(`erased rows are in no file, even those that an earlier build deleted, with the journal mode ${mode}`, async (t) => {
    const folder = mkdtempSync(join(tmpdir(), "sqlite-"))
    const database = new sqlite.Database(join(folder, "saved.db"))
    t.after(() => {
      database.close()
      rmSync(folder, { recursive: true })
    })
    const files = () => readdirSync(folder).filter((name) => !name.endsWith(".lock"))
    const isOnDisk = () => files().some((name) => readFileSync(join(folder, name), "latin1").includes("secret"))
    // This driver has no shared memory, without which a write-ahead log needs the lock.
    database.exec(`PRAGMA locking_mode = EXCLUSIVE; PRAGMA journal_mode = ${mode}; PRAGMA secure_delete = OFF`)
    database.exec("CREATE TABLE earlier (text)")
    database.run("INSERT INTO earlier VALUES (?)", ["secret ".repeat(50_000)])
    database.exec("DROP TABLE earlier")
    const records = recordsOn((sql, values) => database.all(sql, values))
    await records.write("rows ada", headOf("secret ".repeat(5000)))
    await records.write("writes ada", headOf("pending"))
    assert(isOnDisk())
    await records.write("rows ada", new Map())
    assert.deepEqual([isOnDisk(), await records.owners()], [false, ["writes ada"]])
  })
}

test("a transaction that was left open on the connection is rolled back", async () => {
  const database = new sqlite.Database()
  const records = recordsOn((sql, values) => database.all(sql, values))
  await records.write("rows ada", headOf("whole"))
  database.exec("BEGIN; UPDATE sharedview_records SET text = 'half'")
  assert.deepEqual(await records.read("rows ada"), headOf("whole"))
})

for (const stalls of [false, true]) {
  test(`another store's transaction on the connection ${stalls ? "fails if it has stalled" : "is left to end"}`, async () => {
    const database = new sqlite.Database()
    let [wake, reached] = [() => {}, () => {}]
    const isInserting = new Promise<void>((resolve) => (reached = resolve))
    const earlier = recordsOn(async (sql, values) => {
      const rows = database.all(sql, values)
      if (!sql.startsWith("INSERT")) return rows
      reached()
      return new Promise((resolve) => (wake = () => resolve(rows)))
    })
    const first = earlier.write("writes 1", headOf("1")).catch(() => false)
    await isInserting
    const later = recordsOn(async (sql, values) => {
      // The earlier store wakes within this one's transaction, where its COMMIT would succeed.
      if (sql.startsWith(stalls ? "INSERT" : "BEGIN")) setImmediate(wake)
      if (sql === "COMMIT") await first
      return database.all(sql, values)
    })
    await later.write("writes 2", headOf("2"))
    assert.deepEqual([await first, await later.owners()], [!stalls, stalls ? ["writes 2"] : ["writes 1", "writes 2"]])
  })
}

test("stores that are always busy on other connections neither delay a rollback nor suffer from it", async () => {
  let [isDone, writes] = [false, 0]
  const busy = [1, 2, 3].map(async (turns) => {
    const database = new sqlite.Database()
    const records = recordsOn(async (sql, values) => {
      for (let turn = 0; turn < turns; turn++) await new Promise(setImmediate)
      return database.all(sql, values)
    })
    while (!isDone && writes++ < 300) await records.write("rows ada", headOf("busy"))
  })
  while (writes < 10) await new Promise(setImmediate)
  const database = new sqlite.Database()
  database.exec("BEGIN")
  await recordsOn((sql, values) => database.all(sql, values)).owners()
  isDone = true
  await Promise.all(busy)
  assert(writes < 20, `it has waited for ${writes} writes`)
})

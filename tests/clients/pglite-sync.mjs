// Electric's `pglite-sync` under our guard. Without that it loses changes wherever there is a fault below.
//
//   node pglite-sync.mjs '{"url": …, "databaseUrl": …, "guard": "…/src/pglite-sync.ts"}'
//
// The engine must have pages of a few KiB.

import assert from "node:assert/strict"
import { after, test } from "node:test"
import { setTimeout as sleep } from "node:timers/promises"
import { PGlite } from "@electric-sql/pglite"
import { electricSync } from "@electric-sql/pglite-sync"
import { buildSync } from "esbuild"
import pg from "pg"

const setting = JSON.parse(process.argv[2])
const [bundle] = buildSync({ entryPoints: [setting.guard], bundle: true, format: "esm", write: false }).outputFiles
const { guardSync } = await import(`data:text/javascript,${encodeURIComponent(bundle.text)}`)
const source = new pg.Pool({ connectionString: setting.databaseUrl })
const local = await PGlite.create({ extensions: { electric: guardSync(electricSync) } })
after(() => Promise.all([source.end(), local.close()]))

/** The limit only ends a test that has failed. */
async function until(what, isSo) {
  for (const end = Date.now() + 60_000; !(await isSo()); await sleep(20)) assert(Date.now() < end, `never: ${what}`)
}

const idsIn = async (database, table) =>
  (await database.query(`SELECT id FROM ${table} ORDER BY id`)).rows.map(({ id }) => id)

async function create(table) {
  for (const database of [source, local]) await database.query(`CREATE TABLE ${table} (id int PRIMARY KEY)`)
  await source.query(`INSERT INTO ${table} VALUES (1), (2)`)
}

let marks = 0
/** A PGlite that has lost a change still takes a later one. */
async function assertCatchesUp(...tables) {
  const mark = --marks
  await source.query(tables.map((table) => `INSERT INTO ${table} VALUES (${mark})`).join(";"))
  for (const table of tables) {
    let ids
    await until(`${table} is up to date`, async () => (ids = await idsIn(local, table)).includes(mark))
    assert.deepEqual(ids, await idsIn(source, table))
  }
}

const tableOf = (table, options) => ({
  shape: { url: `${setting.url}/v1/shape`, params: { table }, onError: () => ({}), ...options },
  table,
  primaryKey: ["id"],
})
const follow = (table, options, more) =>
  local.electric.syncShapeToTable({ ...tableOf(table, options), shapeKey: table, onError() {}, ...more })

/** Keeps PGlite busy until the result is called. */
const occupy = () => new Promise((begun) => local.transaction(() => new Promise(begun)))

const cut = (response) => new Response(new ReadableStream({ pull: (it) => it.error(new TypeError("cut")) }), response)
const refused = () => new Response("{}", { status: 401 })

for (const [table, spoil, more] of [
  ["cut", cut],
  ["refused", refused],
  ["unsaved", refused, { shapeKey: null }],
]) {
  test(`a response with a delete is lost: ${table}`, async () => {
    await create(table)
    let [isSpoilt, syncs] = [false, 0]
    async function fetchClient(...request) {
      const response = await fetch(...request)
      if (isSpoilt || !(await response.clone().text()).includes('"delete"')) return response
      isSpoilt = true
      return spoil(response)
    }
    const sync = await follow(table, { fetchClient }, { onInitialSync: () => syncs++, ...more })
    await assertCatchesUp(table)
    await source.query(`DELETE FROM ${table} WHERE id = 2`)
    await until("it is spoilt", () => isSpoilt)
    await assertCatchesUp(table)
    assert.equal(syncs, 1)
    sync.unsubscribe()
  })
}

test("it is closed between two waiting transactions, and keeps its rows until it can refetch", async () => {
  await create("busy")
  const first = await follow("busy")
  await assertCatchesUp("busy")
  let received
  first.stream.subscribe((messages) => void (received = messages.findLast((it) => it.value)?.value.id ?? received))
  async function deliver(id) {
    await source.query(`INSERT INTO busy VALUES (${id})`)
    await until(`change ${id}`, () => received === id)
  }
  const release = await occupy()
  await deliver(3)
  const closed = local.transaction(async () => first.unsubscribe())
  await deliver(4)
  release()
  await closed

  let failures = 0
  const offline = await follow("busy", { fetchClient: () => Promise.reject(new TypeError(`${++failures}`)) })
  await until("it has tried twice", () => failures > 1)
  assert((await idsIn(local, "busy")).includes(3))
  offline.unsubscribe()
  const last = await follow("busy")
  await assertCatchesUp("busy")
  last.unsubscribe()
})

test("it is busy as a refetch begins, and is closed between its pages", async () => {
  await create("paged")
  let [refetches, hasPage] = [0, false]
  async function fetchClient(url, init) {
    hasPage ||= new URL(url).searchParams.get("offset").includes("_p")
    if (hasPage) await new Promise(() => {})
    const response = await fetch(url, init)
    if (response.status === 409) refetches++
    return response
  }
  const first = await follow("paged", { fetchClient })
  await assertCatchesUp("paged")
  const release = await occupy()
  await source.query("TRUNCATE paged; INSERT INTO paged SELECT generate_series(1, 10000)")
  await until("it must refetch", () => refetches > 0)
  // The library alone would have its first page by now.
  await sleep(1000)
  release()
  await until("it has a page", () => hasPage)
  await until("the table is emptied", async () => (await idsIn(local, "paged")).length === 0)
  first.unsubscribe()
  const last = await follow("paged")
  await assertCatchesUp("paged")
  last.unsubscribe()
})

test("a table that is at its saved offset resumes from there", async () => {
  await create("resumed")
  const first = await follow("resumed")
  await assertCatchesUp("resumed")
  first.unsubscribe()
  const offsets = []
  function fetchClient(url, init) {
    offsets.push(new URL(url).searchParams.get("offset"))
    return fetch(url, init)
  }
  const last = await follow("resumed", { fetchClient })
  await assertCatchesUp("resumed")
  assert(!offsets.includes("-1"))
  last.unsubscribe()
})

test("two tables come through random writes, truncations, refusals, busy spells and reopenings", async () => {
  let [seed, id, faults] = [Number(process.env.SEED ?? 1), 2, []]
  const random = (count) => (seed = (seed * 48271) % 2147483647) % count
  const tables = ["one", "other"]
  for (const table of tables) await create(table)
  const fetchClient = async (...request) => {
    const response = await fetch(...request)
    return faults.pop()?.(response) ?? response
  }
  const shapes = Object.fromEntries(tables.map((table) => [table, tableOf(table, { fetchClient })]))
  const open = () => local.electric.syncShapesToTables({ key: "both", shapes, onError() {} })
  let sync = await open()
  for (let round = 0; round < 12; round++) {
    const release = await occupy()
    let closed
    for (let step = 0; step < 6; step++, await sleep(random(40))) {
      const [table, choice] = [tables[random(2)], random(12)]
      if (choice === 0) await source.query(`TRUNCATE ${table}`)
      else if (choice === 1) faults.push([cut, refused][random(2)])
      else if (choice < 4) closed ??= local.transaction(async () => sync.unsubscribe())
      else await source.query(`DELETE FROM ${table} WHERE id = ${id - random(4)}; INSERT INTO ${table} VALUES (${++id})`)
    }
    release()
    if (closed) sync = await closed.then(open)
    await assertCatchesUp(...tables)
  }
  sync.unsubscribe()
})

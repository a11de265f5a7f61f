// The PGlite store, given deltas by hand. live/adapters.test.ts has it behind a client.

import assert from "node:assert/strict"
import { spawn } from "node:child_process"
import { once } from "node:events"
import { mkdtempSync, readFileSync, rmSync } from "node:fs"
import { tmpdir } from "node:os"
import { createInterface } from "node:readline"
import { after, type TestContext, test } from "node:test"
import { setTimeout as sleep } from "node:timers/promises"
import { PGlite } from "@electric-sql/pglite"
import { live } from "@electric-sql/pglite/live"
import { createClient, DeltaSum, type TextRow } from "../src/index.js"
import { type PGliteStoreOptions, pgliteStore } from "../src/pglite.js"
import { Saver } from "../src/saver.js"
import { createWrites } from "../src/writes.js"
import { sign } from "./helpers.js"
import { History, intercepted, PAIR, pairAt } from "./pglite-support.js"

const db = await PGlite.create({ extensions: { live } })
after(() => db.close())

async function open(schema: string, options?: PGliteStoreOptions) {
  await db.exec(`DROP SCHEMA IF EXISTS public, sharedview CASCADE; CREATE SCHEMA public; ${schema}`)
  const [store, history] = [pgliteStore(db, options), new History()]
  assert.equal(await store.load(), undefined)
  return { store, history, show: (tables: Record<string, TextRow[]>) => store.write(history.to(tables)) }
}

async function rows(table: string, database: Pick<PGlite, "query"> = db): Promise<string> {
  const sql = `SELECT coalesce(string_agg(t::text, ' ' ORDER BY id), '') AS it FROM ${table} t`
  return (await database.query<{ it: string }>(sql)).rows[0]!.it
}

const pairText = (seq: number) =>
  pairAt(seq)
    .a!.map(({ id, n }) => `(${id},${n})`)
    .join(" ")

test("it gives back the sum of what was written, even if the position has gone back", async () => {
  const { store, history } = await open("CREATE TABLE a (id text PRIMARY KEY)", { table: () => null })
  const long = Array.from({ length: 3000 }, (_, n) => Math.sin(n)).join()
  const first = history.to({ a: [{ id: "\ufeff'\"\\{,}😀" }, { id: long, more: null }, { id: "NULL" }] }, "900")
  const second = history.to({ a: [{ id: long, more: "" }, { id: "NULL" }, { id: "\ufeff" }] }, "7")
  await store.write(first)
  await store.write(second)
  assert.deepEqual(await pgliteStore(db, { table: () => null }).load(), wholeOf(new DeltaSum(first).add(second)))
  assert.equal(await rows("a"), "")
})

function wholeOf({ rows, ...rest }: DeltaSum) {
  return { ...rest, rows: new Map([...rows].map(([key, { table, after }]) => [key, { table, after }])) }
}

test("a write that stops at any statement leaves the state before it", async () => {
  const { store, history } = await open(PAIR)
  await store.write(history.to(pairAt(1)))
  const [before, delta] = [await store.load(), history.to(pairAt(2))]
  let stops = 0
  for (; ; stops++) {
    let left = stops
    const failing = pgliteStore(intercepted(db, () => assert(left-- > 0, "closed")))
    if (
      await failing.write(delta).then(
        () => true,
        (error) => assert.match(error.message, /closed/),
      )
    )
      break
    assert.deepEqual([await store.load(), await rows("a"), await rows("b")], [before, pairText(1), pairText(1)])
  }
  assert(stops > 8)
  assert.deepEqual([(await store.load())?.seq, await rows("a"), await rows("b")], [2, pairText(2), pairText(2)])
})

test("a process that is killed leaves an exact state, no older than the last that it confirmed", async (t) => {
  const folder = mkdtempSync(`${tmpdir()}/sharedview-pglite-`)
  t.after(() => rmSync(folder, { recursive: true }))
  for (const delay of [3, 11]) {
    const program = new URL("pglite-support.ts", import.meta.url).pathname
    const child = spawn(process.execPath, ["--import", "tsx", program, folder], {
      stdio: ["ignore", "pipe", "inherit"],
    })
    const confirmed: number[] = []
    createInterface(child.stdout).on("line", async (line) => {
      if (confirmed.push(Number(line)) === 5) await sleep(delay).then(() => child.kill("SIGKILL"))
    })
    assert.deepEqual(await once(child, "close"), [null, "SIGKILL"])
    const reopened = await PGlite.create(folder)
    const saved = (await pgliteStore(reopened).load())!
    assert(saved.seq >= confirmed.at(-1)!)
    assert.deepEqual([await rows("a", reopened), await rows("b", reopened)], [pairText(saved.seq), pairText(saved.seq)])
    assert.deepEqual(new Set([...saved.rows.values()].map(({ after }) => after?.n)), new Set([`${saved.seq}`]))
    await reopened.close()
  }
})

test("a second writer is shut out", async () => {
  const { show } = await open(PAIR)
  await show(pairAt(1))
  await assert.rejects(pgliteStore(db).write(new History().to(pairAt(9))), /another client has written/)
  assert.equal(await rows("a"), pairText(1))
})

/** Two clients that have each saved once, the later one last. `save` gives the number that the tables then show. */
async function rivals(t: TestContext, laterUser = "ada") {
  await open(PAIR)
  t.mock.timers.enable({ apis: ["Date"], now: 1 })
  async function start(user: string, number: number) {
    const [history, sum] = [new History(), [] as DeltaSum[]]
    const saver = new Saver(
      pgliteStore(db),
      () => sum[0]!,
      () => {},
    )
    t.after(() => saver.close(false))
    await saver.load()
    async function save(position: number) {
      const delta = { ...history.to(pairAt(number)), resume: { version: 1 as const, cursor: `${position}`, user } }
      sum[0] = sum[0]?.add(delta) ?? new DeltaSum(delta)
      saver.add(delta)
      for (let tries = 0; tries < 2; tries++) await saver.flush().catch(() => {})
      return Number(/,(\d+)/.exec(await rows("a"))?.[1])
    }
    assert.equal(await save(1), number)
    t.mock.timers.tick(1)
    return { save, saver }
  }
  return [await start("ada", 1), await start(laterUser, 2)] as const
}

test("a client takes the store back once the later one no longer keeps it current, and only until that does", async (t) => {
  const [earlier, later] = await rivals(t)
  for (const position of [2, 3]) {
    assert.deepEqual([await earlier.save(position), await later.save(position)], [2, 2])
    t.mock.timers.tick(60_000)
  }
  assert.equal(await earlier.save(4), 2)
  t.mock.timers.tick(10_000)
  assert.equal(await earlier.save(5), 1)
  assert.deepEqual([await later.save(4), await later.save(5), await earlier.save(6)], [1, 2, 2])
})

test("a client does not take back a store that has been erased, or is another user's", async (t) => {
  for (const user of ["ada", "ben"]) {
    const [earlier, later] = await rivals(t, user)
    await earlier.save(2)
    if (user === "ada") await later.saver.close(true)
    for (const position of [3, 4]) {
      t.mock.timers.tick(60_000)
      assert.equal(await earlier.save(position), user === "ada" ? Number.NaN : 2)
    }
    await Promise.all([earlier.saver.close(false), later.saver.close(false)])
    t.mock.timers.reset()
  }
})

test("a load is not held up by a transaction that the app begins after it", async () => {
  const { store, show } = await open(PAIR)
  await show(pairAt(1))
  const loaded = store.load()
  assert.equal((await db.transaction(() => loaded))?.seq, 1)
})

test("foreign keys neither refuse a row nor cascade, and are still checked for the app", async () => {
  const { show } = await open(`
    CREATE TABLE parents (id int PRIMARY KEY, title text);
    CREATE TABLE children (id int PRIMARY KEY, parent int NOT NULL REFERENCES parents ON DELETE CASCADE);
    CREATE TABLE drafts (id int REFERENCES parents ON DELETE CASCADE)`)
  const children = [
    { id: "1", parent: "1" },
    { id: "2", parent: "99" },
  ]
  await show({ children, parents: [{ id: "1", title: "a" }] })
  await db.exec("INSERT INTO drafts VALUES (1)")
  await show({ children, parents: [{ id: "1", title: "b" }] })
  await show({ children, parents: [] })
  assert.deepEqual([await rows("children"), await rows("parents"), await rows("drafts")], ["(1,1) (2,99)", "", "(1)"])
  await assert.rejects(db.exec("INSERT INTO drafts VALUES (5)"), /foreign key/)
})

test("rows swap unique values, across statements too", async () => {
  const { show } = await open("CREATE TABLE a (id int PRIMARY KEY, rank int NOT NULL UNIQUE)")
  const ranked = (rank: (id: number) => number) =>
    Array.from({ length: 4500 }, (_, id) => ({ id: `${id}`, rank: `${rank(id)}` }))
  await show({ a: ranked((id) => id) })
  await show({ a: ranked((id) => 4499 - id) })
  assert.equal(
    await rows("a"),
    ranked((id) => 4499 - id)
      .map(({ id, rank }) => `(${id},${rank})`)
      .join(" "),
  )
})

test("the app's own columns keep their values, and one that no query returns any longer loses its", async () => {
  const { show } = await open(`CREATE TABLE a (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, title text, body text,
    "is ""open""" bool NOT NULL DEFAULT false, loud text GENERATED ALWAYS AS (upper(title)) STORED)`)
  await show({ a: [{ id: "7", title: "a", body: "b", loud: "x", unwanted: "y" }] })
  await db.exec('UPDATE a SET "is ""open""" = true')
  await show({
    a: [
      { id: "7", title: "c" },
      { id: "8", title: "d", body: "e" },
    ],
  })
  assert.equal(await rows("a"), "(7,c,,t,C) (8,d,e,f,D)")
})

const NOTED = "CREATE TABLE a (id int PRIMARY KEY, title text, note text, is_open bool DEFAULT true)"
const titled = (title: string) => ({ a: ["1", "2", "3"].map((id) => ({ id, title })) })

async function withNotes() {
  const opened = await open(NOTED)
  await opened.show(titled("x"))
  await db.exec("UPDATE a SET note = 'mine' WHERE id = 1; UPDATE a SET is_open = NULL WHERE id = 2")
  return opened
}

const countAside = async () => (await db.query("TABLE sharedview.own")).rows.length

test("the app's own values return with their row, and only those that it has written take up room", async () => {
  const { show } = await withNotes()
  await show({})
  assert.deepEqual([await rows("a"), await countAside()], ["", 2])
  await show(titled("y"))
  assert.deepEqual([await rows("a"), await countAside()], ["(1,y,mine,t) (2,y,,) (3,y,,t)", 0])
  await db.exec("UPDATE a SET note = NULL")
  await show({})
  await show({ a: [{ id: "1" }] })
  assert.equal(await rows("a"), "(1,,,t)")
})

for (const [sql, expected] of [
  ["ALTER TABLE a RENAME note TO remark", "(1,y,mine,t) (2,y,,)"],
  ["ALTER TABLE a DROP note, ADD note text", "(1,y,t,) (2,y,,)"],
  ["ALTER TABLE a ALTER note TYPE int USING 0, ALTER is_open SET NOT NULL", "(1,y,,t) (2,y,,t)"],
  ["ALTER TABLE a ADD CHECK (note <> 'mine')", "(1,y,,t) (2,y,,)"],
  ["ALTER TABLE a ADD CHECK (is_open IS NOT NULL)", "(1,y,mine,t) (2,y,,t)"],
  ["DROP TABLE a; CREATE TABLE a (note text, id int, title text)", "(mine,1,y) (,2,y)"],
]) {
  test(`the own values of absent rows follow a migration: ${sql}`, async () => {
    const { show } = await withNotes()
    await show({})
    await db.exec(sql!)
    await show({ a: titled("y").a.slice(0, 2) })
    assert.equal(await rows("a"), expected)
  })
}

test("an own value that clashes with another row's gives way, and its row's other values return", async () => {
  const { show } = await withNotes()
  await db.exec("CREATE UNIQUE INDEX ON a (note); UPDATE a SET is_open = false WHERE id = 1")
  await show({ a: titled("x").a.slice(1) })
  await db.exec("UPDATE a SET note = 'mine' WHERE id = 3")
  await show(titled("y"))
  assert.equal(await rows("a"), "(1,y,,f) (2,y,,) (3,y,mine,t)")
})

test("tables that cannot take a change lose a revoked row all the same, and keep their own values", async (t) => {
  const { store, history } = await open(`${NOTED}; ALTER TABLE a ADD CHECK (title <> 'y')`)
  let state: DeltaSum | undefined
  const saver = new Saver(
    store,
    () => new DeltaSum(state!),
    () => {},
  )
  t.after(() => saver.close(false))
  function add(a: TextRow[]) {
    const delta = history.to({ a })
    state = state?.add(delta) ?? new DeltaSum(delta)
    saver.add(delta)
  }
  add(titled("x").a)
  await saver.flush()
  await db.exec("UPDATE a SET note = 'mine' WHERE id = 1")
  add(titled("y").a.slice(0, 1))
  await saver.erased()
  assert.equal(await rows("a"), "")
  await db.exec("ALTER TABLE a DROP CONSTRAINT a_title_check")
  await saver.flush()
  assert.equal(await rows("a"), "(1,y,mine,t)")
})

test("own values outlast rows that leave just after a migration", async () => {
  const { show } = await withNotes()
  await db.exec("ALTER TABLE a ADD more int")
  await show({})
  await show(titled("y"))
  assert.equal(await rows("a"), "(1,y,mine,t,) (2,y,,,) (3,y,,t,)")
})

test("own values return only to their user, and go only when the app erases", async () => {
  const { store, history } = await open(NOTED)
  async function showTo(user: string, title?: string) {
    await store.write({ ...history.to(title ? { a: [{ id: "1", title }] } : {}), resume: { version: 1, user } })
    return rows("a")
  }
  await showTo("ada", "x")
  await db.exec("UPDATE a SET note = 'hers'")
  assert.equal(await showTo("ben", "y"), "(1,y,,t)")
  await db.exec("UPDATE a SET note = 'his'")
  await showTo("")
  assert.equal(await showTo("ada", "z"), "(1,z,hers,t)")
  // A client that could not load the store replaces its state with an empty one.
  const unread = { ...store, load: () => Promise.reject(new Error("busy")) }
  const saver = new Saver(
    unread,
    () => new History().to({}),
    () => {},
  )
  await saver.load()
  await saver.flush()
  assert.deepEqual([await rows("a"), await countAside()], ["", 2])
  await saver.close(true)
  assert.equal(await countAside(), 0)
})

test("a table that the app alters, recreates, truncates or adds is filled again", async () => {
  let name: string | null = "a"
  const { show, store } = await open("CREATE TABLE a (id int PRIMARY KEY)", { table: () => name })
  const a = [
    { id: "1", title: "x" },
    { id: "2", title: "y" },
  ]
  await show({ a })
  await db.exec("ALTER TABLE a ADD title text")
  await show({ a: a.slice(1) })
  assert.equal(await rows("a"), "(2,y)")
  for (const sql of ["TRUNCATE a", "DROP TABLE a; CREATE TABLE a (id int8, title varchar)"]) {
    await db.exec(sql)
    await store.load()
    assert.equal(await rows("a"), "(2,y)", sql)
  }
  name = null
  await show({ a })
  await db.exec('CREATE TABLE "Other" (LIKE a)')
  name = '"Other"'
  await store.load()
  assert.equal(await rows('"Other"'), "(1,x) (2,y)")
})

test("a table that does not fit gets an error that says why, and loses nothing", async () => {
  const { store, history } = await open("")
  const delta = history.to({ a: [{ id: "1", title: "long" }] })
  await assert.rejects(store.write(delta), /no table "public"."a": create it/)
  await db.exec("CREATE TABLE a (title varchar(2))")
  await assert.rejects(store.write(delta), /needs the column "id"/)
  await db.exec("ALTER TABLE a ADD id int")
  await assert.rejects(store.write(delta), /too long/)
  await db.exec("ALTER TABLE a ALTER title TYPE text; INSERT INTO a VALUES ('mine', 1), ('also', 2)")
  await assert.rejects(store.write(delta), /rows that were not synced/)
  await db.exec("DELETE FROM a WHERE id = 2")
  await assert.rejects(store.write(delta), /rows that were not synced/)
  assert.deepEqual([await rows("a"), await store.load()], ["(mine,1)", undefined])
  await db.exec("DELETE FROM a")
  await store.write(delta)
  assert.equal(await rows("a"), "(long,1)")
})

test("live queries hear of a write, and a trigger fires only if it asks to", async () => {
  const { show } = await open(`${PAIR};
    CREATE FUNCTION twice() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.n := 2 * NEW.n; RETURN NEW; END';
    CREATE TRIGGER twice BEFORE INSERT ON a FOR EACH ROW EXECUTE FUNCTION twice();
    CREATE TRIGGER twice BEFORE INSERT ON b FOR EACH ROW EXECUTE FUNCTION twice();
    ALTER TABLE b ENABLE ALWAYS TRIGGER twice`)
  await show(pairAt(1))
  const query = await db.live.query("SELECT max(a.n) AS a, max(b.n) AS b FROM a, b")
  const heard = new Promise((resolve) => query.subscribe(({ rows }) => resolve(rows)))
  await show(pairAt(3))
  assert.deepEqual(await Promise.race([heard, sleep(60_000, "nothing", { ref: false })]), [{ a: 3, b: 6 }])
  await query.unsubscribe()
})

test("rows that come and go do not fill the disk", async () => {
  const { show } = await open("CREATE TABLE a (id int PRIMARY KEY)")
  const size = async () =>
    (await db.query<{ it: number }>("SELECT pg_total_relation_size('sharedview.items')::int AS it")).rows[0]!.it
  const sizes = []
  for (let round = 0; round < 24; round++) {
    await show({ a: Array.from({ length: 1000 }, (_, n) => ({ id: `${round * 1000 + n}` })) })
    sizes.push(await size())
  }
  assert(sizes[23]! < sizes[7]! * 1.5, `${sizes}`)
})

test("a new primary key leaves no row that the old one named", async () => {
  const { store, history } = await open("CREATE TABLE a (id int, code int)")
  const first = history.to({ a: [{ id: "1", code: "2" }] })
  await store.write(first)
  // The new row has the old one's key, by another column.
  const table = { schema: "public", name: "a", primaryKey: ["code"] }
  const change = { table, before: { id: "1", code: "2" }, after: { id: "3", code: "1" } }
  await store.write({ ...history.to({ a: [change.after] }), rows: new Map([["a/1", change]]) })
  assert.equal(await rows("a"), "(3,1)")
})

test("it keeps pending writes for the next client", async () => {
  await open("")
  const offline = () => Promise.reject(new TypeError("fetch failed"))
  const start = () => {
    const options = { url: "http://engine.test", token: sign("key", { sub: "ada" }), fetch: offline }
    const client = createClient({ ...options, transport: "sse", store: pgliteStore(db) })
    return {
      client,
      writes: createWrites(client, { organizationClaims: [], send: offline, guesses: { it(_, _text: string) {} } }),
    }
  }
  const first = start()
  await first.writes.run("it", "\0?").saved.finally(() => first.client.close())
  const second = start()
  await new Promise<void>((resolve) => second.writes.subscribe(({ pending }) => pending.length > 0 && resolve()))
  await second.client.close()
  assert.deepEqual(second.writes.pending, first.writes.pending)
})

const MIGRATIONS = {
  "a column's type": "ALTER TABLE a ALTER n TYPE int USING 0",
  "the primary key's type": "ALTER TABLE a ALTER id TYPE int USING ascii(id)",
  "the whole table": "DROP TABLE a; CREATE TABLE a (id int PRIMARY KEY, n int NOT NULL)",
}
for (const [name, sql] of Object.entries(MIGRATIONS)) {
  test(`saved rows that no longer fit are replaced or erased, after the app has changed ${name}`, async () => {
    for (const a of [[{ id: "1", n: "2" }], []]) {
      const { store, show } = await open("CREATE TABLE a (id text PRIMARY KEY, n text)")
      await show({ a: ["x", "y"].map((id) => ({ id, n: "low" })) })
      await db.exec(sql)
      assert.equal((await store.load())?.rows.size, 2)
      await show({ a })
      assert.equal(await rows("a"), a.length > 0 ? "(1,2)" : "")
    }
  })
}

test("the state of format 1 opens whole", async () => {
  const { store } = await open("CREATE TABLE b (id int PRIMARY KEY, owner text)")
  const recorded = JSON.parse(readFileSync(new URL("recorded/pglite-1.json", import.meta.url), "utf8"))
  await db.exec("DELETE FROM sharedview.state; DROP TABLE sharedview.own")
  for (const table of ["state", "items"]) {
    const sql = `INSERT INTO sharedview.${table} SELECT * FROM json_populate_recordset(NULL::sharedview.${table}, $1)`
    await db.query(sql, [recorded[table]])
  }
  const fetch = () => new Promise<never>(() => {})
  const client = createClient({ url: "http://engine.test", token: sign("key", { sub: "ada" }), store, fetch })
  const query = client.query("others")
  await client.saved()
  const shown = query.rows
  await client.close()
  assert.deepEqual([shown, await rows("b")], [recorded.rows, recorded.table])
})

test("a write has been copied to the file system when it resolves", async (t) => {
  const [{ history }, events] = [await open(PAIR), [] as string[]]
  t.mock.method(db, "syncToFs", async () => void events.push("copy"))
  await pgliteStore(intercepted(db, () => events.push("statement"))).write(history.to(pairAt(1)))
  assert.equal(events.at(-1), "copy")
})

test("a transaction that hangs is given up, and writes nothing when it wakes", async (t) => {
  const { store, history } = await open(PAIR)
  t.mock.timers.enable({ apis: ["setTimeout"] })
  let wake = () => {}
  const woken = new Promise<void>((resolve) => (wake = resolve))
  const writing = pgliteStore(intercepted(db, () => woken)).write(history.to(pairAt(1)))
  t.mock.timers.tick(10_000)
  t.mock.timers.reset()
  wake()
  await assert.rejects(writing, /not answered/)
  assert.equal(await store.load(), undefined)
})

test("no other write gets between the reading and the writing of a replacement", async () => {
  const { store, show } = await open(PAIR)
  await show(pairAt(1))
  const replaced = store.replace!((saved) => ({ ...saved!, after: 1, seq: 2 }))
  await Promise.all([replaced, assert.rejects(show(pairAt(2)), /another client/)])
})

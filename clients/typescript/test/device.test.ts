// Saving on a device, without tabs.

import assert from "node:assert/strict"
import { mkdtempSync, readFileSync, rmSync } from "node:fs"
import { tmpdir } from "node:os"
import { join } from "node:path"
import { test } from "node:test"
import sqlite from "node-sqlite3-wasm"
import { Ledger } from "../src/device/format.js"
import { deviceStore } from "../src/device.js"
import { type ClientOptions, createClient } from "../src/index.js"
import { Results, type Rows } from "../src/results.js"
import { sqliteStore } from "../src/sqlite.js"
import { type Edit, State } from "../src/state.js"
import { seeded } from "./helpers.js"
import { MemoryRecords } from "./model/records.js"
import { story } from "./model/story.js"
import { tokenOf, type World } from "./model/world.js"

const NAMES = ["mine", "least", "notes"]

/** Starts a client, and returns the statuses of its queries before the network has answered. */
async function reload(world: World, options: Partial<ClientOptions>): Promise<string> {
  await world.client.close()
  world.start(options)
  const queries = NAMES.map((name) => world.open(name))
  await world.clock.pass(0)
  world.judge()
  return [...new Set(queries.map(({ status }) => status))].sort().join()
}

/** It begins with a client that has saved three queries, and their changes. */
function savedStory(name: string, tell: (world: World, records: MemoryRecords) => Promise<void>, options = {}) {
  const told = async (world: World) => {
    const records = new MemoryRecords()
    await reload(world, { store: deviceStore(records), ...options })
    for (let commits = 0; commits < 5; commits++) await world.agrees()
    await tell(world, records)
  }
  story(name, told, { transport: "websocket" })
}

savedStory("a reload shows the saved rows, and fetches only what it missed", async (world, records) => {
  world.write()
  assert.equal(await reload(world, { store: deviceStore(records) }), "behind")
  await world.agrees()
  assert.equal(world.firstSyncs, NAMES.length)
})

savedStory("a record that is lost or damaged costs a download, and is then repaired", async (world, records) => {
  const harms: ((text: string) => unknown)[] = [
    () => undefined,
    () => 7,
    (text) => text.slice(0, -1),
    (text) => text.replace(/\d(?=")/, (digit) => `${(Number(digit) + 1) % 10}`),
  ]
  for (const harm of harms) {
    for (let index = 0; index < 4; index++) {
      await world.client.close()
      const [name, text] = [...records.only][index % records.only.size]!
      const harmed = harm(text)
      harmed === undefined ? records.only.delete(name) : records.only.set(name, harmed as string)
      assert.equal(await reload(world, { store: deviceStore(records) }), name === "head" ? "loading" : "behind,loading")
      await world.agrees()
      assert.equal(await reload(world, { store: deviceStore(records) }), "behind")
    }
  }
})

savedStory("a store that is evicted under its client is filled again", async (world, records) => {
  records.byOwner.clear()
  await world.agrees()
  assert.equal(await reload(world, { store: deviceStore(records) }), "behind")
})

savedStory("a full store is reported once, emptied, and tried ever more seldom", async (world, records) => {
  let [reports, attempts] = [0, 0]
  await reload(world, { store: deviceStore(records), onError: () => reports++ })
  records.before = ({ size }) => size > 0 && ++attempts && assert.fail("the disk is full")
  for (let commits = 0; commits < 20; commits++) await world.agrees()
  assert.deepEqual([reports, attempts < 10, records.byOwner.size], [1, true, 0])
  await assert.rejects(world.client.saved(), /disk is full/)
  records.before = () => {}
  assert.equal(await reload(world, { store: deviceStore(records) }), "behind")
})

savedStory("a store that never answers costs 3 s and a download", async (world) => {
  const [never, reports] = [() => new Promise<never>(() => {}), [] as unknown[]]
  const store = deviceStore({ read: never, write: never, owners: never })
  await reload(world, { store, onError: (error) => reports.push(error) })
  await world.agrees(4000)
  await Promise.all([world.client.close(), world.clock.pass(90_000)])
  assert.match(reports.join(), /^Error: the store has not answered for 3 s$/)
})

savedStory("another user sees nothing, however late their token comes, and erases it", async (world, records) => {
  const token = () => new Promise<string>((resolve) => setTimeout(() => resolve(tokenOf("ben")), 4000))
  await reload(world, { store: deviceStore(records), token })
  world.client.onDelta(({ resume }) => assert.match(resume.user!, /ben/))
  await world.clock.pass(4001)
  assert.equal(records.byOwner.size, 0)
  await world.agrees(40_000)
})

savedStory("nor does the same user with other claims", async (world, records) => {
  assert.equal(await reload(world, { store: deviceStore(records), token: tokenOf("ada", { org: 2 }) }), "loading")
})

savedStory("a token that fails at first is asked for again", async (world, records) => {
  let calls = 0
  const token = () => (calls++ < 3 ? assert.fail("offline") : tokenOf("ada"))
  assert.equal(await reload(world, { store: deviceStore(records), token, onError() {} }), "loading")
  await world.agrees()
  assert.equal(world.firstSyncs, NAMES.length)
})

savedStory("new claims keep the rows, which are then saved under them", async (world, records) => {
  let claims = {}
  const options = { store: deviceStore(records), token: () => tokenOf("ada", claims) }
  await reload(world, options)
  claims = { nickname: "Ada" }
  await world.agrees(8000)
  assert.match(records.only.get("head")!, /Ada/)
  assert.deepEqual([await reload(world, options), world.firstSyncs], ["behind", NAMES.length])
})

for (const link of ["is cut", "is silent", "has a checkpoint on its way"]) {
  savedStory(
    `rows do not pass to new claims that the engine has not seen, if the link ${link}`,
    async (world, records) => {
      let team = ""
      const options = { store: deviceStore(records), token: () => tokenOf("ada", { team }) }
      await reload(world, options)
      await world.agrees()
      const [first] = world.engine.links
      first!.advance()
      if (link === "is cut") first!.cut()
      team = "2"
      await world.client.refresh()
      if (link.includes("checkpoint")) first!.deliver()
      await world.clock.pass(9000)
      assert.deepEqual([world.client.state().rows.size, records.byOwner.size], [0, 0])
      assert.equal(await reload(world, options), "loading")
      world.userIn = () => "ada2"
      await world.agrees()
    },
  )
}

savedStory(
  "tokens that come late, and differ every time, do not keep the client reconnecting",
  async (world, records) => {
    await reload(world, { store: deviceStore(records), token: async () => tokenOf("ada", { nonce: Math.random() }) })
    await world.agrees(8000)
    const links = [...world.engine.links]
    await world.agrees(20_000)
    assert(links.length === 1 && world.engine.links.has(links[0]!))
  },
)

savedStory(
  "after a reload a window that had grown is shown, and grows again, without the network",
  async (world, records) => {
    const list = world.open("numbers:0:1")
    await world.agrees()
    for (const limit of [2, 3]) await Promise.all([list.grow(limit), world.agrees()])
    assert.equal(world.client.state().queries.size, NAMES.length + 2)
    await reload(world, { store: deviceStore(records) })
    const again = world.open("numbers:0:1")
    assert.deepEqual([again.status, again.rows.length], ["behind", 1])
    await again.grow(3)
    assert.equal(again.rows.length, 3)
    await Promise.all([again.grow(4), world.agrees()])
    assert.equal(world.firstSyncs, NAMES.length + 1)
    world.close(again)
    assert.equal(world.client.state().queries.size, NAMES.length)
  },
)

savedStory("tokens whose claims differ every time still sync", async (world, records) => {
  await reload(world, { store: deviceStore(records), token: () => tokenOf("ada", { nonce: Math.random() }) })
  for (let commits = 0; commits < 10; commits++) await world.agrees()
  assert.equal(world.firstSyncs, 2 * NAMES.length)
})

savedStory(
  "with `user`, saved rows wait for no token, and go as soon as it names another",
  async (world, records) => {
    const options = { store: deviceStore(records), user: () => world.user, token: () => new Promise<never>(() => {}) }
    assert.equal(await reload(world, options), "behind")
    world.user = "ben"
    void world.client.refresh()
    assert.equal(world.client.state().rows.size, 0)
    await world.clock.pass(0)
    assert.equal(records.byOwner.size, 0)
  },
  { user: () => "ada" },
)

savedStory("signing out has erased the store when `refresh` resolves", async (world, records) => {
  let token: string | undefined = tokenOf("ada")
  await reload(world, { store: deviceStore(records), token: () => token })
  token = undefined
  await world.client.refresh()
  assert.deepEqual([records.byOwner.size, world.client.state().rows.size], [0, 0])
})

savedStory("`close` can erase either kind of store, even before it has been read", async (world, records) => {
  await world.client.close()
  await world.start({ store: deviceStore(records) }).close({ erase: true })
  assert.equal(records.byOwner.size, 0)
  for (const isRead of [false, true]) {
    await reload(world, {})
    await world.agrees()
    await (isRead ? world.client : world.start()).close({ erase: true })
    assert.equal(world.store.saved!.rows.size, 0)
  }
})

savedStory("a query through a proxy needs `user`", async (world) => {
  assert.throws(() => world.open("mine", { isProxied: true }), /give createClient a `user`/)
})

savedStory("SQLite keeps an exact state whichever statement fails", async (world) => {
  const folder = mkdtempSync(join(tmpdir(), "sqlite-"))
  let [restored, database] = [0, new sqlite.Database(join(folder, "saved.db"))]
  for (let failing = 40; failing >= 0; failing--) {
    await world.client.close()
    database.close()
    database = new sqlite.Database(join(folder, "saved.db"))
    database.exec("PRAGMA synchronous = OFF")
    let count = 0
    const store = sqliteStore(async (sql, values) =>
      ++count === failing ? assert.fail("I/O") : database.all(sql, values),
    )
    const onError = (error: unknown) => /I\/O/.test(`${error}`) || world.errors.push(error)
    restored += Number((await reload(world, { store, onError })) === "behind")
    for (let commits = 0; commits < 4; commits++) await world.agrees()
  }
  assert(restored >= 35, `only ${restored} reloads found their rows`)
  await world.client.close({ erase: true })
  assert.deepEqual(database.all("SELECT * FROM sharedview_records"), [])
  database.close()
  rmSync(folder, { recursive: true })
})

savedStory("`refresh` after a start with no token rejects if the former user's rows stay", async (world, records) => {
  let token = (): Promise<null> => Promise.reject(new Error("offline"))
  await reload(world, { store: deviceStore(records), token: () => token(), onError() {} })
  records.before = () => assert.fail("I/O")
  token = async () => null
  await assert.rejects(world.client.refresh(), /I\/O/)
  records.before = () => {}
  await world.client.refresh()
  assert.equal(records.byOwner.size, 0)
})

test("the records of format 1 open whole", async () => {
  const { owner, records, rows } = JSON.parse(readFileSync(new URL("recorded/device-1.json", import.meta.url), "utf8"))
  const device = new MemoryRecords()
  device.byOwner.set(owner, new Map(Object.entries(records)))
  const fetch = () => new Promise<never>(() => {})
  const client = createClient({ url: "http://engine.test", token: tokenOf("ada"), store: deviceStore(device), fetch })
  const queries = Object.keys(rows).map((name) => client.query(name))
  await client.saved()
  const shown = queries.map((query) => query.rows)
  await client.close()
  assert.deepEqual(shown, Object.values(rows))
})

test("an aggregate is saved with a kind, since a build that knows none would take it for rows", () => {
  const [state, ledger] = [new State(), new Ledger("owner", Infinity)]
  const saved = { handle: "h", columns: [{ name: "n", type: "int8", isArray: false, aggregate: "count" as const }] }
  state.apply(new Map([["count", { saved, edits: new Map(), isWhole: true }]]), { version: 1, cursor: "1" })
  const records = ledger.plan(state) as Map<string, string>
  assert.match(records.get("head")!, /"kind":"aggregate"/)
  assert(new Ledger("owner", Infinity).read(records)!.changes.has("count"))
})

/** A large query and a small one of another table, which change at random. */
function largeState(isOrdered: boolean) {
  const [state, random] = [new State(), seeded(1)]
  const saved = { handle: "h", columns: ["id", "__proto__"].map((name) => ({ name, type: "text", isArray: false })) }
  function change(count: number, isWhole = false) {
    const advance = (name: string, size: number) => {
      const edits = new Map<string, Edit>()
      for (let index = 0; index < Math.min(count, size); index++) {
        const id = isWhole ? index : random(size)
        const text = { id: `${id}`, ["__proto__"]: [null, "\0\ud800", `"é${random(99)}`][random(3)]! }
        const isMoved = isOrdered && (random(2) || !state.rows.has(name + id))
        const edit = {
          table: { schema: "s", name, primaryKey: ["id"] },
          text,
          sortKey: isMoved ? `o.${random(999)} ${id}` : undefined,
        }
        edits.set(name + id, isWhole || random(5) ? edit : null)
      }
      return [name, { saved, edits, isWhole }] as const
    }
    const changes = new Map([advance("large", 3000), advance("small", 10)])
    state.apply(changes, { version: 1, cursor: `${state.seq}` })
    return changes
  }
  change(Infinity, true)
  return { state, change, random }
}

test("changes write little, and the records stay in proportion to the rows", async () => {
  const [{ state, change }, records] = [largeState(true), new MemoryRecords()]
  let ledger = new Ledger("ada", Infinity)
  let [first, written] = [0, 0]
  for (let step = 0; step < 3000; step++) {
    const [{ head }, planned] = [{ ...ledger }, ledger.plan(state)]
    assert(await records.write("ada", planned, head))
    written += [...planned.values()].join("").length
    first ||= written
    if (step % 97 === 0) {
      assert(records.only.size < 300 && [...records.only.values()].join("").length < 2.1 * first)
      const copy = new State()
      ledger = new Ledger("ada", Infinity)
      copy.apply(ledger.read(records.only)!.changes, state.resume)
      for (const [key, { members }] of state.results) {
        const listed = (it: State) =>
          Array.from(members.keys(), (row) => [it.results.get(key)!.members.get(row), it.rows.get(row)?.text])
        assert.deepEqual(
          [JSON.stringify(listed(copy)), copy.rows.size],
          [JSON.stringify(listed(state)), state.rows.size],
        )
      }
    }
    ledger.note(change(1))
  }
  assert(written / 3000 < first / 50, `a change wrote ${written / 3000} characters, and the whole ${first}`)
})

test("a query that does not fit is left out, and the others are saved", () => {
  const planned = new Ledger("ada", 20_000).plan(largeState(false).state)
  assert.deepEqual([...new Ledger("ada", 0).read(planned)!.changes.keys()], ["small"])
  assert([...planned.values()].join("").length < 20_000)
})

for (const isOrdered of [false, true]) {
  test(`patching ${isOrdered ? "a window" : "a result"} gives the rows that listing it does`, () => {
    const { state, change, random } = largeState(isOrdered)
    const results = new Results(state, {})
    const known: Record<string, Rows> = {}
    const texts = ({ rows, keys }: Rows) => keys.map((key, at) => key + JSON.stringify(rows[at]))
    for (let step = 0; step < 150; step++) {
      for (const [key, result] of state.results) {
        const [former, before] = [known[key], known[key] && texts(known[key]).join()]
        known[key] = results.rowsOf(result, false, former)
        const [patched, listed] = [known[key], results.rowsOf(result, false)].map((it) =>
          (isOrdered ? texts(it) : texts(it).sort()).join(),
        )
        assert(patched === listed && before === (former && texts(former).join()), `${key} in step ${step}`)
      }
      change([1, 1, 3, 900][random(4)]!)
    }
  })
}

story(
  "SQLite shows the open queries before it reads a large one that is not open",
  async (world) => {
    const database = new sqlite.Database()
    let [characters, onLargeRead] = [0, () => {}]
    const store = sqliteStore((sql, values) => {
      const rows = database.all(sql, values)
      characters += JSON.stringify(rows).length
      if (characters > 50_000) onLargeRead()
      return rows
    })
    world.start({ store })
    for (const name of ["least", "others"]) world.open(name)
    await world.agrees()
    world.database.commit(({ b }) => {
      for (let id = 100; id < 2200; id++) b.rows.set(`${id}`, { id: `${id}`, owner: "ben", n: "0", note: null })
    })
    await world.run(100)
    await world.client.close()

    characters = 0
    world.start({ store })
    const least = world.open("least")
    const statuses = new Set<string>()
    onLargeRead = () => statuses.add(least.status)
    await world.clock.pass(500)
    assert.deepEqual(statuses, new Set(["behind"]))
    assert(world.open("others").rows.length > 2000)
    await world.agrees(100)
    assert.equal(world.firstSyncs, 2)
    await world.client.close()
    database.close()
  },
  { transport: "websocket" },
)

// What a client does with its store.

import assert from "node:assert/strict"
import type { Delta } from "../src/index.js"
import { pgliteStore } from "../src/pglite.js"
import { resultsIn } from "./helpers.js"
import { nameOf } from "./model/database.js"
import { ENGINE } from "./model/engine.js"
import { story } from "./model/story.js"
import { tokenOf, type World } from "./model/world.js"

const ONCE = { transport: "websocket" } as const

async function save(world: World) {
  for (const name of ["mine", "least"]) world.open(name)
  world.open("others", { isProxied: true })
  await world.agrees()
  await world.client.close()
  world.queries.clear()
}

story("a reopened client shows its rows before the network answers, and fetches only what it missed", async (world) => {
  await save(world)
  const [{ position }, syncs] = [world.client, world.firstSyncs]
  world.write()
  world.start()
  const queries = [world.open("least"), world.open("others", { isProxied: true })]
  await Promise.all(queries.map(({ ready }) => ready))
  assert.deepEqual([world.judge(), queries[0]!.status], [position, "behind"])
  await world.agrees()
  world.open("mine")
  await world.agrees()
  assert.equal(world.firstSyncs, syncs)
})

story(
  "with a `user`, it shows them although the token never comes",
  async (world) => {
    await save(world)
    world.start({ token: () => new Promise(() => {}) })
    const query = world.open("mine")
    await world.clock.pass(2500)
    assert.equal(query.status, "behind")
  },
  { ...ONCE, user: () => "ada" },
)

story(
  "a saved query that the app does not open again is dropped",
  async (world) => {
    await save(world)
    world.start()
    const { key } = world.open("mine")
    await world.run(31_000)
    assert.deepEqual([...world.store.saved!.queries.keys()], [key])
  },
  ONCE,
)

const UNUSABLE: Record<string, (world: World) => void> = {
  "is another user's": (world) => Object.assign(world, { user: "ben" }),
  "has a later version": ({ store }) => Object.assign(store.saved!, { resume: { version: 2, place: [] } }),
  "has lost a row": ({ store }) => store.saved!.rows.delete([...store.saved!.rows.keys()][0]!),
}
for (const [name, spoil] of Object.entries(UNUSABLE)) {
  story(
    `a saved state that ${name} is erased unseen`,
    async (world) => {
      await save(world)
      spoil(world)
      const deltas: Delta[] = []
      world.start().onDelta((delta) => deltas.push(delta))
      const query = world.open("mine")
      await world.client.saved()
      assert.deepEqual([query.status, deltas[0]?.rows.size, world.store.saved!.rows.size], ["loading", 0, 0])
      await world.agrees()
    },
    ONCE,
  )
}

story(
  "a busy store holds nothing up, and is then given one delta",
  async (world) => {
    let release = () => {}
    world.store.before = () => new Promise<void>((resolve) => (release = resolve))
    world.open("mine")
    for (let commits = 0; commits < 5; commits++) await world.agrees()
    world.store.before = () => {}
    release()
    await world.client.saved()
    assert.deepEqual([world.store.writes, world.store.saved!.seq], [2, world.client.state().seq])
  },
  ONCE,
)

story(
  "a store that fails is reported once, and catches up when it can",
  async (world) => {
    let reports = 0
    world.start({ onError: () => reports++ })
    world.open("mine")
    await world.agrees()
    world.store.before = () => assert.fail("the disk is full")
    for (let commits = 0; commits < 5; commits++) await world.agrees()
    await assert.rejects(world.client.saved(), /disk is full/)
    world.store.before = () => {}
    await world.run(4000)
    assert.deepEqual([reports, world.store.saved!.seq], [1, world.client.state().seq])
  },
  ONCE,
)

story(
  "a store that cannot be read costs only a download",
  async (world) => {
    const reported: unknown[] = []
    const store = { load: () => Promise.reject("blocked"), write: () => assert.fail("it was written to") }
    world.start({ store, onError: (error) => reported.push(error) })
    world.open("mine")
    await world.agrees()
    assert.deepEqual(reported, ["blocked"])
  },
  ONCE,
)

for (const user of ["ada", "ben"]) {
  story(
    `a client of ${user}'s takes over a store that a closing client of ada's writes after it has been read`,
    async (world) => {
      const { store } = world
      world.open("mine")
      world.open("least")
      await world.agrees()
      let release = () => {}
      store.before = () => new Promise<void>((resolve) => (release = resolve))
      for (let commits = 0; commits < 3; commits++) await world.agrees()
      world.user = user
      const client = world.start({ store })
      store.before = () => {}
      release()
      world.open("others")
      for (let commits = 0; commits < 3; commits++) await world.agrees()
      await client.saved()
      assert.deepEqual(
        [store.saved!.resume, resultsIn(store.saved!)],
        [client.state().resume, resultsIn(client.state())],
      )
    },
    ONCE,
  )
}

story(
  "of two clients that run on one store, the later keeps it",
  async (world) => {
    const [{ store }, { fetch, WebSocket }, reports] = [world, world.engine, [] as unknown[]]
    await world.client.close()
    const start = (name: string) => {
      const onError = () => reports.push(name)
      const client = world.create({ url: ENGINE, fetch, WebSocket, token: tokenOf("ada"), store, onError })
      return { client, key: client.query(name).key }
    }
    const earlier = start("mine")
    await world.run()
    const later = start("others")
    for (let commits = 0; commits < 10; commits++) await world.agrees()
    assert.deepEqual([store.saved!.resume, reports], [later.client.state().resume, ["mine"]])
    assert(store.saved!.queries.has(later.key))
    await Promise.all([earlier.client.close(), later.client.close()])
  },
  ONCE,
)

story(
  "a store that could not be read at first is written afresh",
  async (world) => {
    await save(world)
    let isBlocked = true
    const { store } = world
    const load = () => (isBlocked ? Promise.reject(new Error("blocked")) : store.load())
    const options = { store: { load, write: (delta: Delta) => store.write(delta) }, onError() {} }
    await assert.rejects(world.start(options).close({ erase: true }), /blocked/)
    const client = world.start(options)
    world.open("notes")
    await world.agrees()
    isBlocked = false
    await client.saved()
    assert.deepEqual(resultsIn(store.saved!), resultsIn(client.state()))
  },
  ONCE,
)

story("a saved query keeps its rows while its proxy is down for 8 s", async (world) => {
  await save(world)
  let isDown = true
  const fetch: typeof world.engine.fetch = async (url, init) =>
    isDown && !url.startsWith(ENGINE) ? new Response("", { status: 502 }) : world.engine.fetch(url, init)
  world.start({ fetch })
  world.open("mine")
  world.open("others", { isProxied: true }).subscribe(({ status }) => assert.notEqual(status, "loading"))
  await world.run(8000)
  isDown = false
  await world.agrees(5000)
})

story(
  "a client that has been shut out of its store still erases it",
  async (world) => {
    world.open("mine")
    await world.agrees()
    world.store.saved!.seq += 7
    await world.client.close({ erase: true })
    assert.equal(world.store.saved!.queries.size, 0)
  },
  ONCE,
)

story(
  "a write that fails although it has been made is made good",
  async (world) => {
    world.start({ onError() {} })
    world.open("numbers")
    await world.agrees()
    const { store, client } = world
    store.after = () => {
      store.after = () => {}
      throw Object.assign(new Error("not flushed"), { mayHaveWritten: true })
    }
    for (let commits = 0; commits < 3; commits++) await world.agrees()
    await client.saved()
    assert.deepEqual(resultsIn(store.saved!), resultsIn(client.state()))
  },
  ONCE,
)

story(
  "a client whose store another has erased saves again, but only once it has none of those rows",
  async (world) => {
    const client = world.start({ onError() {} })
    const { store } = world
    world.open("numbers")
    await world.agrees()
    await world.create({ url: ENGINE, store }).close({ erase: true })
    await world.agrees(5000)
    assert.equal(store.saved!.queries.size, 0)
    world.user = "ben"
    await client.refresh()
    await world.agrees(5000)
    assert.deepEqual(resultsIn(store.saved!), resultsIn(client.state()))
  },
  ONCE,
)

for (const [how, takesItBack] of [
  ["has closed", true],
  ["is still open", false],
  ["has erased it", false],
  ["had another user", false],
] as const) {
  story(
    `a client ${takesItBack ? "takes" : "does not take"} its store back from a later one that ${how}`,
    async (world) => {
      const earlier = world.start({ onError() {} })
      world.open("mine")
      await world.agrees()
      const [{ store }, { fetch, WebSocket }] = [world, world.engine]
      const token = tokenOf(how === "had another user" ? "ben" : "ada")
      const later = world.create({ url: ENGINE, fetch, WebSocket, token, store })
      later.query("others")
      await world.agrees()
      if (how !== "is still open") await later.close({ erase: how === "has erased it" })
      const holders: string[] = []
      store.after = ({ queries }) => holders.push([...queries.keys()].map(nameOf).join())
      for (let seconds = 0; seconds < 40; seconds++) await world.agrees(1000)
      assert.equal(holders.includes("mine"), takesItBack)
      if (takesItBack) await earlier.saved()
      if (takesItBack) assert.deepEqual(resultsIn(store.saved!), resultsIn(earlier.state()))
      await later.close()
    },
    ONCE,
  )
}

story(
  "an erasure takes its turn at once, so that it cannot come after the next client's writes",
  async (world) => {
    const [calls, waiting] = [[] as string[], [] as (() => void)[]]
    const call = (name: string) => () => new Promise<void>((resolve) => calls.push(name) && waiting.push(resolve))
    const client = world.start({ store: { load: async () => undefined, write: call("write"), replace: call("erase") } })
    world.open("numbers")
    for (let commits = 0; commits < 2; commits++) await world.agrees()
    const closed = client.close({ erase: true })
    await world.clock.pass(0)
    assert.deepEqual(calls, ["write", "erase"])
    for (const resolve of waiting) resolve()
    await closed
    assert.equal(calls.length, 2)
  },
  ONCE,
)

story("a PGlite that hangs as it loads is reported, and the client goes on without it", async (world) => {
  const [never, told] = [() => new Promise<never>(() => {}), [] as unknown[]]
  const database = { exec: never, transaction: never }
  const query = world.start({ store: pgliteStore(database), onError: (error) => told.push(error) }).query("mine")
  await world.run(120_000)
  assert.match(`${query.status} ${told}`, /^live Error: PGlite has not answered/)
  await Promise.all([world.client.close(), world.run(600_000)])
})

story(
  "`refresh` waits until a former user's rows have left the store, and rejects if they cannot",
  async (world) => {
    const client = world.start({ onError() {} })
    const { store } = world
    for (const isBroken of [false, true]) {
      world.open("mine")
      await world.agrees()
      store.before = () => (isBroken ? assert.fail("I/O") : new Promise((resolve) => setTimeout(resolve, 500)))
      world.user = isBroken ? "ada" : "ben"
      const outcome = client.refresh().then(() => `${store.saved!.queries.size} queries`, String)
      await world.clock.pass(2000)
      assert.match(await outcome, isBroken ? /I\/O/ : /^0 queries/)
      store.before = () => {}
    }
  },
  ONCE,
)

story(
  "`refresh` waits for a store that is still loading with a former user's rows",
  async (world) => {
    await save(world)
    const { store } = world
    const load = () => new Promise((resolve) => setTimeout(resolve, 500)).then(() => store.load())
    const client = world.start({ token: () => null, store: { load, write: (delta) => store.write(delta) } })
    const left = client.refresh().then(() => store.saved!.rows.size)
    await world.clock.pass(2000)
    assert.equal(await left, 0)
  },
  ONCE,
)

for (const canDelete of [true, false]) {
  story(
    `a store that cannot write ${canDelete ? "is emptied" : "or delete makes the client behind"} once it has a lost row`,
    async (world) => {
      const { store } = world
      let isBroken = false
      const write = async (delta: Delta) => {
        if (isBroken && (!canDelete || [...delta.rows.values()].some(({ after }) => after))) throw new Error("misfit")
        await store.write(delta)
      }
      const client = world.start({ store: { load: () => store.load(), write }, onError() {} })
      const put = async (id: string, owner: string) => {
        world.database.commit(({ a }) => a.rows.set(id, { id, owner, n: "1", note: null }))
        await world.run(5000)
      }
      world.open("mine")
      await put("20", "ada")
      const { size } = store.saved!.rows
      isBroken = true
      await put("21", "ada")
      assert.deepEqual([client.status, store.saved!.rows.size], ["live", size])
      await put("20", "ben")
      assert.deepEqual([client.status, store.saved!.rows.size], canDelete ? ["live", 0] : ["behind", size])
      isBroken = false
      await world.agrees(5000)
      assert.deepEqual([client.status, resultsIn(store.saved!)], ["live", resultsIn(client.state())])
    },
    ONCE,
  )
}

// Closed queries that stay on the device, and queries that are answered there. SEED and SEEDS choose other runs.

import assert from "node:assert/strict"
import { readFileSync } from "node:fs"
import { test } from "node:test"
import { type CacheOptions, createCache } from "../src/cache.js"
import { KEPT } from "../src/device/records.js"
import { deviceStore } from "../src/device.js"
import type { ClientOptions, Narrowing, Query } from "../src/index.js"
import { filterOf } from "../src/writes/sql.js"
import { createWrites, type SentWrite, type Tables } from "../src/writes.js"
import { Browser, scriptWith, type Tab } from "./model/browser.js"
import type { Patch } from "./model/bundle.js"
import { keyOf, type ModelRow, nameOf } from "./model/database.js"
import { MemoryRecords } from "./model/records.js"
import { knownStory, story } from "./model/story.js"
import { tokenOf, World } from "./model/world.js"

const seeds = Array.from({ length: Number(process.env.SEEDS ?? 12) }, (_, at) => Number(process.env.SEED ?? 0) + at)
const runs = seeds.flatMap((seed) => [false, true].map((isRough) => [seed, isRough] as const))
const NAMES = ["mine", "others", "mine:0:2", "mine:4:3", "others:2:2", "numbers", "least"]
const MARK = { "sharedview-refusal": "true" }
const keptIn = ({ byOwner }: MemoryRecords) => [...byOwner.keys()].filter((owner) => owner.includes(KEPT))

/** Fails if the tab shows from the cache a row that it has seen leave `mine`, and that has not been there since. */
function judgeDepartures(tab: Tab, { database }: World) {
  const left = new Map<string, { user: string; position: number }>()
  tab.client.onDelta(({ members, queries, resume }) => {
    for (const [key, rows] of members)
      for (const [row, place] of nameOf(key) === "mine" && queries.get(key) !== null ? rows : [])
        if (place === null) left.set(row, { user: tab.user!, position: Number(resume.cursor) })
  })
  return () => {
    for (const { key, status, keys } of tab.queries) {
      if (!/cached|partial/.test(status) || !nameOf(key).startsWith("mine")) continue
      for (const row of keys) {
        const { user = "", position = 0 } = left.get(row) ?? {}
        const hasIt = (_: unknown, later: number) =>
          database.result({ name: "mine", user }, position + later).some(({ id }) => keyOf("a", id!) === row)
        assert(user !== tab.user || Array.from({ length: database.head + 1 - position }).some(hasIt), `${row} has left`)
      }
    }
  }
}

/** Phones and tabs that keep queries, poll, pause, reload and change their user. Rough ones also meet refusals that pass. */
async function simulate(seed: number, script: string, isRough = false): Promise<Browser["judgedLocal"]> {
  const world = new World(seed)
  const [{ random, engine, clock }, browser] = [world, new Browser(world, script)]
  const any = <Item>(items: Iterable<Item>): Item | undefined => [...items][random([...items].length || 1)]
  const inTab = (action: (tab: Tab) => unknown) => () => {
    const tab = any([...browser.tabs].filter(({ isFrozen }) => !isFrozen))
    return tab && action(tab)
  }
  const judges = new Map<Tab, () => void>()
  function openTab(user = random(4) ? "ada" : "ben") {
    if (browser.tabs.size >= 1 + (seed % 3)) any(browser.tabs)!.crash()
    const transport = random(3) ? "websocket" : "poll"
    const tab: Tab = browser.open(user, [], { transport, ...(seed % 2 ? { user: () => tab.user } : {}) })
    tab.script.createCache(tab.client, { maxQueries: 5 })
    judges.set(tab, judgeDepartures(tab, world))
    tab.query(isRough ? "mine" : "notes")
    tab.query(any(NAMES)!, true)
    return tab
  }
  function toggle(tab: Tab) {
    const query = any([...tab.queries].slice(1))
    if (query && random(3) < tab.queries.size - 1) tab.close(query)
    else tab.query(any(NAMES)!, random(4) > 0)
  }
  /** Opens a query again just after rows may have left it, before any check. */
  async function lookAgain(tab: Tab) {
    const name = any(["mine:0:2", "mine:4:3"])!
    const query = tab.query(name)
    await world.run(200)
    tab.close(query)
    world.write()
    await world.run(100, () => true)
    if (!tab.isFrozen) tab.query(name, true)
  }
  const actions: [number, () => unknown][] = [
    [8, () => world.write()],
    [10, () => any(engine.requests)?.answer()],
    [20, () => clock.pass(random(8) ? random(100) : random(4000))],
    [16, () => world.run(200 + random(600))],
    [30, inTab(toggle)],
    [3, inTab((tab) => tab.client.pause())],
    [8, inTab((tab) => tab.client.resume())],
    [1, inTab((tab) => tab.client.reconnect())],
    [3, () => openTab()],
    [1, inTab((tab) => (tab.isFrozen = true))],
    [4, () => any(browser.tabs)?.wake()],
    [2, inTab((tab) => tab.signIn(tab.user === "ada" ? "ben" : "ada"))],
    [2, () => any(engine.links)?.cut()],
    [1, () => world.truncate(random(2) ? "a" : "b")],
  ]
  if (isRough) {
    actions.push(
      [12, () => world.write()],
      [12, inTab(lookAgain)],
      [3, () => (engine.hasOtherKey = random(3) === 0)],
      [6, () => any(engine.requests)?.answer(Response.json({ message: "Forbidden" }, { status: 403 }))],
    )
  }
  const choices = actions.flatMap(([weight, action]) => Array<() => unknown>(weight).fill(action))
  try {
    world.start()
    openTab()
    for (let step = 0; step < 300; step++) {
      await any(choices)!()
      await clock.pass(0)
      world.judge()
      for (const tab of browser.tabs) tab.judge()
      for (const tab of browser.tabs) judges.get(tab)!()
    }
    engine.hasOtherKey = false
    for (const tab of browser.tabs) tab.wake().client.resume()
    await browser.agrees(isRough ? 70_000 : 30_000)
    const erased = Array.from(browser.tabs, (tab) => tab.client.close({ erase: true }))
    await world.run(2000)
    await Promise.all(erased)
    assert.deepEqual(keptIn(browser.records), [], "signing out has left rows")
    await browser.end()
    await world.end()
    return browser.judgedLocal
  } finally {
    clock.restore()
  }
}

test("no tab shows, keeps or resumes from a row that was not its user's, and `live` stays exact", async (t) => {
  const [script, judged] = [await scriptWith(), { cached: 0, partial: 0 }]
  for (const [seed, isRough] of runs) {
    const own = await simulate(seed, script, isRough).catch((cause) =>
      Promise.reject(new Error(`seed ${seed} failed`, { cause })),
    )
    for (const status of ["cached", "partial"] as const) judged[status] += own[status]
  }
  t.diagnostic(JSON.stringify(judged))
  assert(judged.cached > 10 * seeds.length && judged.partial > 5 * seeds.length)
})

const MUTANTS: Record<string, Patch[]> = {
  "users share kept queries": [
    ["kept.ts", "it.startsWith(this.session.owner + KEPT)", "it.includes(KEPT)"],
    ["kept.ts", "new Ledger(this.session.owner, 0)", "new Ledger(query.owner.split(KEPT)[0], 0)"],
    ["queries.ts", "query.state && this.#isOwners(query.key, query.state.resume)", "query.state"],
  ],
  "a kept query resumes from the client's position": [
    ["core.ts", "startOf(query.key, state)", "startOf(query.key, Object.assign(state, { resume: this.state.resume }))"],
  ],
  "kept rows pass for exact": [["answers.ts", 'isWhole ? "cached"', 'isWhole ? "behind"']],
  "rows that have been seen to leave are shown": [["kept.ts", "if (!left) return state!", "return state!"]],
}

for (const [name, patches] of Object.entries(MUTANTS)) {
  test(`the simulation fails if ${name}`, async (t) => {
    const script = await scriptWith(patches)
    for (const [seed, isRough] of runs) {
      const failure = await simulate(seed, script, isRough).then(
        () => undefined,
        (error: Error) => error,
      )
      if (!failure) continue
      assert(failure instanceof assert.AssertionError, failure)
      return t.diagnostic(`seed ${seed}: ${failure.message.split("\n")[0]}`)
    }
    assert.fail("no seed has noticed")
  })
}

/** A device on which the app can be started again. Ada has the rows 1 to 4 of `mine`, and Ben has 5. */
class Phone {
  readonly records = new MemoryRecords()
  cache!: ReturnType<typeof createCache>

  constructor(readonly world: World) {
    world.database.commit(({ a }) => {
      a.rows.clear()
      for (const id of "12345") a.rows.set(id, { id, owner: id < "5" ? "ada" : "ben", n: id, note: null })
    })
  }

  async start(limits?: CacheOptions, options?: Partial<ClientOptions>) {
    await this.world.client.close()
    this.cache = createCache(this.world.start({ store: deviceStore(this.records), ...options }), limits)
    this.world.open("others")
  }

  async visit(...names: string[]) {
    for (const name of names) {
      const query = this.world.open(name)
      await this.world.run()
      this.world.close(query)
    }
    await this.world.client.saved()
  }

  /** What a `local` query shows while the engine does not answer. */
  async shows(narrowing?: Narrowing): Promise<string> {
    const query = this.world.client.query("mine", { ...narrowing, local: true })
    await this.world.clock.pass(400)
    const shown = textOf(query)
    query.close()
    return shown
  }
}

const textOf = ({ status, rows }: Query) => `${status} ${rows.map(({ id, note }) => `${id}${note ?? ""}`).sort()}`
const byId = (id: string) => ({ where: "id = $1", values: [id] })

function phoneStory(name: string, tell: (phone: Phone, world: World) => Promise<void>) {
  story(name, (world) => tell(new Phone(world), world), { transport: "websocket" })
}

phoneStory("a closed query is shown after a reload offline, and then resumes", async (phone, world) => {
  await phone.start()
  await phone.visit("mine")
  await phone.start()
  world.client.pause()
  world.database.commit(({ a }) => a.rows.delete("1"))
  const [local, plain] = [world.client.query("mine", { local: true }), world.open("mine")]
  let isReady = false
  void local.ready.then(() => (isReady = true))
  await world.clock.pass(0)
  assert.deepEqual([textOf(local), textOf(plain), isReady], ["cached 1,2,3,4", "loading ", false])
  const { firstSyncs } = world
  world.client.resume()
  await world.run()
  assert.deepEqual([textOf(local), isReady, world.firstSyncs], ["live 2,3,4", true, firstSyncs])
  assert.deepEqual(keptIn(phone.records), [])
})

phoneStory("a new query is answered from open queries, kept ones and pending writes", async (phone, world) => {
  await phone.start()
  const guesses = {
    add: (tables: Tables, id: string) => tables.insert("mine", { id, owner: "ada", n: "9" }),
    note: (tables: Tables, id: string) => tables.update("mine", { id, note: "!" }),
  }
  const writes = createWrites(world.client, { organizationClaims: [], guesses, send: () => new Promise(() => {}) })
  await world.run()
  assert.equal(await phone.shows(byId("1")), "loading ", "it has never seen the shape's columns")
  await phone.visit("mine:3:9")
  world.open("mine:0:2")
  await world.run()
  world.client.pause()
  world.queries.clear()
  for (const id of "13") writes.run("note", id)
  writes.run("add", "7")
  for (const [id, shown] of Object.entries({ 1: "1!", 3: "3!", 4: "4", 5: "", 7: "7" }))
    assert.equal(await phone.shows(byId(id)), `partial ${shown}`)
  assert.equal(await phone.shows({ where: "n > $1", values: ["1"], orderBy: "n", limit: 2 }), "partial 2,3!")
  assert.equal(await phone.shows({ where: "length(note) = 1" }), "partial ")
})

phoneStory("rows that were revoked meanwhile leave the device at the next connection", async (phone, world) => {
  await phone.start()
  await phone.visit("mine", "mine:2:9", "numbers")
  world.client.pause()
  world.database.commit(({ a }) => a.rows.set("2", { id: "2", owner: "ben", n: "2", note: null }))
  world.engine.forbids = ({ name }) => name === "numbers"
  await world.clock.pass(10)
  const { firstSyncs } = world
  world.client.resume()
  await world.run(10_000)
  assert.deepEqual([keptIn(phone.records).length, world.firstSyncs], [2, firstSyncs])

  const { length } = world.engine.log
  for (const link of world.engine.links) link.cut()
  await world.run(1000)
  await world.run(100_000)
  assert.deepEqual(
    world.engine.log.slice(length).filter((it) => typeof it === "string"),
    [],
    "a lost node has caused checks",
  )
  world.client.pause()
  assert.deepEqual([await phone.shows(), await phone.shows(byId("2"))], ["cached 1,3,4", "partial "])
})

phoneStory("kept queries are bounded by number, size and age, and a check is no use", async (phone, world) => {
  await phone.start({ maxQueries: 2, maxAge: 60_000 })
  await phone.visit("least", "numbers", "mine")
  assert.deepEqual(
    keptIn(phone.records).map((owner) => /shapes\/(\w+)/.exec(owner)![1]),
    ["numbers", "mine"],
  )
  await world.run(40_000)
  await phone.start({ maxAge: 60_000 })
  await world.run(10_000)
  assert.equal(keptIn(phone.records).length, 2)
  await world.run(15_000)
  assert.equal(keptIn(phone.records).length, 0)

  await phone.visit("numbers", "mine")
  const [size] = keptIn(phone.records).map((owner) => JSON.parse(owner.split(KEPT)[1]!)[3])
  await phone.start({ maxSize: 1.5 * size })
  await world.clock.pass(0)
  assert.equal(keptIn(phone.records).length, 1)
})

phoneStory("a preloaded query is kept, and one that is damaged is downloaded again", async (phone, world) => {
  await phone.start()
  await Promise.all([phone.cache.preload("mine"), world.run()])
  world.client.pause()
  assert.equal(await phone.shows(), "cached 1,2,3,4")
  const records = phone.records.byOwner.get(keptIn(phone.records)[0]!)!
  records.set("1.0", records.get("1.0")!.replace("ada", "adb"))
  await phone.start()
  assert.equal(await phone.shows(), "loading ")
  world.open("mine")
  await world.agrees()
})

for (const [how, options] of Object.entries<(world: World) => Partial<ClientOptions>>({
  "its token": () => ({}),
  "`user`": (world) => ({ user: () => world.user }),
})) {
  phoneStory(`kept rows go when ${how} names another user, although nothing tells the client`, async (phone, world) => {
    await phone.start({}, options(world))
    await phone.visit("mine")
    world.client.pause()
    for (const query of [...world.queries]) world.close(query)
    await world.clock.pass(10_000)
    const query = world.client.query("mine", { local: true })
    await world.clock.pass(0)
    assert.equal(textOf(query), "cached 1,2,3,4")
    world.user = "ben"
    await world.clock.pass(3000)
    assert.deepEqual([textOf(query), keptIn(phone.records)], ["loading ", []])
  })
}

phoneStory("kept rows are not shown under other claims of the same `user`", async (phone, world) => {
  let claims = {}
  const options = { user: () => "ada", token: () => tokenOf("ada", claims) }
  await phone.start({}, options)
  await phone.visit("mine")
  world.client.pause()
  const query = world.client.query("mine", { local: true })
  await world.clock.pass(0)
  assert.equal(textOf(query), "cached 1,2,3,4")
  world.queries.clear()
  claims = { team: "-2" }
  await world.client.refresh()
  assert.equal(textOf(query), "loading ")
  await world.clock.pass(20_000)
  assert.equal(textOf(query), "loading ")
  await phone.start({}, options)
  world.queries.clear()
  assert.equal(await phone.shows(), "loading ")
})

phoneStory("what the first build with a cache has kept opens whole", async (phone, world) => {
  const recorded = JSON.parse(readFileSync(new URL("recorded/kept-1.json", import.meta.url), "utf8"))
  phone.records.byOwner.set(recorded.owner, new Map(Object.entries(recorded.records)))
  await phone.start()
  world.client.pause()
  assert.equal(await phone.shows(), "cached 1,2,3,4")
})

phoneStory("nothing is kept for a user whom only a cookie names", async (phone, world) => {
  const fetch: typeof world.engine.fetch = (url, init) =>
    world.engine.fetch(url, {
      ...init,
      body: init.body && `${init.body}`.replace('"shapes"', `"token":"${tokenOf("ada")}","shapes"`),
      headers: { authorization: `Bearer ${tokenOf("ada")}` },
    })
  await phone.start({}, { token: undefined, fetch, transport: "sse", onError() {} })
  for (const query of [...world.queries]) world.close(query)
  const query = world.client.query("mine")
  await world.run()
  assert.equal(query.status, "live")
  query.close()
  await world.client.saved()
  assert.deepEqual(keptIn(phone.records), [])
})

test("LIKE and ILIKE are tested on the device, unless the case of a letter beyond ASCII may decide", () => {
  const columns = new Map([["title", { name: "title", type: "text", isArray: false }]])
  for (const [title, operator, pattern, truth] of [
    ["Fix the Inbox", "ILIKE", "%inbox%", true],
    ["Fix the Inbox", "LIKE", "%inbox%", false],
    ["Fix the Inbox", "NOT LIKE", "F_x%x", false],
    ["100%", "LIKE", "%0\\%", true],
    ["1000", "LIKE", "%0\\%", false],
    ["a\\b\n😀", "LIKE", "a\\\\b__", true],
    ["École", "ILIKE", "%COLE", true],
    ["École", "ILIKE", "é%", undefined],
    ["a", "LIKE", "a\\", undefined],
    [null, "NOT LIKE", "%", false],
    ["a".repeat(200), "LIKE", `${"%a".repeat(50)}b`, false],
  ] as const) {
    assert.equal(filterOf(`title ${operator} $1`, [pattern])({ title }, columns), truth, `${title} ${pattern}`)
  }
})

const revokeRow2 = (world: World) =>
  world.database.commit(({ a }) => a.rows.set("2", { id: "2", owner: "ben", n: "2", note: null }))

phoneStory("short visits get round to checking every kept query", async (phone, world) => {
  await phone.start()
  await phone.visit("mine", ...Array.from({ length: 30 }, (_, at) => `others:0:${40 - at}`))
  world.client.pause()
  revokeRow2(world)
  for (let visit = 0; visit < 20; visit++) {
    await world.clock.pass(600_000)
    world.client.resume()
    for (let time = 0; time < 5000; time += 200) await world.run(200)
    world.client.pause()
  }
  assert.equal(await phone.shows(), "cached 1,3,4")
})

function tabTest(name: string, tell: (tab: Tab, world: World, browser: Browser) => Promise<void>) {
  test(name, async () => {
    const script = await scriptWith()
    const world = new World(1)
    const browser = new Browser(world, script)
    try {
      world.start()
      new Phone(world)
      const tab = browser.open("ada")
      tab.script.createCache(tab.client)
      tab.query("others")
      await tell(tab, world, browser)
    } finally {
      for (const tab of browser.tabs) tab.crash()
      world.clock.restore()
    }
  })
}

for (const [sleeps, shown] of [
  [true, "cached 1,3,4"],
  [false, "cached 1,2,3,4"],
] as const) {
  tabTest(`five minutes ${sleeps ? "asleep make a" : "awake and idle make no"} check due`, async (tab, world) => {
    const query = tab.query("mine")
    await world.run(2000)
    tab.close(query)
    await world.run(5000)
    tab.isFrozen = sleeps
    if (sleeps) await world.clock.pass(300_000)
    else for (let second = 0; second < 300; second++) await world.run(1000)
    for (const link of [...world.engine.links]) link.cut()
    revokeRow2(world)
    tab.wake()
    for (let step = 0; step < 100; step++) await world.run(200)
    const local = tab.client.query("mine", { local: true })
    await world.clock.pass(400)
    assert.equal(textOf(local), shown)
  })
}

tabTest("a query that is being checked is not kept for the next user", async (tab, world, browser) => {
  const query = tab.client.query("mine", { where: "note = $1", values: ["secret"] })
  await world.run(2000)
  query.close()
  await world.run(1000)
  tab.client.pause()
  await world.clock.pass(5000)
  tab.client.resume()
  const isCheck = (url: URL) => url.search.includes("secret")
  while (!world.engine.requests.some(({ url }) => isCheck(url))) await world.run(40, isCheck)
  await tab.signIn("ben")
  await world.run(10_000)
  assert.deepEqual(keptIn(browser.records), [])
})

phoneStory("a user who is refused everything keeps no closed query", async (phone, world) => {
  await phone.start()
  await phone.visit("mine", "numbers")
  world.engine.forbids = () => true
  await phone.start()
  await world.run(5000)
  assert.deepEqual([world.client.status, keptIn(phone.records)], ["idle", []])
})

knownStory("a revocation that touches no open query reaches the cache within a minute", /still kept/, async (world) => {
  const phone = new Phone(world)
  await phone.start()
  await phone.visit("mine")
  revokeRow2(world)
  await world.run(60_000)
  world.client.pause()
  assert.notEqual(await phone.shows(), "cached 1,2,3,4", "the row is still kept")
})

const OUTAGES: Record<string, () => Response> = {
  "a gateway's 403": () => Response.json({ message: "Forbidden" }, { status: 403 }),
  "a gateway's block page": () => new Response("<!doctype html>", { status: 403 }),
  "a refused token": () => Response.json({}, { status: 401, headers: { ...MARK, "retry-after": "0" } }),
  "a 400 that may pass": () => Response.json({}, { status: 400, headers: { ...MARK, "retry-after": "1" } }),
}
for (const [name, response] of Object.entries(OUTAGES)) {
  phoneStory(`${name} erases no kept query, and leaves its rows on screen`, async (phone, world) => {
    await phone.start()
    await phone.visit("mine", "numbers")
    await phone.start()
    const query = world.client.query("mine", { local: true })
    for (let turns = 0; turns < 200; turns++) {
      for (const request of [...world.engine.requests]) request.answer(response())
      await world.run(200, () => true)
    }
    assert.deepEqual([textOf(query), Boolean(query.error), keptIn(phone.records).length], ["cached 1,2,3,4", true, 2])
    await world.run(60_000)
    assert.equal(textOf(query), "live 1,2,3,4")
  })
}

phoneStory("an open query that the others cannot wait for is kept", async (phone, world) => {
  await phone.start()
  const query = world.client.query("mine", { local: true })
  await world.run()
  world.truncate("a")
  await world.run(5000, () => true)
  assert.equal(textOf(query), "cached 1,2,3,4")
  await world.run()
  assert.deepEqual([textOf(query), keptIn(phone.records)], ["live 2,3,4", []])
})

for (const how of ["fails", "hangs"]) {
  phoneStory(`a kept query that ${how} holds up no other's check`, async (phone, world) => {
    await phone.start()
    await phone.visit("numbers", "mine")
    revokeRow2(world)
    await phone.start()
    const isBad = ({ pathname }: URL) => pathname.endsWith("numbers")
    for (let turns = 0; turns < 25; turns++) {
      for (const request of [...world.engine.requests])
        if (how === "fails" && isBad(request.url)) request.answer(new Response("", { status: 500 }))
      await world.run(200, isBad)
    }
    world.client.pause()
    assert.deepEqual([await phone.shows(), keptIn(phone.records).length], ["cached 1,3,4", 2])
  })
}

phoneStory("a row that has been seen to leave is not shown, even if no check follows", async (phone, world) => {
  await phone.start()
  await phone.visit("mine")
  await phone.start()
  world.open("mine:2:1")
  await world.run(1000, ({ search }) => !search.includes("limit"))
  revokeRow2(world)
  await world.run(100, () => true)
  world.client.pause()
  assert.deepEqual([await phone.shows(), await phone.shows(byId("2"))], ["partial 1,3,4", "partial "])
  await phone.start()
  world.client.pause()
  assert.equal(await phone.shows(), "partial 1,3,4")
})

phoneStory(
  "a row that has only left a filter is hidden until the next check, with no download",
  async (phone, world) => {
    await phone.start()
    await phone.visit("mine")
    world.open("mine:2:9")
    await world.run()
    const { firstSyncs } = world
    world.database.commit(({ a }) => (a.rows.get("2")!.n = "0"))
    await world.run()
    world.client.pause()
    assert.deepEqual([await phone.shows(), world.firstSyncs], ["cached 1,2,3,4", firstSyncs])
  },
)

phoneStory("a row that leaves one kept query as it resumes is hidden in the others", async (phone, world) => {
  await phone.start()
  await phone.visit("mine", "mine:2:9")
  revokeRow2(world)
  const query = world.open("mine:2:9")
  await world.run(200)
  assert.equal(textOf(query), "live 3,4")
  world.client.pause()
  assert.equal(await phone.shows(), "partial 1,3,4")
})

phoneStory("a row that leaves any live query has the kept ones checked, within a budget", async (phone, world) => {
  await phone.start()
  await phone.visit("mine")
  const checks = () => world.engine.log.filter((it) => typeof it === "string" && it.includes("/mine?")).length
  async function comeAndGo() {
    world.database.commit(({ b }) => b.rows.set("20", { id: "20", owner: "ben", n: "0", note: null }))
    await world.run(100)
    world.database.commit(({ b }) => b.rows.delete("20"))
    await world.run(900)
  }
  revokeRow2(world)
  await comeAndGo()
  assert.equal(await phone.shows(), "cached 1,3,4")
  for (let seconds = 0; seconds < 120; seconds++) await comeAndGo()
  const before = checks()
  for (let seconds = 0; seconds < 50; seconds++) await comeAndGo()
  assert(checks() - before <= 6, `${checks() - before} checks in 50 s`)
})

phoneStory("a row that is pushed out of a window causes no check", async (phone, world) => {
  await phone.start()
  await phone.visit("mine")
  world.open("mine:0:2")
  await world.run()
  const { length } = world.engine.log
  world.database.commit(({ a }) => a.rows.set("0", { id: "0", owner: "ada", n: "0", note: null }))
  await world.run()
  world.client.pause()
  assert.deepEqual([world.engine.log.slice(length), await phone.shows()], [[], "cached 1,2,3,4"])
})

/** Writes that add a row, or a mark to its note. `apply` commits all that have been sent. */
function writesOf({ client, database }: World) {
  const sent: (() => void)[] = []
  const guesses = {
    add: (tables: Tables, id: string) => tables.insert("mine", { id, owner: "ada", n: "9" }),
    mark: (tables: Tables, id: string) =>
      tables.update("mine", { id, note: `${tables.get("mine", { id })?.note ?? ""}!` }),
  }
  const commit = ({ writer, number, name, args }: SentWrite) =>
    database.commit(({ a, writers }) => {
      const id = args as string
      writers.rows.set(writer, { id: "0", owner: "ada", writer, number: `${number}`, refusals: "{}" } as ModelRow)
      a.rows.set(id, name === "add" ? { id, owner: "ada", n: "9", note: null } : { ...a.rows.get(id)!, note: "!" })
    })
  const send = (write: SentWrite) =>
    new Promise<Response>((resolve) =>
      sent.push(() => {
        commit(write)
        resolve(new Response())
      }),
    )
  const apply = () => {
    for (const it of sent.splice(0)) it()
  }
  return { writes: createWrites(client, { guesses, send, organizationClaims: [] }), apply }
}

phoneStory("a kept query never shows a write twice, wherever the app is killed", async (phone, world) => {
  await phone.start()
  const { writes, apply } = writesOf(world)
  const query = world.open("mine")
  await world.run()
  world.queries.clear()
  writes.run("mark", "1")
  await world.run()
  const disks: (typeof phone.records.byOwner)[] = []
  phone.records.after = () => disks.push(structuredClone(phone.records.byOwner))
  apply()
  await world.run(20)
  query.close()
  await world.run()
  phone.records.after = () => {}
  const shown = new Set<string>()
  for (const disk of disks) {
    await world.client.close()
    phone.records.byOwner.clear()
    for (const [owner, records] of disk) phone.records.byOwner.set(owner, records)
    await phone.start()
    world.client.pause()
    world.queries.clear()
    writesOf(world)
    shown.add(await phone.shows())
  }
  shown.delete("loading ")
  assert.deepEqual([...shown], ["cached 1!,2,3,4"])
})

phoneStory("a confirmed write stays in a kept query until that has resumed", async (phone, world) => {
  await phone.start()
  const { writes, apply } = writesOf(world)
  await phone.visit("mine")
  world.open("mine:0:2")
  await world.run()
  world.queries.clear()
  const query = world.client.query("mine", { local: true })
  const hold = () => world.run(400, () => true)
  writes.run("add", "7")
  writes.run("mark", "1")
  await hold()
  const shown = new Set([textOf(query)])
  query.subscribe(() => shown.add(textOf(query)))
  for (let turns = 0; turns < 10; turns++, await hold()) apply()
  assert.deepEqual([writes.pending, [...shown]], [[], ["cached 1!,2,3,4,7"]])
  revokeRow2(world)
  await hold()
  assert.doesNotMatch(textOf(query), /2/)
})

phoneStory("a write that was made offline reaches the kept queries that are not open", async (phone, world) => {
  await phone.start()
  const { writes, apply } = writesOf(world)
  await phone.visit("mine")
  world.client.pause()
  writes.run("add", "7")
  await world.clock.pass(5000)
  world.client.resume()
  await world.run(3000)
  apply()
  await world.run(3000)
  world.client.pause()
  assert.deepEqual([writes.pending, await phone.shows()], [[], "cached 1,2,3,4,7"])
})

// Tabs that share a connection and a store, in a model of a browser. SEED and SEEDS choose other runs.

import assert from "node:assert/strict"
import { test } from "node:test"
import { limitOf } from "../src/keys.js"
import { Browser, scriptWith, type Tab } from "./model/browser.js"
import type { Patch } from "./model/bundle.js"
import { NAMES, nameOf } from "./model/database.js"
import { knownStory, story } from "./model/story.js"
import { throughGateway, tokenOf, World } from "./model/world.js"

const SCRIPT = await scriptWith()
const seeds = Array.from(
  { length: Number(process.env.SEEDS ?? 30) },
  (_, index) => Number(process.env.SEED ?? 0) + index,
)

async function simulate(seed: number, script: string, isNarrowed = false): Promise<number> {
  const world = new World(seed)
  const names = isNarrowed ? ["mine", "notes", "mine:0:1", "numbers:2:1", "numbers:2:2", "others:4:1"] : NAMES
  world.engine.opens = isNarrowed
  const [{ random, engine, clock }, browser] = [world, new Browser(world, script)]
  const any = <Item>(items: Iterable<Item>): Item | undefined => [...items][random([...items].length || 1)]
  const inTab = (action: (tab: Tab) => unknown) => () => {
    const tab = any([...browser.tabs].filter(({ isFrozen }) => !isFrozen))
    return tab && action(tab)
  }
  function openTab() {
    if (browser.tabs.size >= 4) any(browser.tabs)!.crash()
    const tab: Tab = browser.open(random(5) ? "ada" : "ben", [any(names)!], seed % 2 ? { user: () => tab.user } : {})
  }
  function toggle(tab: Tab) {
    if (random(4) < tab.queries.size) tab.close(any(tab.queries)!)
    else tab.query(any(names)!)
  }
  function grow(tab: Tab) {
    const query = any([...tab.queries].filter(({ key }) => limitOf(key)))
    const limit = query ? limitOf(query.key)! + 1 + random(2) : 0
    const check = () => assert(!tab.queries.has(query!) || limitOf(query!.key)! >= limit, "it has not grown")
    const growth = query?.grow(limit).then(check)
    growth?.catch((error) => /closed/.test(`${error}`) || world.errors.push(error))
  }
  /** One tab opens a query just as another closes it. */
  function handOver(tab: Tab) {
    const query = any(tab.queries)
    if (!query) return
    tab.close(query)
    inTab((other) => other.query(nameOf(query.key)))()
  }
  /** All tabs freeze just after a change, and a new one resumes from the store, on a node that lags and does not say so. */
  async function leadFromBehind() {
    await world.run(400)
    world.write()
    await world.run(40)
    const tabs = [...browser.tabs]
    for (const tab of tabs) tab.isFrozen = true
    openTab()
    await clock.pass(1800)
    for (const link of [...engine.links]) {
      link.listen()
      link.advance((least) => least)
      for (const frame of link.outgoing) Object.assign(frame, { behind: false })
      link.deliver()
    }
    for (const tab of tabs) tab.wake()
    await clock.pass(300)
  }
  const actions: [number, () => unknown][] = [
    [24, () => world.write()],
    [30, () => any(engine.requests)?.answer()],
    [20, () => any(engine.links)?.listen()],
    [20, () => any(engine.links)?.advance((least, head) => least + random(head - least + 1))],
    [30, () => any(engine.links)?.deliver(1 + random(8))],
    [30, () => clock.pass(random(8) ? random(60) : random(3000))],
    [8, () => world.run(200 + random(400))],
    [8, inTab(toggle)],
    [3, inTab(handOver)],
    [5, openTab],
    [1, leadFromBehind],
    [3, () => any(browser.tabs)?.crash()],
    [4, inTab((tab) => (tab.isFrozen = true))],
    [8, () => any(browser.tabs)?.wake()],
    [2, inTab((tab) => (tab.document.hidden = !tab.document.hidden))],
    [1, inTab((tab) => browser.tabs.delete(tab) && void tab.client.close())],
    [1, inTab((tab) => tab.signIn(tab.user === "ada" ? "ben" : "ada"))],
    [3, () => any(engine.links)?.cut()],
    [1, () => world.truncate(random(2) ? "a" : "b")],
    [1, () => browser.records.byOwner.clear()],
    [isNarrowed ? 10 : 0, inTab(grow)],
  ]
  const choices = actions.flatMap(([weight, action]) => Array<() => unknown>(weight).fill(action))
  try {
    world.start()
    for (let tabs = 0; tabs < 3; tabs++) openTab()
    for (let step = 0; step < 500; step++) {
      await any(choices)!()
      await clock.pass(0)
      world.judge()
      for (const tab of browser.tabs) tab.judge()
    }
    for (const tab of browser.tabs) tab.wake()
    await browser.agrees(30_000)
    assert(engine.links.size <= new Set(Array.from(browser.tabs, ({ user }) => user)).size, "a user has two links")
    await browser.end()
    await world.end()
    return world.judged
  } finally {
    clock.restore()
  }
}

test("every state that a tab shows or saves is the model's at its position", async (t) => {
  let judged = 0
  for (const seed of seeds) {
    judged += await simulate(seed, SCRIPT).catch((cause) => Promise.reject(new Error(`seed ${seed} failed`, { cause })))
  }
  t.diagnostic(`${judged} results were judged`)
  assert(judged > 500 * seeds.length)
})

test("so it is with narrowed queries, which open on the channel and grow", async () => {
  for (const seed of seeds.filter((_, index) => index % 3 === 0)) {
    await simulate(seed, SCRIPT, true).catch((cause) => Promise.reject(new Error(`seed ${seed} failed`, { cause })))
  }
})

const MUTANTS: Record<string, Patch> = {
  "a tab applies a report from another run": ["follower.ts", "isWelcome && number === 0", "isWelcome"],
  "a tab takes an earlier state from a new leader": [
    "follower.ts",
    "BigInt(resume.cursor!) >= BigInt(own.cursor!)",
    "true",
  ],
  "a tab takes a state that lacks a query which it shows": ["follower.ts", "results.has(key) && !it?.isFinal", "false"],
  "a tab loses a query that the leader closed as it opened it": ["follower.ts", " && !this.#hasCrossed(report)", ""],
  "users share tabs": [
    "keeper.ts",
    "Session(this.client, this.device, owner,",
    'Session(this.client, this.device, "rows ada",',
  ],
  "a leader that was deposed stays connected": ["session.ts", "this.client.core.isLeading) this", "false) this"],
  "a change is not saved": ["format.ts", "unsaved.add(row)", ";"],
  "changes are written to an evicted store": [
    "writer.ts",
    "this.#ledger.plan(this.state), head)",
    "this.#ledger.plan(this.state))",
  ],
}

for (const [name, patch] of Object.entries(MUTANTS)) {
  test(`the simulation fails if ${name}`, async (t) => {
    const script = await scriptWith([patch])
    for (const seed of seeds) {
      const failure = await simulate(seed, script).then(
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

/** It begins with a tab of ada's that leads, and one that follows. */
function tabStory(name: string, tell: (browser: Browser, leader: Tab, follower: Tab) => Promise<void>) {
  const told = async (world: World) => {
    const browser = new Browser(world, SCRIPT)
    const leader = browser.open("ada", ["mine", "least"])
    await browser.agrees()
    const follower = browser.open("ada", ["mine", "others"])
    await browser.agrees()
    assert.deepEqual([leader.isConnected, follower.isConnected, world.firstSyncs], [true, false, 3])
    await tell(browser, leader, follower)
    await browser.end()
  }
  story(name, told, { transport: "websocket" })
}

tabStory("a tab goes on at once when the leader crashes, and downloads nothing", async (browser, leader) => {
  leader.crash()
  await browser.agrees(200)
  assert.equal(browser.world.firstSyncs, 3)
})

knownStory("a reloaded page has the node end its former channel", /another name/, async (world) => {
  const browser = new Browser(world, SCRIPT)
  for (let loads = 0; loads < 2; loads++) {
    const tab = browser.open("ada", ["mine"])
    await browser.agrees()
    tab.crash()
  }
  await browser.end()
  const names = world.engine.log.flatMap((it) => (typeof it !== "string" && it.type === "open" ? it.client : []))
  assert.equal(names.length, 2)
  assert(names[0] === names[1], "its channel has another name")
})

tabStory("a tab goes on within 2 s when the leader freezes, which follows when it wakes", async (browser, leader) => {
  leader.isFrozen = true
  await browser.agrees(1900)
  leader.wake()
  await browser.agrees()
  assert.deepEqual([leader.isConnected, browser.world.firstSyncs], [false, 3])
})

tabStory("a follower that was frozen for long catches up, and deposes nobody", async (browser, leader, follower) => {
  follower.isFrozen = true
  for (let rounds = 0; rounds < 30; rounds++) await browser.agrees()
  follower.wake()
  await browser.agrees()
  assert(leader.isConnected)
})

tabStory("each takeover from a frozen tab is as quick as the first", async (browser, ...tabs) => {
  for (let round = 0; round < 8; round++) {
    const [leader, follower] = round % 2 ? [tabs[1], tabs[0]] : tabs
    leader!.isFrozen = true
    await browser.world.run(1500)
    assert(follower!.isConnected, `takeover ${round} is late`)
    leader!.wake()
    await browser.world.run(2000)
  }
  await browser.agrees()
})

tabStory("tabs that are busy for seconds whenever they begin to lead are given that long", async (browser, ...tabs) => {
  const holder = () => browser.locks.find(({ name, isHeld }) => isHeld && /^sharedview \d+ .*rows/.test(name))?.tab
  const busy = new Map<Tab, number>()
  let [changes, last] = [0, undefined as Tab | undefined]
  for (let time = 0; time < 25_000; time += 50, await browser.world.run(50)) {
    const tab = holder()
    if (tab && tab !== last) {
      ;[last, tab.isFrozen] = [tab, true]
      busy.set(tab, time + 1800)
      changes++
    }
    for (const it of tabs) if (busy.get(it) === time) it.wake()
  }
  assert(changes <= 5, `the leader changed ${changes} times`)
  await browser.agrees()
})

tabStory("tabs that are offline do not keep deposing each other", async (browser, leader, follower) => {
  const { clock, engine } = browser.world
  const holder = () => browser.locks.find(({ name, isHeld }) => isHeld && /^sharedview \d+ .*rows/.test(name))?.tab
  let [changes, last] = [0, holder()]
  assert.equal(last, leader)
  for (let time = 0; time < 120_000; time += 200) {
    for (const link of [...engine.links]) link.cut()
    await clock.pass(200)
    changes += Number(last !== holder())
    last = holder()
  }
  assert(changes <= 2, `the leader changed ${changes} times`)
  const third = browser.open("ada", ["others"])
  await clock.pass(100)
  for (const tab of [leader, follower, third]) for (const { status } of tab.queries) assert.equal(status, "behind")
  await browser.agrees(2000)
})

tabStory("a tab with a good token takes over from one whose token has expired", async (browser, ...tabs) => {
  for (const tab of tabs) tab.crash()
  browser.open("ada", ["mine"], { token: tokenOf("ada", { exp: Date.now() / 1000 - 1 }) }).judge = () => {}
  await browser.world.run(3000)
  browser.open("ada", ["mine"])
  await browser.agrees(5000)
})

const expiringIn = (seconds: number) => ({ token: tokenOf("ada", { exp: Math.floor(Date.now() / 1000) + seconds }) })

for (const [when, seconds, isHidden] of [
  ["has expired", -1, false],
  ["expires", 6, false],
  ["expires while the tab is hidden", 6, true],
] as const) {
  tabStory(`a tab loses no rows and has no error if the leader's token ${when}`, async (browser, ...tabs) => {
    for (const tab of tabs) tab.crash()
    browser.open("ada", ["mine"], expiringIn(seconds)).judge = () => {}
    await browser.world.run(3000)
    const tab = browser.open("ada", ["mine"])
    tab.document.hidden = isHidden
    for (const query of tab.queries) query.subscribe(({ error }) => assert.equal(error, undefined))
    await browser.agrees(8000)
    assert(tab.isConnected)
  })
}

tabStory("a new tab has no error if the leader's token has expired by another clock", async (browser, ...tabs) => {
  for (const tab of tabs) tab.crash()
  const [{ engine }, { token }] = [browser.world, expiringIn(600)]
  const authorize = engine.authorize.bind(engine)
  engine.authorize = (path, given) => (given === token ? undefined : authorize(path, given))
  browser.open("ada", ["mine"], { token }).judge = () => {}
  await browser.world.run(3000)
  const tab = browser.open("ada", ["mine"])
  for (const query of tab.queries) query.subscribe(({ error }) => assert.equal(error, undefined))
  await browser.agrees(8000)
  assert(tab.isConnected)
})

tabStory("tabs whose tokens are all refused do not keep taking over", async (browser, ...tabs) => {
  for (const tab of tabs) tab.crash()
  let [requests, seconds] = [0, 600]
  browser.world.engine.authorize = () => void requests++
  const refused = [1, 2].map(() => browser.open("ada", ["mine"], { token: () => expiringIn(seconds++).token }))
  for (const tab of refused) tab.judge = () => {}
  await browser.world.run(30_000)
  for (const { queries } of refused) for (const { error } of queries) assert.match(`${error}`, /401/)
  assert(requests < 30, `${requests} requests`)
})

for (const [kind, token] of Object.entries({
  "has expired": () => expiringIn(-1).token,
  "is refused, although it has not expired": () => `${tokenOf("ada")}.refused`,
})) {
  tabStory(`an outage does not leave the lead with a tab whose token ${kind}`, async (browser, ...tabs) => {
    for (const tab of tabs) tab.crash()
    const { engine, clock } = browser.world
    const authorize = engine.authorize.bind(engine)
    engine.authorize = (path, given) => (given?.endsWith(".refused") ? undefined : authorize(path, given))
    const good = browser.open("ada", ["mine"])
    await browser.agrees()
    good.judge = browser.open("ada", ["mine"], { token: token() }).judge = () => {}
    await browser.agrees()
    for (let time = 0; time < 10_000; time += 200, await clock.pass(200))
      for (const link of [...engine.links]) link.cut()
    await browser.agrees(20_000)
    assert(good.isConnected)
  })
}

tabStory("a start erases no rows while the sign-in library has yet to name the user", async (browser, ...tabs) => {
  for (const tab of tabs) tab.crash()
  const start = (found?: string) => {
    let user: string | undefined
    const loaded = new Promise((resolve) => setTimeout(resolve, 1000)).then(() => (user = found))
    return browser.open("ada", found ? ["mine"] : [], {
      user: () => user,
      token: () => loaded.then((it) => it && tokenOf(it)),
    })
  }
  const first = start("ada")
  await browser.agrees(3000)
  first.crash()
  const { firstSyncs } = browser.world
  const second = start("ada")
  await browser.agrees(3000)
  assert.equal(browser.world.firstSyncs, firstSyncs)
  second.crash()
  start()
  await browser.world.run(3000)
  assert.equal(browser.records.byOwner.size, 0, "they outlast a sign-out")
})

tabStory("signing out in a follower erases the store, and the leader notices", async (browser, leader, follower) => {
  leader.user = undefined
  leader.judge = () => {}
  await follower.signIn(undefined)
  await browser.world.clock.pass(200)
  assert.equal(browser.records.byOwner.size, 0)
  for (const { rows } of [...leader.queries, ...follower.queries]) assert.deepEqual(rows, [])
})

tabStory("a tab that stays signed in goes on, and saves nothing again", async (browser, _, follower) => {
  browser.tabs.delete(follower)
  void follower.client.close({ erase: true })
  await browser.agrees(3000)
  assert.equal(browser.records.byOwner.size, 0)
})

tabStory("another user's tab shares nothing, and erases only those who have gone", async (browser, ...tabs) => {
  browser.open("ben", ["mine"])
  await browser.agrees()
  assert.deepEqual([browser.world.engine.links.size, browser.records.byOwner.size], [2, 2])
  for (const tab of tabs) tab.crash()
  browser.open("ben", ["mine"])
  await browser.agrees()
  assert.match([...browser.records.byOwner.keys()].join(), /^(?!.*ada).*ben/)
})

tabStory("two users whom `user` does not tell apart are told apart by their tokens", async (browser) => {
  for (const name of ["ada", "ben"]) {
    browser.open(name, ["mine"], { user: () => "anybody" })
    await browser.agrees()
  }
})

tabStory("a follower's `saved` waits for the leader's write, and fails with it", async (browser, leader, follower) => {
  leader.crash()
  const { world, records } = browser
  await browser.agrees()
  const { client } = browser.open("ada", ["mine"])
  await browser.agrees(200)
  await Promise.all([client.saved(), world.clock.pass(90)])
  assert(records.only.get("head")!.includes(`"cursor":"${follower.client.position}"`))
  records.before = () => assert.fail("the disk is full")
  world.errors.push = () => 0
  await browser.agrees()
  await Promise.all([assert.rejects(client.saved(), /disk is full/), world.clock.pass(200)])
  Reflect.deleteProperty(world.errors, "push")
})

tabStory("a follower's window grows by its new rows, beside the leader's smaller one", async (browser, ...tabs) => {
  const lists = tabs.map((tab) => tab.query("numbers:0:1"))
  await browser.agrees()
  await Promise.all([lists[1]!.grow(3), browser.agrees()])
  assert.deepEqual([...lists.map(({ rows }) => rows.length), browser.world.firstSyncs], [1, 3, 4])
  const growth = lists[1]!.grow(4)
  await browser.world.clock.pass(30)
  tabs[0].crash()
  await browser.agrees()
  await growth
  assert.match(lists[1]!.key, /limit=4$/)
})

tabStory("a window that a follower has grown is shown offline by the next tab", async (browser, ...tabs) => {
  const list = tabs[1].query("numbers:0:1")
  await browser.agrees()
  await Promise.all([list.grow(3), browser.agrees(2000)])
  for (const tab of tabs) tab.crash()
  const again = browser.open().query("numbers:0:1")
  await browser.world.clock.pass(200)
  assert.equal(again.status, "behind")
  await again.grow(3)
  assert.deepEqual([again.key, again.rows], [list.key, list.rows])
})

/** Makes twenty commits, lets the tabs see them, does something else, and undoes them. */
async function restore(browser: Browser, meanwhile: () => unknown) {
  const { database, engine } = browser.world
  for (let commits = 0; commits < 19; commits++) browser.world.write()
  await browser.agrees()
  const position = database.head - 20
  await meanwhile()
  database.restore(position)
  for (const link of [...engine.links]) link.cut()
}

for (const frozen of ["nobody", "the leader", "a follower"]) {
  for (const commits of [0, 18, 30]) {
    tabStory(`tabs follow a restore and ${commits} commits, with ${frozen} frozen`, async (browser, ...tabs) => {
      const sleeper = { "the leader": tabs[0], "a follower": tabs[1] }[frozen]
      await restore(browser, () => sleeper && Object.assign(sleeper, { isFrozen: true }))
      if (sleeper === tabs[1]) tabs[0].crash()
      browser.open("ada", ["mine"])
      for (let count = 0; count < commits; count++) browser.world.write()
      await browser.agrees(4000)
      sleeper?.wake()
      await browser.agrees(5000)
    })
  }
}

tabStory("a leader that wakes after a restore gives nobody what was undone", async (browser, leader) => {
  await restore(browser, async () => {
    leader.isFrozen = true
    for (let count = 0; count < 2; count++) browser.open("ada", ["mine"])
    await browser.world.run(4000)
  })
  await browser.agrees(2000)
  leader.wake()
  await browser.agrees(5000)
})

/** Holds up the leader's next write, and signs the follower out. The result lets the write go on. */
async function signOutDuringWrite({ records, world }: Browser, follower: Tab, meanwhile: () => unknown) {
  let proceed: (() => void) | undefined
  records.before = ({ size }) => size > 0 && !proceed && new Promise<void>((resolve) => (proceed = resolve))
  world.write()
  await world.run(400)
  meanwhile()
  await follower.signIn(undefined)
  await world.clock.pass(100)
  assert.equal(records.byOwner.size, 0)
  return proceed!
}

tabStory("a leader that froze in a write does not fill the store again after a sign-out", async (browser, ...tabs) => {
  const [leader, follower] = tabs
  let written = 0
  const proceed = await signOutDuringWrite(browser, follower, () => {
    // A browser may run a woken tab's tasks from the store before its messages.
    for (const channel of browser.channels) {
      const { tab, onmessage } = channel
      if (tab === leader) channel.onmessage = (event) => void setTimeout(() => onmessage!(event), 50)
    }
    leader.isFrozen = true
  })
  browser.records.after = () => (written += browser.records.byOwner.size)
  proceed()
  await browser.world.clock.pass(100)
  leader.wake()
  await browser.world.clock.pass(1000)
  assert.equal(written, 0)
})

tabStory("nor does a leader that was closing", async (browser, leader, follower) => {
  const proceed = await signOutDuringWrite(browser, follower, () => void leader.client.close())
  proceed()
  await browser.world.clock.pass(1000)
  assert.equal(browser.records.byOwner.size, 0)
})

for (const state of ["awake", "frozen"]) {
  tabStory(
    `signing out erases the rows of a tab in another organization, which is ${state}`,
    async (browser, ...tabs) => {
      tabs[1].crash()
      const other: Tab = browser.open("ada", ["mine"], { token: () => other.user && tokenOf("ada", { org: 2 }) })
      await browser.agrees()
      assert.equal(browser.records.byOwner.size, 2)
      Object.assign(other, { user: undefined, judge() {}, isFrozen: state === "frozen" })
      await tabs[0].signIn(undefined)
      await browser.world.clock.pass(500)
      assert.equal(browser.records.byOwner.size, 0)
      other.wake()
      await browser.world.clock.pass(500)
      assert.deepEqual([other.client.state().rows.size, browser.records.byOwner.size], [0, 0])
    },
  )
}

tabStory(
  "a tab whose first token is the next user's does not keep their rows under its own",
  async (browser, ...tabs) => {
    for (const tab of tabs) tab.crash()
    let isOffline = true
    const token = async () => (isOffline ? assert.fail("offline") : tokenOf("ben"))
    browser.open("ben", ["mine"], { user: () => "first", token, onError() {} }).judge = () => {}
    await browser.world.run()
    isOffline = false
    await browser.agrees(3000)
    browser.open("ben", ["mine"], { user: () => "next", token })
    await browser.agrees(3000)
    assert.match([...browser.records.byOwner.keys()].join(), /^(?!.*first).*next/)
  },
)

tabStory("a tab that stayed signed in saves again when its user signs in in another", async (browser, _, follower) => {
  browser.tabs.delete(follower)
  void follower.client.close({ erase: true })
  await browser.agrees()
  browser.open("ada", ["mine"])
  await browser.agrees()
  assert.equal(browser.records.byOwner.size, 1)
})

tabStory("tabs with one `user` share rows only within an organization", async (browser, ...tabs) => {
  for (const tab of tabs) tab.crash()
  let trace = 0
  const open = (claims: object) =>
    browser.open("ada", ["others"], { user: () => "ada", token: () => tokenOf("ada", { ...claims, trace: trace++ }) })
  open({ org_id: 1, jti: 1, iat: 1 })
  await browser.agrees()
  const [same, other] = [open({ org_id: 1, jti: 2, iat: 2 }), open({ org_id: 2 })]
  other.client.onDelta(() => assert(other.isConnected, "it has copied another organization's rows"))
  await browser.agrees(7000)
  assert.deepEqual([same.isConnected, other.isConnected], [false, true])
})

for (const claims of [
  [{ clinic: 1 }, { clinic: 2 }],
  [{ role: "admin" }, { role: "guest" }],
  [{ clinics: [1, 2] }, { clinics: [1] }],
  [{ app: { locale: "en" } }, {}],
  [{ valid_at: 1 }, { valid_at: 2 }],
  [{ ip: "10.0.0.1" }, { ip: "10.0.0.2" }],
  [{ sid: 1 }, { sid: 2 }],
]) {
  tabStory(`tabs with one \`user\` share no rows across ${JSON.stringify(claims)}`, async (browser, ...tabs) => {
    for (const tab of tabs) tab.crash()
    for (const own of claims) {
      const tab = browser.open("ada", ["others"], { user: () => "ada", token: () => tokenOf("ada", own) })
      tab.client.onDelta(() => assert(tab.isConnected, "it has copied rows that its own token may not have"))
      await browser.agrees(7000)
      assert(tab.isConnected, "it is live with a token that the engine has never seen")
    }
  })
}

/** A tab with another role than its leader's saves its rows, and reloads while the engine does not answer. */
async function reloadWithAnotherRole(browser: Browser, isLeaderGone: boolean) {
  const open = (role: string) => browser.open("ada", ["others"], { user: () => "ada", token: tokenOf("ada", { role }) })
  const first = open("guest")
  await browser.agrees()
  const second = open("admin")
  await browser.agrees(7000)
  if (isLeaderGone) first.crash()
  const { firstSyncs } = browser.world
  await browser.agrees(3000)
  await Promise.all([second.client.saved(), browser.world.run()])
  assert.equal(browser.world.firstSyncs, firstSyncs)
  const { position } = second.client
  second.crash()
  const reloaded = open("admin")
  for (let time = 0; time < 5000; time += 100) await browser.world.clock.pass(100)
  assert(reloaded.client.position === position, "it has not found its rows")
}

tabStory("a reload finds the rows of a tab whose claims differed from one that has gone", async (browser, ...tabs) => {
  for (const tab of tabs) tab.crash()
  await reloadWithAnotherRole(browser, true)
})

knownStory("a reload finds the rows of a tab whose claims differ from an open one's", /has not found/, (world) =>
  reloadWithAnotherRole(new Browser(world, SCRIPT), false),
)

tabStory("a tab of a new session does not wait for a leader whose token has expired", async (browser, ...tabs) => {
  for (const tab of tabs) tab.crash()
  const open = (claims: object) => browser.open("ada", ["mine"], { user: () => "ada", token: tokenOf("ada", claims) })
  open({ sid: 1, exp: 1 }).judge = () => {}
  await browser.world.run(3000)
  const tab = open({ sid: 2 })
  await browser.world.run(1000)
  assert.equal(tab.client.status, "live")
})

for (const late of ["leader", "follower"]) {
  tabStory(`tabs share a connection again once the ${late} has the new session too`, async (browser, ...tabs) => {
    for (const tab of tabs) tab.crash()
    const sids = late === "leader" ? [1, 2] : [2, 1]
    for (const at of sids.keys()) {
      browser.open("ada", ["others"], { user: () => "ada", token: () => tokenOf("ada", { sid: sids[at] }) })
      await browser.agrees(7000)
    }
    const { engine, firstSyncs } = browser.world
    assert.equal(engine.links.size, 2)
    sids.fill(2)
    for (let second = 0; second < 10; second++) await browser.world.run()
    browser.world.write()
    await browser.agrees()
    assert.deepEqual([engine.links.size, browser.world.firstSyncs], [1, firstSyncs])
  })
}

tabStory("tabs go on sharing a connection when one with other claims has gone", async (browser, ...tabs) => {
  for (const tab of tabs) tab.crash()
  const open = (role: string) => browser.open("ada", ["others"], { user: () => "ada", token: tokenOf("ada", { role }) })
  const first = open("guest")
  for (let count = 0; count < 2; count++) {
    await browser.agrees(7000)
    open("admin")
  }
  await browser.agrees(7000)
  first.crash()
  for (let second = 0; second < 5; second++) await browser.world.run()
  await browser.agrees()
  assert.equal(browser.world.engine.links.size, 1)
})

tabStory(
  "a tab copies no rows that its leader has brought back from another organization",
  async (browser, ...tabs) => {
    for (const tab of tabs) tab.crash()
    const open = (org: () => number) =>
      browser.open("ada", ["others"], { user: () => "ada", token: () => tokenOf("ada", { org: org() }) })
    let org = 1
    const leader = open(() => org)
    await browser.agrees()
    const follower = open(() => 1)
    await browser.agrees()
    const { position } = follower.client
    org = 2
    void leader.client.refresh()
    await browser.world.run()
    browser.world.write()
    await browser.world.run()
    assert(leader.client.position! > position!)
    org = 1
    void leader.client.refresh()
    // The engine does not answer meanwhile.
    for (let time = 0; time < 1000; time += 100) await browser.world.clock.pass(100)
    assert.equal(follower.client.position, position, "it has copied another organization's rows")
    await browser.agrees()
    assert.equal(browser.world.engine.links.size, 1)
  },
)

tabStory("offline, a tab keeps its rows while its leader switches organization and back", async (browser, ...tabs) => {
  for (const tab of tabs) tab.crash()
  const { clock, engine } = browser.world
  const open = (org: () => number) =>
    browser.open("ada", ["mine"], { user: () => "ada", token: () => tokenOf("ada", { org: org() }) })
  let org = 1
  const leader = open(() => org)
  await browser.agrees()
  const follower = open(() => 1)
  await browser.agrees()
  const [query] = follower.queries
  const { rows } = query!
  assert.notEqual(rows.length, 0)
  for (let time = 0; time < 20_000; time += 100) {
    for (const link of [...engine.links]) link.cut()
    if (time === 1000 || time === 2000) {
      org = 3 - org
      void leader.client.refresh()
    }
    await clock.pass(100)
    assert.deepEqual(query!.rows, rows, `after ${time} ms`)
  }
  browser.world.write()
  await browser.agrees(7000)
})

tabStory("tabs that switch organization together go on sharing", async (browser, ...tabs) => {
  for (const tab of tabs) tab.crash()
  let org = "1"
  for (let count = 0; count < 2; count++) {
    browser.open("ada", ["others"], { user: () => "ada", token: async () => tokenOf("ada", { org }) })
    await browser.agrees()
  }
  for (org of ["2", "3", "4"]) for (let second = 0; second < 7; second++) await browser.world.run()
  await browser.agrees()
  assert.deepEqual([browser.world.engine.links.size, browser.records.byOwner.size], [1, 1])
})

tabStory("tabs with no `user` share no rows if their tokens differ and are no JWTs", async (browser, ...tabs) => {
  for (const tab of tabs) tab.crash()
  // The judge of the store could not tell whose the rows are.
  browser.records.after = () => {}
  const told: unknown[] = []
  for (const sub of ["ada", "ben"]) {
    browser.open(sub, ["mine"], { ...throughGateway(browser.world, sub), onError: (error) => told.push(error) })
    await browser.agrees(7000)
  }
  assert.match(`${told}`, /^(TypeError: there is no JWT[^`]*`user`,?){2}$/)
})

for (const [kind, tokenOf] of Object.entries({
  "another token that is no JWT": (sub: string) => `session-${sub}`,
  "another cookie": () => undefined,
  "another cookie, if `token` returns nothing": () => () => undefined,
})) {
  tabStory(`with no \`user\`, saved rows are not shown under ${kind}`, async (browser, ...tabs) => {
    for (const tab of tabs) tab.crash()
    browser.records.after = () => {}
    const gateway = throughGateway(browser.world, "ada")
    // The gateway gives a channel's shapes the token too.
    const fetch: typeof gateway.fetch = (url, init) =>
      gateway.fetch!(url, { ...init, body: init.body && `${init.body}`.replace("{", '{"token":"session-ada",') })
    const told: unknown[] = []
    const ada = browser.open("ada", [], { ...gateway, fetch, token: tokenOf("ada"), onError: (it) => told.push(it) })
    await browser.world.run()
    const hers = ada.client.query("mine")
    await browser.world.run(3000)
    assert.match(`${hers.status} ${told}`, /^live TypeError: there is no JWT/)
    await Promise.all([ada.client.close(), browser.world.run()])
    ada.crash()
    const offline = () => Promise.reject(new TypeError("fetch failed"))
    const ben = browser.open("ben", [], { token: tokenOf("ben"), fetch: offline, transport: "sse" })
    await browser.world.run()
    const his = ben.client.query("mine")
    assert.deepEqual(his.rows, [])
    await browser.world.run()
    assert.deepEqual([his.status, his.rows], ["loading", []])
  })
}

tabStory("a page that has no token, since nobody is signed in, can open its queries", async (browser) => {
  const mine = browser.open("ben", [], { token: undefined }).client.query("mine")
  await browser.world.run()
  assert.match(`${mine.error}`, /401/)
})

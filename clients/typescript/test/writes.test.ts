// Optimistic writes, in a model of a browser. SEED and SEEDS choose other runs.

import assert from "node:assert/strict"
import { readFileSync } from "node:fs"
import { test } from "node:test"
import type { ClientOptions } from "../src/index.js"
import type { Tables } from "../src/writes.js"
import { knownIssue } from "./helpers.js"
import { Browser, scriptWith } from "./model/browser.js"
import type { Patch } from "./model/bundle.js"
import { tokenOf, World } from "./model/world.js"
import { App, type Writer } from "./model/writing.js"

const SCRIPT = await scriptWith()
const [FIRST, COUNT] = [Number(process.env.SEED ?? 0), Number(process.env.SEEDS ?? 16)]
// In 43, a tab that was frozen hands a new one its old rows. In 103, one crashes between saving a write and telling of it.
// In 331, a tab writes and changes its user before it has asked for a token. In 697, a user comes back to a frozen tab's rows.
const seeds = [...Array.from({ length: COUNT }, (_, index) => FIRST + index), 43, 103, 331, 697]
const offline = () => Promise.reject(new TypeError("fetch failed"))
const savedWrites = ({ browser }: App) =>
  [...browser.records.byOwner.keys()].filter((it) => /^writes .*(?<!floor|claims)$/.test(it))

async function inApp(seed: number, script: string, use: (app: App, world: World) => Promise<void>): Promise<number> {
  const world = new World(seed)
  const app = new App(new Browser(world, script))
  try {
    world.start()
    await use(app, world)
    await app.browser.end()
    await world.end()
    return world.judged
  } finally {
    // After a failure they would go on with real timers.
    for (const tab of app.browser.tabs) tab.crash()
    world.clock.restore()
  }
}

async function writeAtRandom(app: App, world: World) {
  const [{ random, engine, clock }, { browser, route }] = [world, app]
  const any = <Item>(items: Iterable<Item>): Item | undefined => [...items][random([...items].length || 1)]
  const inTab = (action: (writer: Writer) => unknown) => () => {
    const tab = any([...browser.tabs].filter(({ isFrozen }) => !isFrozen))
    return tab && action(app.writers.get(tab)!)
  }
  const routes: App["route"][] = [
    ...[route, route, route, offline],
    (apply) => route(apply).then(offline),
    // The request is applied long after it has failed.
    (apply) => offline().finally(() => setTimeout(apply, random(3000))),
    // Something that is not the API answers.
    async () => new Response("<html>", { status: [200, 404, 502][random(3)] }),
  ]
  const write = inTab((it) => void it.write(`${random(8)}`, random(6) === 0))
  const actions = [
    ...[write, write, write, write],
    ...[40, 200, 800].map((time) => () => world.run(time)),
    () => clock.pass(random(500)),
    () => world.write(),
    () => random(3) || world.truncate("a"),
    () => any(engine.links)?.cut(),
    () => Object.assign(app, { route: random(3) ? (apply: () => Response) => any(routes)!(apply) : offline }),
    () => browser.tabs.size < 3 && app.open(),
    () => random(2) && any(browser.tabs)?.crash(),
    inTab(({ tab }) => Object.assign(tab, { isFrozen: random(3) === 0 })),
    () => any(browser.tabs)?.wake(),
    inTab(({ tab }) => random(4) || tab.signIn(tab.user === "ada" ? "ben" : "ada")),
  ]
  app.open()
  for (let steps = 0; steps < 150; steps++) await any(actions)!()
  app.route = route
  for (const tab of browser.tabs) tab.wake()
  for (const users of [[], ["ada", "ben"]]) {
    for (const user of users) app.open(user)
    await world.run(20_000)
    for (const tab of browser.tabs) assert.deepEqual(app.writers.get(tab)!.pending, [])
  }
  app.judge()
  assert.deepEqual(savedWrites(app), [])
}

test("every state is the database's plus the pending writes, and each write is applied once, in order", async (t) => {
  let judged = 0
  for (const seed of seeds) {
    const failed = (cause: unknown) => Promise.reject(new Error(`seed ${seed} failed`, { cause }))
    judged += await inApp(seed, SCRIPT, writeAtRandom).catch(failed)
  }
  t.diagnostic(`${judged} results were judged`)
  assert(judged > 100 * COUNT)
})

const MUTANTS: Record<string, Patch> = {
  "a guess outlasts its write": ["pending.ts", "number <= Number(", "number < Number("],
  "guesses are not made again when rows change": ["pending.ts", "haveRowsChanged && this.#guessed.length > 0", "false"],
  "rows are shown before the saved writes are read": ["floor.ts", "this.isLoading = true", ""],
  "a refusal passes for a confirmation": ["pending.ts", "given == null ?", "true ?"],
  "all users share their writes": ["author.ts", "subjectIn({ sub })", "undefined"],
  "any answer lets the next write be applied": ["sender.ts", "it.number < number", "false"],
  "a write that was answered is never sent again": ["sender.ts", "&& this.host.isLive()", "&& false"],
  "the writes of two tabs are not put in order": ["outbox.ts", "a.time !== b.time ?", "false ?"],
}

for (const [name, patch] of Object.entries(MUTANTS)) {
  test(`the simulation fails if ${name}`, async (t) => {
    const script = await scriptWith([patch])
    for (const seed of seeds) {
      const failure = await inApp(seed, script, writeAtRandom).catch((error: Error) => error)
      if (typeof failure === "number") continue
      assert(failure instanceof assert.AssertionError, failure)
      return t.diagnostic(`seed ${seed}: ${failure.message.split("\n")[0]}`)
    }
    assert.fail("no seed has noticed")
  })
}

/** Begins with a tab that is live, and the id of one of its rows. */
function story(name: string, tell: (app: App, first: Writer, id: string, world: World) => Promise<void>) {
  test(name, async () => {
    await inApp(3, SCRIPT, async (app, world) => {
      const first = app.open("ada", {
        onError: (error) => /disk|keeps failing/.test(`${error}`) || world.errors.push(error),
      })
      await world.run()
      await tell(app, first, first.queries.mine!.rows[0]!.id as string, world)
    })
  })
}

story("a write is shown at once, and changes no other row's object", async (_, first, id, world) => {
  const { mine } = first.queries
  const [before, keys] = [mine!.rows, mine!.keys]
  const { confirmed } = first.write(id)
  const guessed = mine!.rows
  assert.match(`${guessed[0]!.note}`, / 1$/)
  assert(guessed.length > 1 && guessed.every((row, at) => at === 0 || row === before[at]))
  assert.deepEqual(mine!.keys, keys)
  first.write("no such row")
  assert.equal(mine!.rows, guessed)
  await Promise.all([confirmed, world.run()])
})

story("writes outlast a crash and a night offline, and their refusals are told", async (app, first, id, world) => {
  const { route } = app
  app.route = offline
  for (const isBad of [false, true, false]) first.write(id, isBad)
  await world.clock.pass(100)
  first.tab.crash()
  world.clock.now += 12 * 3_600_000
  const second = app.open()
  await world.clock.pass(1000)
  assert.match(`${second.queries.mine!.rows[0]!.note} ${second.writes.error}`, / 1 2 3 TypeError: fetch failed$/)
  app.route = route
  await world.run(5000)
  assert.match(`${second.queries.mine!.rows[0]!.note}`, / 1 3$/)
  assert.deepEqual([second.refusals, second.writes.error, savedWrites(app)], [["403 not 2"], undefined, []])
})

story("a confirmed write stays saved until the saved rows have it", async (app, first, id, world) => {
  const { records } = app.browser
  records.before = (written) => written.size > 1 && new Promise(() => {})
  await Promise.all([first.write(id).confirmed, world.run()])
  first.tab.crash()
  records.before = () => {}
  const second = app.open()
  await world.clock.pass(500)
  assert.match(`${second.queries.mine!.rows[0]!.note}`, / 1$/)
})

story("rows that may include a pending write wait for the writers' rows", async (app, first, id, world) => {
  first.write(id)
  await world.clock.pass(100)
  first.tab.crash()
  for (const owner of app.browser.records.byOwner.keys())
    if (/^rows/.test(owner)) app.browser.records.byOwner.delete(owner)
  const { queries } = app.open()
  await world.run(1000, ({ pathname }) => pathname.endsWith("writers"))
  assert.deepEqual([queries.mine!.status, app.decided.length], ["loading", 1])
  await Promise.all([queries.mine!.ready, world.run()])
})

story(
  "a new tab takes no rows from before a confirmed write, unless a restore has undone it",
  async (app, first, id, world) => {
    first.tab.isFrozen = true
    const second = app.open()
    await world.run(4000)
    await Promise.all([second.write(id).confirmed, world.run()])
    second.tab.crash()
    for (const link of world.engine.links) link.cut()
    first.tab.wake()
    const third = app.open()
    await world.run(4000)
    assert.match(`${third.queries.mine!.rows[0]!.note}`, / 1$/)
    for (const tab of app.browser.tabs) tab.crash()
    world.database.restore(world.database.head - 1)
    app.made.clear()
    await Promise.all([app.open().queries.mine!.ready, world.run(12_000)])
  },
)

story(
  "writes that a restore undoes before they are confirmed are applied again, in order",
  async (app, first, id, world) => {
    for (const query of Object.values(first.queries)) query.close()
    const { head } = world.database
    for (const _ of [1, 2]) first.write(id)
    await world.clock.pass(500)
    assert.equal(app.decided.splice(0).length, 2)
    world.database.restore(head)
    for (const link of world.engine.links) link.cut()
    await Promise.all([first.write(id).confirmed, world.run(20_000)])
    assert.match(
      `${world.database.result({ name: "mine", user: "ada" }).find((row) => row.id === id)!.note}`,
      /\D 1 2 3$/,
    )
  },
)

story("a guess is not shown on top of its result when another tab has sent the write", async (app, _, id, world) => {
  const isWriters = ({ pathname }: URL) => pathname.endsWith("writers")
  const second = app.open("ada", { token: () => tokenOf("ada", { role: "admin" }) })
  await world.run(1000, isWriters)
  second.write(id)
  assert.match(`${second.queries.mine!.rows[0]!.note}`, / 1$/)
  await world.run(4000, isWriters)
  assert.deepEqual([second.queries.mine!.status, app.decided.length], ["loading", 1])
  await world.run()
  assert.match(`${second.queries.mine!.rows[0]!.note}`, /\D 1$/)
})

const staysLive = (options: Partial<ClientOptions>) =>
  inApp(3, SCRIPT, async (app, world) => {
    const isWriters = ({ pathname }: URL) => pathname.endsWith("writers")
    const page = app.open("ada", options)
    await world.run(1000, isWriters)
    const { mine } = page.queries
    const id = mine!.rows[0]!.id as string
    const { confirmed } = page.write(id)
    world.database.commit(({ a }) => Object.assign(a.rows.get(id)!, { note: "changed" }))
    await world.run(1000, isWriters)
    assert.equal(mine!.rows[0]?.note, "changed 1", "the query is loading again")
    await Promise.all([confirmed, world.run()])
  })

test("a write that is made before the writers have loaded hides no rows, if no store could pass it on", async () => {
  await staysLive({ store: undefined })
})

knownIssue("a saved write that is made before the writers have loaded hides no rows", /loading/, () => staysLive({}))

story("a write that waits for its organization is not guessed in another's rows", async (app, first, id, world) => {
  first.tab.crash()
  let token = tokenOf("ada", { org_id: 1 })
  const { tab, writes, queries } = app.open("ada", { token: () => token, onError: () => {} }, ["org_id"])
  for (const query of Object.values(queries)) query.close()
  const mine = tab.client.query("mine")
  await world.run()
  const { rows } = mine
  app.route = offline
  writes.run("mark", { id, mark: 1 })
  assert.notDeepEqual(mine.rows, rows)
  token = tokenOf("ada", { org_id: 2 })
  await Promise.all([tab.client.refresh(), world.run(20_000)])
  assert.deepEqual([mine.rows, writes.pending.length], [rows, 1])
})

story("a guess that throws half way shows nothing of its write", async (app, first, id, world) => {
  first.tab.crash()
  const { script, client } = app.browser.open("ada", [], { onError: () => {} })
  const set = (tables: Tables, note: string) => {
    tables.update("mine", { id, note })
    if (note === "whole") return
    tables.insert("mine", { id: "new", note })
    throw new Error("half")
  }
  const [writes, mine] = [
    script.createWrites(client, { organizationClaims: [], send: offline, guesses: { set } }),
    client.query("mine"),
  ]
  await world.run()
  writes.run("set", "whole")
  const { rows } = mine
  writes.run("set", "half")
  assert.deepEqual([mine.rows, rows[0]!.note], [rows, "whole"])
})

story(
  "rows that were saved after a restore are shown at the next start, also offline",
  async (app, first, id, world) => {
    const { head } = world.database
    for (const query of Object.values(first.queries)) query.close()
    first.tab.client.query("mine")
    await Promise.all([first.write(id).confirmed, world.run()])
    world.database.restore(head)
    for (const link of world.engine.links) link.cut()
    await world.run(3000)
    first.tab.crash()
    app.made.clear()
    const { queries } = app.open()
    await world.clock.pass(500)
    assert.equal(queries.mine!.status, "behind")
  },
)

story("a write that cannot be saved says so, and is saved when there is room", async (app, first, id, world) => {
  app.route = offline
  app.browser.records.before = () => Promise.reject(new Error("the disk is full"))
  await Promise.all([assert.rejects(first.write(id).saved, /disk is full/), world.run()])
  app.browser.records.before = () => {}
  await world.run(10_000)
  assert.equal(savedWrites(app).length, 1)
})

story("signing out keeps a user's writes for them, and erasing removes them", async (app, first, id, world) => {
  app.route = offline
  first.write(id)
  await Promise.all([first.tab.signIn("ben"), world.run()])
  assert.deepEqual([first.pending, savedWrites(app).length], [[], 1])
  await Promise.all([first.tab.signIn("ada"), world.run()])
  assert.equal(first.pending.length, 1)
  await Promise.all([first.tab.client.close({ erase: true }), world.run()])
  assert.equal(app.browser.records.byOwner.size, 0)
})

story(
  "a write is never sent with another user's token, although `user` has not changed",
  async (app, first, id, world) => {
    const { route } = app
    first.tab.crash()
    const second = app.open("ada", { user: () => "ada", onError: () => {} })
    await world.run()
    app.route = offline
    second.write(id)
    for (const query of Object.values(second.queries)) query.close()
    await world.run()
    ;[app.route, second.tab.user] = [route, "ben"]
    await world.run(5000)
    assert.deepEqual(app.decided, [])
    assert.match(`${second.writes.error}`, /another user/)
    await Promise.all([second.tab.signIn("ada"), world.run(5000)])
    app.judge()
  },
)

story("a write that no token has yet named a user for is not given to the next user", async (app, _, id, world) => {
  const reported: unknown[] = []
  let token: Promise<string> = new Promise(() => {})
  const { tab, writes } = app.open("ada", { token: () => token, onError: (error) => reported.push(error) })
  const { confirmed } = writes.run("mark", { id, mark: 1 })
  token = Promise.resolve(tokenOf("ben"))
  await Promise.all([assert.rejects(confirmed, /dropped/), tab.signIn("ben"), world.run(3000)])
  assert.deepEqual([app.decided, reported.length], [[], 1])
})

story("a write that is made while nobody is signed in fails when somebody does", async (app, first, id, world) => {
  first.tab.crash()
  const { tab, writes } = app.open("", { onError: () => {} })
  let outcome: unknown
  writes.run("mark", { id, mark: 1 }).confirmed.catch((error) => {
    outcome = error
  })
  await world.run()
  await Promise.all([tab.signIn("ada"), world.run()])
  assert.match(`${outcome}`, /nobody was signed in/)
  assert.deepEqual([app.decided, savedWrites(app)], [[], []])
})

for (const [from, to, isRefreshed, author] of [
  ["ada", "ben", true, undefined],
  ["ada", "ben", false, undefined],
  ["ada", "ada", true, "ada"],
  ["", "ben", true, "ben"],
  ["", "ben", false, "ben"],
] as const) {
  const when = isRefreshed ? "while a token is on its way" : "before the client has noticed"
  story(
    `as ${from || "nobody"} becomes ${to}, a write ${when} is ${author ?? "nobody"}'s`,
    async (app, first, id, world) => {
      first.tab.crash()
      let user: string = from
      const now = () => user && tokenOf(user)
      const later = () => new Promise<string>((resolve) => setTimeout(() => resolve(now()), 300))
      const { tab, writes, queries } = app.open(from, { token: isRefreshed ? later : now, onError: () => {} })
      for (const query of Object.values(queries)) query.close()
      await world.run(3000)
      user = to
      if (isRefreshed) void tab.client.refresh()
      let isDropped = false
      writes.run("mark", { id, mark: 1 }).confirmed.catch(() => {
        isDropped = true
      })
      await world.run(3000)
      for (const query of Object.values(app.open("ada").queries)) query.close()
      await world.run(5000)
      assert.deepEqual([app.decided[0]?.user, isDropped], [author, !author])
    },
  )
}

story("a write is not applied as the user whose cookie it comes with", async (app, first, id, world) => {
  const apply = app.apply.bind(app)
  app.apply = (write) => apply(write, tokenOf("ben"))
  const { confirmed } = first.write(id)
  await world.run()
  assert.deepEqual(app.decided, [])
  app.apply = apply
  await Promise.all([confirmed, world.run(3000)])
  const { script, client } = app.browser.open()
  assert.throws(
    () => script.createWrites(client, { organizationClaims: [], url: "/", writers: { url: "/" }, guesses: {} }),
    /a `user`/,
  )
})

story(
  "a new user's write is not taken for the former's while their token is on its way",
  async (app, first, id, world) => {
    first.tab.crash()
    let user = "ada"
    const token = () => new Promise<string>((resolve) => setTimeout(() => resolve(tokenOf(user)), 300))
    const { tab, writes, queries } = app.open("ada", { user: () => user, token, onError: () => {} })
    await world.run(3000)
    for (const query of Object.values(queries)) query.close()
    user = "ben"
    await tab.signIn(user)
    writes.run("mark", { id, mark: 1 })
    await world.run(5000)
    assert.deepEqual([writes.error, writes.pending, app.decided[0]?.user], [undefined, [], "ben"])
  },
)

story("a write waits for its own organization, whatever the token's other claims", async (app, first, id, world) => {
  first.tab.crash()
  let token = tokenOf("ada", { app: { org_id: 1 } })
  const { route } = app
  const { tab, writes, queries } = app.open("ada", { token: () => token, onError: () => {} }, ["/app/org_id"])
  for (const query of Object.values(queries)) query.close()
  await world.run(3000)
  app.route = offline
  writes.run("mark", { id, mark: 1 })
  await world.run()
  ;[app.route, token] = [route, tokenOf("ada", { app: { org_id: 2 } })]
  await Promise.all([tab.client.refresh(), world.run(20_000)])
  assert.equal(app.decided.length, 0)
  assert.match(`${writes.error}`, /organization/)
  token = tokenOf("ada", { app: { org_id: 1 }, role: "admin" })
  await Promise.all([tab.client.refresh(), world.run(60_000)])
  assert.equal(app.decided.length, 1)
})

story("a write that is made while another kind of store loads is sent", async (app, first, id, world) => {
  const saved = first.tab.client.state()
  first.tab.crash()
  const load = () => new Promise<typeof saved>((resolve) => setTimeout(() => resolve(saved), 500))
  const reported: unknown[] = []
  app.open("ada", { store: { load, write: async () => {} }, onError: (error) => reported.push(error) }).write(id)
  await world.run(5000)
  assert.match(reported.join("\n"), /^TypeError: .* a reload loses pending writes$/)
  assert.equal(app.decided.length, 1)
})

story("a write that the API keeps failing on can be cancelled", async (app, first, id, world) => {
  const apply = app.apply.bind(app)
  app.apply = (write, token) =>
    write.number === 1 && write.args ? new Response("", { status: 500 }) : apply(write, token)
  for (const query of Object.values(first.queries)) query.close()
  const stuck = first.writes.run("mark", { id, mark: 0 })
  const next = first.write(id)
  await world.run()
  assert.deepEqual([first.pending.length, first.writes.error?.message], [2, "500"])
  first.writes.cancel(first.writes.pending[0]!.id)
  await Promise.all([assert.rejects(stuck.confirmed, /cancelled/), next.confirmed, world.run(3000)])
})

story("arguments come back from the store as they were, or are refused", async (app, first, _, world) => {
  const run = (writer: Writer, args: unknown) => writer.writes.run("mark", args as never)
  for (const query of Object.values(first.queries)) query.close()
  for (const bad of [new Map(), new ArrayBuffer(1), [Number.NaN], { it: () => {} }])
    assert.throws(() => run(first, bad), /must be JSON/)
  assert.throws(() => first.writes.run("toString" as "mark", { id: "", mark: 0 }), /no write called/)
  app.route = offline
  const args = { id: "1", 7: [2n ** 70n, "5", null], at: new Date(0), text: "1970-01-01T00:00:00.000Z \0\ud800" }
  await Promise.all([run(first, args).saved, world.run()])
  const second = app.open()
  for (const query of Object.values(second.queries)) query.close()
  await world.run()
  assert.deepEqual(second.pending, [args])
})

story("the recorded writes of format 1 are sent", async (app, first, _, world) => {
  const { owner, head } = JSON.parse(readFileSync(new URL("recorded/writes-1.json", import.meta.url), "utf8"))
  first.tab.crash()
  app.browser.records.byOwner.set(owner, new Map([["head", head]]))
  for (const mark of [1, 2]) app.made.set(mark, { user: "ada", isSaved: true, follows: [mark - 1] })
  app.open()
  await world.run(5000)
  app.judge()
})

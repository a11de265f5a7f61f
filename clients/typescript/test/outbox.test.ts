// Each way in which a saved write could be lost, repeated, overtaken or misfiled. delivery.test.ts mixes them at random.

import assert from "node:assert/strict"
import { readFileSync } from "node:fs"
import { test } from "node:test"
import { knownIssue, sign } from "./helpers.js"
import { scriptWith } from "./model/browser.js"
import type { ModelRow } from "./model/database.js"
import { type Delivery, deliver, direct, offline, type Page, type Session, tokenFor } from "./model/delivery.js"
import { ENGINE } from "./model/engine.js"
import { throughGateway, type World } from "./model/world.js"

const SCRIPT = await scriptWith()
const [ADA, BEN] = [{ sub: "ada" }, { sub: "ben" }]
const DAY = 86_400_000

const story = (name: string, tell: (api: Delivery, world: World) => Promise<void>) =>
  test(name, () => deliver(3, SCRIPT, tell))

/** Makes a write that is saved and does not reach the API, which is left offline. */
async function writeOffline(api: Delivery, page: Page): Promise<Page> {
  const { world } = api.browser
  await world.run()
  api.route = offline
  await Promise.all([page.write().saved, world.run()])
  return page
}

async function goOnline(api: Delivery, expected: number[], time = 15_000) {
  api.route = direct
  await api.browser.world.run(time)
  assert.deepEqual(api.marks, expected)
}

// Whose a write is

for (const [from, to, hasUser] of [
  [{}, { org_id: "acme" }],
  [{ org_id: "acme" }, {}],
  [{ clinic: 1 }, { clinic: 2 }],
  [{ app: { companyId: 1, role: "a" } }, { app: { companyId: 2, role: "a" } }],
  [{ organization: ["acme"] }, { organization: ["rival"] }],
  [{ company_id: 1 }, { company_id: 2 }, true],
  [{ organization: { acme: {} } }, { organization: { rival: {} } }],
  [{ organization: { acme: { roles: ["a"] } } }, { organization: { rival: { roles: ["a"] } } }, true],
] as [Session, Session, boolean?][]) {
  story(`a write under ${JSON.stringify(from)} waits under ${JSON.stringify(to)}`, async (api) => {
    const page = await writeOffline(api, api.open({ ...ADA, ...from }, hasUser ? { user: () => "ada" } : {}))
    page.become({ ...ADA, ...to })
    await goOnline(api, [])
    assert.match(`${page.writes.error}`, /organization/)
    page.become({ ...ADA, ...from, role: "admin", email: "new", sid: "new", updatedAt: 5 })
    await goOnline(api, [1])
  })
}

story("a claim that differs in every token holds no write, nor does one that the app leaves out", async (api) => {
  let count = 0
  const page = await writeOffline(api, api.open(ADA, { token: () => tokenFor({ ...ADA, count: count++ }) }))
  await goOnline(api, [1])
  page.crash()
  ;(await writeOffline(api, api.open({ ...ADA, theme: "dark" }))).crash()
  api.open({ ...ADA, theme: "light" }, {}, { organizationClaims: ["company"] })
  await goOnline(api, [1, 2])
})

story("with `user`, a write outlasts a change of issuer if the app leaves that claim out", async (api) => {
  const user = () => "ada"
  ;(await writeOffline(api, api.open({ ...ADA, theme: "dark", iss: "old" }, { user }))).crash()
  api.open({ ...ADA, theme: "light", iss: "new" }, { user }, { organizationClaims: ["company"] })
  await goOnline(api, [1])
})

story("another issuer's user is another user, whichever claims the app names", async (api) => {
  const page = api.open({ ...ADA, iss: "staff" }, {}, { organizationClaims: ["company"] })
  ;(await writeOffline(api, page)).become({ ...ADA, iss: "guests" })
  await goOnline(api, [])
  assert.deepEqual(page.pending, [])
  page.become({ ...ADA, iss: "staff" })
  await goOnline(api, [1])
})

story("a tab with an older token sends another tab's write only if it has the same rights", async (api) => {
  const older = api.open({ ...ADA, iat: 1, sid: 1, role: "member" })
  ;(await writeOffline(api, api.open({ ...ADA, iat: 2, sid: 2, role: "member" }))).crash()
  await goOnline(api, [1])
  ;(await writeOffline(api, api.open({ ...ADA, iat: 3, role: "admin" }))).crash()
  await goOnline(api, [1])
  assert.match(`${older.writes.error}`, /newer token/)
  older.become({ ...ADA, iat: 4, role: "guest" })
  await goOnline(api, [1, 2])
})

story("the app can name a claim that would not count, at any depth", async (api) => {
  const page = api.open({ ...ADA, app: { scope: "acme" } }, {}, { organizationClaims: ["app.scope"] })
  ;(await writeOffline(api, page)).become({ ...ADA, app: { scope: "rival" } })
  await goOnline(api, [])
})

for (const [kind, tokenOf] of Object.entries({
  "with no `sub`": (role: string) => sign("key", { role }),
  "that cannot be read": String,
})) {
  story(`two tokens ${kind} name two users if they differ`, async (api, world) => {
    const open = (name: string) => api.open(ADA, { token: tokenOf(name), fetch: offline, transport: "sse" })
    ;(await writeOffline(api, open("ada"))).crash()
    const pages = ["ada", "ben"].map(open)
    await world.run()
    assert.deepEqual(
      pages.map(({ pending }) => pending),
      [[1], []],
    )
  })
}

story("a write that is made while the organization changes is not filed in the new one", async (api, world) => {
  let session = { ...ADA, company: "acme" }
  const page = api.open(session, {
    token: () => new Promise((resolve) => setTimeout(() => resolve(tokenFor(session)), 300)),
  })
  await world.run(3000)
  session = { ...ADA, company: "rival" }
  page.become(session)
  await Promise.all([assert.rejects(page.write().saved, /await refresh/), goOnline(api, [])])
})

story("a write is for the organization that was shown, although another tab has just switched", async (api, world) => {
  let session = { ...ADA, company: "acme" }
  const page = api.open(session, { token: () => tokenFor(session) })
  await world.run(3000)
  session = { ...ADA, company: "rival" }
  page.write()
  await goOnline(api, [])
  assert.match(`${page.writes.error}`, /organization/)
  session = { ...ADA, company: "acme" }
  await goOnline(api, [1])
  api.judge()
})

for (const how of ["lapsed", "offline", "offline on a later visit"]) {
  story(`a write that was made ${how} is not given to the user who signs in in another tab`, async (api, world) => {
    let cookie: Session | undefined = how === "offline" ? undefined : ADA
    const options = { user: () => "first@example.com", token: async () => (cookie ? tokenFor(cookie) : offline()) }
    let page = api.open(ADA, options)
    await world.run()
    cookie = how === "lapsed" ? {} : undefined
    if (how === "lapsed") page.become(ADA)
    else {
      page.crash()
      page = api.open(ADA, options)
    }
    await writeOffline(api, page)
    cookie = BEN
    await goOnline(api, [], 30_000)
    assert.match(`${page.writes.error}`, /another user/)
    cookie = ADA
    if (how === "offline") api.open(ADA, options)
    else page.become(ADA)
    await goOnline(api, [1], 30_000)
    api.judge()
  })
}

story("a write is not given to the user of a first token that came late", async (api, world) => {
  let cookie: Session | undefined
  const options = { user: () => 7, token: async () => (cookie ? tokenFor(cookie) : offline()) }
  const page = api.open(ADA, options)
  await world.run()
  cookie = BEN
  await world.run(3000)
  await writeOffline(api, page)
  await goOnline(api, [])
  cookie = ADA
  api.open(ADA, options)
  await goOnline(api, [1])
  api.judge()
})

story(
  "a page makes no write if its `user` had another `sub`, and the next is not held up by that one's",
  async (api, world) => {
    const options = { user: () => 7 }
    ;(await writeOffline(api, api.open(ADA, options))).crash()
    const torn = api.open(BEN, options)
    await world.run()
    await assert.rejects(torn.write().saved, /another user/)
    torn.crash()
    const next = await writeOffline(api, api.open(BEN, options))
    await goOnline(api, [3])
    assert.match(`${next.pending} ${next.writes.error}`, /^1 .*another user/)
  },
)

story("with `author`, a stale `user` misfiles no write on a device that remembers nothing", async (api) => {
  const open = (cookie: Session) =>
    api.open(ADA, { user: () => 7, token: () => tokenFor(cookie) }, { author: () => "ada" })
  const stale = open(BEN)
  stale.write()
  await goOnline(api, [])
  stale.crash()
  // The first page finds that its `user` had another `sub`, and the next begins afresh.
  for (let loads = 0; loads < 2; loads++, await api.browser.world.run(15_000)) open(ADA)
  await goOnline(api, [1])
  api.judge()
})

story("a write is not given to the user of rows that another tab has fetched with a late token", async (api, world) => {
  let cookie: Session | undefined
  api.open(ADA, { user: () => 7, token: async () => (cookie ? tokenFor(cookie) : offline()) })
  await world.run()
  cookie = BEN
  await world.run(3000)
  await writeOffline(api, api.open(ADA, { user: () => 7, token: offline }))
  await goOnline(api, [])
})

story("writes go on if the app names its next user before it has their token", async (api, world) => {
  let user = 1
  const page = api.open(ADA, { user: () => user })
  await world.run()
  user = 2
  page.become({})
  await world.run()
  page.become(BEN)
  await writeOffline(api, page)
  await goOnline(api, [1])
})

story("after a start offline, a write is for the organization of the last visit", async (api, world) => {
  let cookie: Session | undefined = { ...ADA, company: "acme" }
  const options = { user: () => "ada/acme", token: async () => (cookie ? tokenFor(cookie) : offline()) }
  const first = api.open(ADA, options)
  await world.run()
  first.crash()
  cookie = undefined
  await writeOffline(api, api.open(ADA, options))
  cookie = { ...ADA, company: "rival" }
  await goOnline(api, [])
  cookie = { ...ADA, company: "acme" }
  await goOnline(api, [1], 30_000)
})

story("a `user` that returns a promise does not show one user's writes to the next", async (api, world) => {
  const open = (sub: string) => api.open({ sub }, { user: (async () => sub) as never })
  await writeOffline(api, open("ada"))
  const his = open("ben")
  await world.run()
  assert.equal(his.writes.pending.length, 0, "Ben is shown Ada's write")
  await goOnline(api, [1])
  api.judge()
})

story("a write that nobody is signed in for does not say that it is saved", async (api, world) => {
  const page = api.open(ADA)
  await world.run()
  page.become({})
  await world.run()
  await Promise.all([assert.rejects(page.write().saved, /nobody was signed in/), world.run()])
})

story("writes go on when the app gains a `user`, and are reported under another issuer", async (api, world) => {
  ;(await writeOffline(api, api.open(ADA))).crash()
  const other = api.open({ ...ADA, iss: "new" })
  await goOnline(api, [])
  assert.match(`${other.pending}${other.told}`, /^Error: the device has pending writes/)
  other.erase()
  await world.run()
  api.open(ADA, { user: () => 7 })
  await goOnline(api, [1])
})

story("a write that waits for another issuer can be cancelled, and then holds up no other", async (api, world) => {
  ;(await writeOffline(api, api.open({ ...ADA, iss: "old" }, { user: () => 7 }))).crash()
  const page = api.open({ ...ADA, iss: "new" }, { user: () => 7 })
  await world.run()
  page.cancel(1)
  page.write()
  await goOnline(api, [2])
  assert.deepEqual(api.stored, [])
})

for (const [sameApi, outcome] of [
  [true, "follows its API to another engine"],
  [false, "is not sent to another server, and waits for its own"],
]) {
  story(`a write ${outcome}`, async (api, world) => {
    const told: unknown[] = []
    function open(url: string, apiUrl: string) {
      const fetch: typeof world.engine.fetch = (to, init) =>
        to === apiUrl
          ? api.route(() => api.apply(JSON.parse(`${init!.body}`), tokenFor(ADA)), undefined as never)
          : world.engine.fetch(`${to}`.replace(url, ENGINE), init)
      const tab = api.browser.open("ada", [], { url, fetch, onError: (error) => told.push(error) })
      return {
        tab,
        writes: tab.script.createWrites(tab.client, { url: apiUrl, guesses: { mark(_, _args: object) {} } }),
      }
    }
    api.route = offline
    const first = open(ENGINE, "/eu")
    await Promise.all([first.writes.run("mark", { mark: 1 }).saved, world.run()])
    first.tab.crash()
    const second = open("http://second.test", sameApi ? "/eu" : "/us")
    second.writes.run("mark", { mark: 2 })
    await goOnline(api, sameApi ? [1, 2] : [2])
    assert.match(`${second.writes.pending}${told}`, sameApi ? /^$/ : /^Error: the device has pending writes/)
    open(ENGINE, "/eu")
    await goOnline(api, sameApi ? [1, 2] : [2, 1])
  })
}

story("a write goes to the `url` for which it was made, and can be cancelled if that is gone", async (api, world) => {
  const posted: string[] = []
  function open(url: string) {
    const fetch: typeof world.engine.fetch = (to, init) => {
      if (!to.startsWith("/")) return world.engine.fetch(to, init)
      const write = JSON.parse(`${init.body}`)
      if (write.args?.mark === 2) return offline()
      return api.route(() => api.apply(write, tokenFor(ADA)).finally(() => posted.push(to)), write)
    }
    const tab = api.browser.open("ada", [], { fetch })
    return { tab, writes: tab.script.createWrites(tab.client, { url, guesses: { mark(_, _args: object) {} } }) }
  }
  api.route = offline
  const first = open("/acme")
  for (const mark of [1, 2]) await Promise.all([first.writes.run("mark", { mark }).saved, world.run()])
  first.tab.crash()
  const { writes } = open("/rival")
  writes.run("mark", { mark: 3 })
  await goOnline(api, [1])
  void writes.cancel(writes.pending[0]!.id)
  await goOnline(api, [1, 3])
  assert.deepEqual(posted, ["/acme", "/rival", "/rival"])
})

story("an object in the claims that has only gained a member holds no write", async (api) => {
  const page = await writeOffline(api, api.open({ ...ADA, user_metadata: {}, access: { a: { roles: [] } } }))
  page.become({ ...ADA, user_metadata: { name: "Ada" }, access: { a: { roles: [] }, b: { roles: [] } } })
  await goOnline(api, [1])
})

// Cancelling and erasing

story("a write for which `author` gave a wrong id can be cancelled, and then holds up no other", async (api) => {
  let id = "loading"
  const page = await writeOffline(api, api.open(ADA, {}, { author: () => id }))
  id = "ada"
  page.write()
  await goOnline(api, [])
  page.cancel(1)
  await goOnline(api, [2])
})

story("a cancellation holds in another tab, and after a reload", async (api, world) => {
  const [first, second] = [await writeOffline(api, api.open(ADA)), api.open(ADA)]
  await world.run()
  first.cancel(1)
  await world.run()
  first.crash()
  const third = api.open(ADA)
  await world.run()
  await goOnline(api, [])
  assert.deepEqual([second.told, third.told, api.stored], [["Refusal: cancelled"], ["Refusal: cancelled"], []])
})

story("signing out erases no write that `pending` has not listed", async (api, world) => {
  const options = { user: () => "ada" }
  const page = await writeOffline(api, api.open(ADA))
  page.become(BEN)
  await world.run()
  page.erase()
  await world.run()
  api.open(ADA, options).erase()
  const slow = api.open(ADA, options)
  assert.deepEqual(slow.pending, [])
  await world.run()
  await Promise.all([slow.tab.client.close({ erase: true }), world.run()])
  api.open(ADA)
  await goOnline(api, [1])
})

story("a write that one tab has erased is not applied by another", async (api, world) => {
  api.open(ADA)
  ;(await writeOffline(api, api.open(ADA))).erase()
  await world.run()
  await goOnline(api, [], 30_000)
})

story("an erased write is not applied although it shares a record with one that must stay", async (api, world) => {
  const page = api.open(ADA)
  await world.run()
  api.cutOffStandby()
  await Promise.all([page.write().confirmed, page.write().saved, world.run()])
  page.erase()
  await world.run()
  api.promoteStandby()
  api.open(ADA)
  await goOnline(api, [1])
})

story("a cancellation outlasts its write if the store fails during an erasure", async (api, world) => {
  const [{ records }, page] = [api.browser, await writeOffline(api, api.open(ADA))]
  const [[kept], write] = [api.stored, records.write.bind(records)]
  records.write = (owner, ...given) => (owner === kept ? offline() : write(owner, ...given))
  page.cancel(1)
  await world.run()
  page.erase()
  await world.run()
  api.open(ADA)
  await goOnline(api, [])
})

story("an open tab delivers its writes although the browser has emptied the store", async (api) => {
  await writeOffline(api, api.open(ADA))
  api.browser.records.byOwner.clear()
  await goOnline(api, [1], 30_000)
})

story(
  "writes that the browser has emptied from the store are refused if a later one goes first",
  async (api, world) => {
    const page = api.open(ADA)
    await world.run()
    await Promise.all([page.write().confirmed, world.run()])
    api.route = offline
    const outcomes = [page.write(), page.write()].map(({ confirmed }) => confirmed.then(() => "confirmed", String))
    await world.run()
    api.browser.records.byOwner.clear()
    await writeOffline(api, page)
    page.tab.isFrozen = true
    api.open(ADA)
    await goOnline(api, [1, 4])
    page.tab.wake()
    await goOnline(api, [1, 4], 30_000)
    assert.deepEqual(page.pending, [])
    for (const outcome of outcomes) assert.match(await outcome, /^Refusal: .*lost/)
  },
)

story("a write that a failover has undone is not covered by a later one's number", async (api, world) => {
  const page = api.open(ADA)
  await world.run()
  api.cutOffStandby()
  await Promise.all([page.write().confirmed, world.run()])
  api.browser.records.byOwner.clear()
  await writeOffline(api, page)
  page.tab.isFrozen = true
  // The model's engine lets a client follow a restore only if it has a second query.
  api.open(ADA).tab.client.query("mine")
  await world.run(15_000)
  // The new tab has seen a row that says 1, and Postgres no longer has it when the request arrives.
  api.route = (apply) => {
    api.promoteStandby()
    return apply()
  }
  await world.run(30_000)
  page.tab.wake()
  await goOnline(api, [2], 30_000)
  assert.match(`${world.database.result({ name: "writers", user: "ada" })[0]!.refusals}`, /^{"1":"[^"]*lost[^"]*"}$/)
})

// Order

for (const call of ["owners", "read"] as const) {
  story(
    `no write is sent while the store's \`${call}\` fails, and none goes first if the clock was set back`,
    async (api, world) => {
      const { records } = api.browser
      ;(await writeOffline(api, api.open(ADA))).crash()
      world.clock.now -= DAY
      Object.assign(records, { [call]: () => Promise.reject(new Error("locked")) })
      const page = api.open(ADA)
      page.write()
      await goOnline(api, [], 60_000)
      assert.match(`${page.writes.error}`, /until the store can be read.*locked/)
      Reflect.deleteProperty(records, call)
      await goOnline(api, [1, 2])
      assert.equal(page.writes.error, undefined)
    },
  )
}

story("a write follows that of a tab which has told nobody of it", async (api) => {
  api.browser.losesNewsOfWrites = true
  const second = api.open(ADA)
  ;(await writeOffline(api, api.open(ADA))).crash()
  second.write()
  await goOnline(api, [1, 2])
})

// Damage

story("a record with any one wrong character is reported to its user, and costs no other write", async (api, world) => {
  const { byOwner } = api.browser.records
  const first = await writeOffline(api, api.open(ADA))
  const [owner] = api.stored
  const text = byOwner.get(owner!)!.get("head")!
  ;(await writeOffline(api, first)).crash()
  for (let at = 0; at < text.length; at++) {
    const damaged = text.slice(0, at) + String.fromCharCode(text.charCodeAt(at) ^ (1 << (at % 7))) + text.slice(at + 1)
    byOwner.set(owner!, new Map([["head", damaged]]))
    for (const session of at === 0 ? [BEN, ADA] : [ADA]) {
      const page = api.open(session)
      await world.clock.pass(300)
      assert.match(`${page.pending} ${page.told}`, session === ADA ? /^2 Error: a saved write is damaged/ : /^ $/)
      page.crash()
    }
  }
  api.open(ADA)
  await goOnline(api, [2])
})

story("a damaged cancellation still holds", async (api, world) => {
  const page = await writeOffline(api, api.open(ADA))
  page.cancel(1)
  await world.run()
  page.crash()
  api.browser.records.byOwner.set(api.stored[1]!, new Map([["head", "damaged"]]))
  const next = api.open(ADA)
  await goOnline(api, [])
  assert.deepEqual([next.told, api.stored], [["Refusal: cancelled"], []])
})

for (const name of ["NotReadableError", "UnknownError"]) {
  story(`a record that always gives ${name} is reported, and later writes go on`, async (api) => {
    const { records } = api.browser
    ;(await writeOffline(api, api.open(ADA))).crash()
    const [[lost], read] = [api.stored, records.read.bind(records)]
    records.read = (owner) => (owner === lost ? Promise.reject(new DOMException("no file", name)) : read(owner))
    const second = await writeOffline(api, api.open(ADA))
    second.crash()
    const third = api.open(ADA)
    await goOnline(api, [2], 30_000)
    assert.match(`${second.told} ${third.told}`, /damaged/)
  })
}

story("writes are sent, and not said to be saved, if damage keeps the store from being listed", async (api, world) => {
  api.browser.records.owners = () => Promise.reject(new Error("database disk image is malformed"))
  const page = api.open(ADA)
  page.write()
  await goOnline(api, [1], 30_000)
  await Promise.all([assert.rejects(page.write().saved, /damaged/), world.run()])
  await goOnline(api, [1, 2])
  assert.match(`${page.told}`, /the store is damaged/)
})

story("two tabs that cannot save do not keep each other trying", async (api, world) => {
  const pages = [api.open(ADA), api.open(ADA)]
  await world.run()
  let attempts = 0
  api.route = offline
  // It gives way in the end, or the model's clock might never move.
  api.browser.records.before = (records) => records.get("head")?.includes('"writes"') && ++attempts < 200 && offline()
  for (const page of pages) await Promise.all([assert.rejects(page.write().saved), world.run(2000)])
  assert(attempts < 100, `${attempts} attempts`)
  api.browser.records.before = () => {}
  await goOnline(api, [1, 2])
})

// The API and Postgres

for (const isReloaded of [false, true]) {
  story(
    `a write whose commit a failover undoes is sent again${isReloaded ? " after a reload" : ""}`,
    async (api, world) => {
      const page = api.open(ADA)
      await world.run()
      api.cutOffStandby()
      await Promise.all([page.write().confirmed, world.run(3000)])
      if (isReloaded) page.crash()
      api.promoteStandby()
      if (isReloaded) api.open(ADA)
      await goOnline(api, [1])
    },
  )
}

for (const isReloaded of [false, true]) {
  story(
    `a write that a failover undoes is not passed in another organization${isReloaded ? " after a reload" : ""}`,
    async (api, world) => {
      const [acme, page] = [{ ...ADA, company: "acme" }, api.open(ADA)]
      page.tab.client.query("mine")
      await world.run()
      api.cutOffStandby()
      await Promise.all([page.write().confirmed, world.run()])
      if (isReloaded) page.crash()
      else page.become(acme)
      const next = isReloaded ? api.open(acme) : page
      next.tab.client.query("mine")
      api.route = (apply) => {
        api.promoteStandby()
        return apply()
      }
      await world.run(100)
      next.write()
      await world.run(30_000)
      await goOnline(api, [])
      assert.match(`${next.pending} ${next.writes.error}`, /^1,2 .*organization/)
      next.become(ADA)
      await goOnline(api, [1])
      next.become(acme)
      await goOnline(api, [1, 2])
      api.judge()
    },
  )
}

story("a write whose answer was lost holds up none in another organization, and leaves the store", async (api) => {
  const page = api.open(ADA)
  api.route = (apply) => apply().then(offline)
  await Promise.all([page.write().confirmed, api.browser.world.run()])
  page.crash()
  const next = api.open({ ...ADA, company: "acme" })
  next.write()
  await goOnline(api, [1, 2])
  assert.deepEqual([api.stored, next.told], [[], []])
  api.judge()
})

story("a 403 with no `refusal` refuses a write only if it lasts", async (api, world) => {
  const page = api.open(ADA)
  for (const time of [5000, 15_000]) {
    api.route = async (apply, { args }) => (args ? new Response("not yours", { status: 403 }) : apply())
    page.write()
    await world.run(time)
    await goOnline(api, [1])
  }
  assert.deepEqual(page.told, ["Refusal: 403 not yours"])
})

story(
  "writes that are older than their writer's deleted row are refused, and not applied again",
  async (api, world) => {
    const first = api.open(ADA)
    await world.run()
    api.browser.records.before = (records) => records.get("head") === null && offline()
    await Promise.all([first.write().confirmed, first.write().confirmed, world.run()])
    first.crash()
    api.browser.records.before = () => {}
    for (const owner of api.browser.records.byOwner.keys())
      if (/^rows/.test(owner)) api.browser.records.byOwner.delete(owner)
    world.clock.now += 91 * DAY
    world.database.commit(({ writers }) => writers.rows.clear())
    const second = api.open(ADA)
    await goOnline(api, [1, 2])
    assert.deepEqual([second.told.filter((it) => /^Refusal: .* 90 days/.test(it)).length, api.stored], [2, []])
  },
)

story("a write that was saved while the clock was a year behind is delivered", async (api, world) => {
  const first = api.open(ADA)
  api.route = (apply) =>
    apply().finally(() =>
      world.database.commit(({ writers: { rows } }) => {
        for (const [key, row] of rows) rows.set(key, { ...row, written_at: new Date(Date.now()).toISOString() })
      }),
    )
  await Promise.all([first.write().confirmed, world.run(3000)])
  first.crash()
  api.route = offline
  world.clock.now -= 365 * DAY
  const second = api.open(ADA)
  await Promise.all([second.write().saved, world.run()])
  second.crash()
  world.clock.now += 365 * DAY
  api.open(ADA)
  await goOnline(api, [1, 2])
})

story("saved rows are shown offline after a crash amid a batch of writes", async (api, world) => {
  const page = api.open(ADA)
  page.tab.query("mine")
  await world.run()
  const [{ records }, write] = [api.browser, api.browser.records.write]
  records.write = (owner, ...given) =>
    /^rows/.test(owner) ? new Promise(() => {}) : write.call(records, owner, ...given)
  api.route = (apply, { number }) => (number === 1 ? apply() : offline())
  await Promise.all([page.write().confirmed, page.write().saved, world.run(2000)])
  page.crash()
  records.write = write
  const query = api.open(ADA, { fetch: offline, transport: "sse" }).tab.query("mine")
  await world.run()
  assert.equal(query.status, "behind")
})

story("a write is still delivered after 80 days offline", async (api, world) => {
  ;(await writeOffline(api, api.open(ADA))).crash()
  world.clock.now += 80 * DAY
  api.open(ADA)
  await goOnline(api, [1])
})

story("writes go on in every tab when the engine no longer refuses the query of the writers", async (api, world) => {
  let isMissing = true
  const fetch: typeof world.engine.fetch = async (...given) =>
    isMissing ? Response.json({ message: "no such table" }, { status: 400 }) : world.engine.fetch(...given)
  const [first, second] = [0, 1].map(() => api.open(ADA, { fetch, transport: "sse" }))
  second!.write()
  await goOnline(api, [])
  assert.deepEqual([`${second!.writes.error}`, first!.told.length], ["QueryError: 400 no such table", 1])
  isMissing = false
  await goOnline(api, [1])
})

// What earlier builds have saved

for (const format of [1, 2]) {
  story(`a recorded outbox of format ${format} is delivered, each write as its author`, async (api) => {
    const recorded = JSON.parse(readFileSync(new URL(`recorded/outbox-${format}.json`, import.meta.url), "utf8"))
    for (const [owner, head] of Object.entries<string>(recorded))
      api.browser.records.byOwner.set(owner, new Map([["head", head]]))
    // Format 2 has a cancellation of the second write.
    const personal = format === 1 ? [1, 2] : [1]
    const page = api.open(ADA)
    await goOnline(api, personal)
    page.become({ ...ADA, org_id: "acme", role: "admin" })
    await goOnline(api, [...personal, 3, 4])
    api.open({ ...BEN, org_id: "acme" }, { user: () => "ben" })
    await goOnline(api, [...personal, 3, 4, 5, 6, 7, 8])
    assert.deepEqual(
      [api.applied.map(({ sub }) => sub), api.stored],
      [api.marks.map((it) => (it < 5 ? "ada" : "ben")), []],
    )
  })
}

/** Saves the write of this mark as the build of format 1 did. */
function saveInFormat1({ browser }: Delivery, urlAndIdentity: string, mark: number, user = '[null,"ada"]') {
  const write = { writer: "w", number: 1, time: Date.now(), name: "mark", args: `{"mark":${mark}}`, kinds: "", user }
  const record = new Map([["head", JSON.stringify({ format: 1, writes: [write] })]])
  browser.records.byOwner.set(`writes ${urlAndIdentity} w`, record)
  return record
}

story("a write of format 1 is delivered for its `user`, although that build could not read the token", async (api) => {
  saveInFormat1(api, `${ENGINE} user "ada"`, 1, "[null,null]")
  api.open({ ...ADA, iss: "https://id.test" }, { user: () => "ada" })
  await goOnline(api, [1])
})

story("a write of format 1 is not sent to another server, and waits for its own", async (api, world) => {
  const url = "http://second.test"
  saveInFormat1(api, `${url} [null,"ada"]`, 7)
  const other = api.open(ADA)
  other.write()
  await goOnline(api, [1])
  assert.match(`${other.pending}${other.told}`, /^Error: the device has pending writes/)
  other.erase()
  await world.run()
  api.open(ADA, { url, fetch: (to, init) => world.engine.fetch(to.replace(url, ENGINE), init) })
  await goOnline(api, [1, 7])
})

/** Whom that build took every token for that was no JWT. */
const OPAQUE = `${ENGINE} {"exp":0,"iat":0,"nbf":0,"jti":0}`

function openThroughGateway(api: Delivery, sub: string, told: unknown[] = []) {
  const onError = (error: unknown) => told.push(error)
  const { script, client } = api.browser.open(sub, [], { ...throughGateway(api.browser.world, sub), onError })
  return script.createWrites(client, { send: (write) => api.apply(write, tokenFor({ sub })), guesses: { mark() {} } })
}

story("a write of format 1 whose token was no JWT goes only with a user who has its writer", async (api) => {
  const record = saveInFormat1(api, OPAQUE, 2, "[null,null]")
  record.set("head", record.get("head")!.replace('"number":1', '"number":2'))
  await api.apply({ writer: "w", number: 1, after: 0, name: "mark", args: { mark: 1 } }, tokenFor(ADA))
  const told: unknown[] = []
  const his = openThroughGateway(api, "ben", told)
  await goOnline(api, [1])
  assert.match(`${his.pending}${told}`, /^Error: the device has pending writes/)
  openThroughGateway(api, "ada")
  await goOnline(api, [1, 2])
  assert.equal(api.applied[1]!.sub, "ada")
})

story("if nobody has that writer, it is named, and a row for it releases the write", async (api, world) => {
  saveInFormat1(api, OPAQUE, 1, "[null,null]")
  const told: unknown[] = []
  openThroughGateway(api, "ada", told)
  await goOnline(api, [])
  const [, writer = "none"] = /Their writers: (\S+)$/.exec(`${told}`) ?? []
  world.database.commit(({ writers }) => {
    writers.rows.set(`ada ${writer}`, { id: "1", owner: "ada", writer, number: "0", refusals: "{}" } as ModelRow)
  })
  await goOnline(api, [1])
})

story("a tab of the build of format 1 is told to wait for each write of format 2", async (api) => {
  const heard: { writer: string; number: number; tenant?: string }[] = []
  const { tab } = api.open(BEN)
  const name = `sharedview "app" writes ${ENGINE} [null,"ada"] `
  api.browser.channels.add({ name, tab, onmessage: ({ data }) => heard.push(...JSON.parse(`${data}`).writes) })
  await writeOffline(api, await writeOffline(api, api.open(ADA)))
  await goOnline(api, [1, 2])
  // That build sends no write whose `tenant` is not its token's, nor any later one until the writer's row has that number.
  const [{ writer } = {}] = api.browser.world.database.result({ name: "writers", user: "ada" })
  assert.deepEqual(
    heard.map((it) => [it.writer, it.number, /^[^/].*reload/.test(`${it.tenant}`)]),
    [1, 2].map((number) => [writer, number, true]),
  )
  tab.crash()
})

story(
  "a build of format 1 that starts later finds a copy of each pending write, and of no other",
  async (api, world) => {
    const { byOwner } = api.browser.records
    // It reads all the records of format 1 that have its prefix.
    const found = () =>
      [...byOwner]
        .filter(([owner, it]) => owner.startsWith(`writes ${ENGINE} [null,"ada"] `) && it.get("head")!.startsWith("{"))
        .flatMap(([, record]) => JSON.parse(record.get("head")!).writes as { number: number; tenant: string }[])
        .map(({ number, tenant }) => [number, /^[^/].*reload/.test(tenant)].join())
    ;(await writeOffline(api, await writeOffline(api, api.open(ADA)))).crash()
    assert.deepEqual(found(), ["1,true", "2,true"])
    const copies = structuredClone([...byOwner].filter(([owner]) => owner.endsWith(" copy")))
    const page = api.open(ADA)
    await goOnline(api, [1, 2])
    assert.deepEqual(found(), [])
    // As if a tab had crashed between the removals of a record and of its copy.
    for (const [owner, record] of copies) byOwner.set(owner, record)
    await writeOffline(api, page)
    assert.deepEqual([found(), page.pending], [["1,true"], [3]])
    page.erase()
    await world.run()
    assert.deepEqual(found(), [])
  },
)

story("a write whose copy the store refuses is in the next copy, so that nothing passes it", async (api) => {
  const { records } = api.browser
  const copied = () =>
    [...records.byOwner]
      .filter(([owner]) => owner.endsWith(" copy"))
      .flatMap(([, record]) => JSON.parse(record.get("head")!).writes as { number: number }[])
      .map(({ number }) => number)
  const { before } = records
  records.before = (given) => assert(!given.get("head")?.startsWith('{"format":1,"writes"'), "the disk is full")
  const page = await writeOffline(api, api.open(ADA))
  assert.deepEqual(copied(), [])
  records.before = before
  await writeOffline(api, await writeOffline(api, page))
  assert.deepEqual(copied(), [1, 2, 3])
  await goOnline(api, [1, 2, 3])
  assert.deepEqual(copied(), [])
})

// What is still open

const openStory = (name: string, reason: RegExp, tell: Parameters<typeof story>[1]) =>
  knownIssue(name, reason, () => deliver(3, SCRIPT, tell))

openStory("a stale `user` is believed on a device that remembers nothing", /as another user/, async (api, world) => {
  api.open(ADA, { user: () => 7, token: () => tokenFor(BEN) }).write()
  await world.run(15_000)
  api.judge()
})

openStory("after a rollback, the build of format 1 can send a newer build's write", /waits for/, async (api) => {
  ;(await writeOffline(api, api.open(ADA))).crash()
  const texts = Array.from(api.browser.records.byOwner.values(), (record) => record.get("head")!)
  const [write] = JSON.parse(texts.find((text) => text.startsWith('{"format":1,"writes":[{'))!).writes
  // That build sends a write only if it names no organization, or the token's. Later writes wait behind it.
  assert.equal(write.tenant, undefined, "the write waits for an organization that no token has")
})

openStory("a wrong digit in a write of format 1 goes unseen", /other values/, async (api, world) => {
  const record = saveInFormat1(api, `${ENGINE} [null,"ada"]`, 1)
  record.set("head", record.get("head")!.replace(":1}", ":3}"))
  api.open(ADA)
  await world.run(15_000)
  assert.deepEqual(api.marks, [], "it was applied with other values")
})

openStory("a write of format 1 waits for good if nothing shows whose it is", /never delivered/, async (api, world) => {
  saveInFormat1(api, OPAQUE, 1, "[null,null]")
  openThroughGateway(api, "ada")
  await world.run(15_000)
  assert.deepEqual(api.marks, [1], "it is never delivered")
})

for (const [company, status] of [
  ["rival", "behind"],
  ["acme", "loading"],
]) {
  story(`after a write in acme, older rows of ${company} are ${status} offline`, async (api, world) => {
    const open = (options = {}) => api.open({ ...ADA, company, role: "viewer" }, options)
    const other = open()
    other.tab.client.query("mine")
    await world.run(3000)
    other.tab.isFrozen = true
    const page = api.open({ ...ADA, company: "acme" })
    await world.run()
    page.write()
    await goOnline(api, [1])
    for (const it of [other, page]) it.crash()
    const mine = open({ fetch: offline, transport: "sse" }).tab.client.query("mine")
    await world.run()
    assert.equal(mine.status, status)
  })
}

// Each way in which a saved write could be lost, repeated, overtaken or misfiled. delivery.test.ts mixes them at random.

import assert from "node:assert/strict"
import { readFileSync } from "node:fs"
import { test } from "node:test"
import type { ClientOptions } from "../src/index.js"
import { decode, encode } from "../src/writes/encoding.js"
import type { SentWrite } from "../src/writes.js"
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

const heldIn = ({ writes }: Page): string[] =>
  writes.held.map(({ args, reason, claims }) => `${Object(args).mark} ${reason} ${claims}`.trim())

// Whose a write is

for (const [from, to, hasUser] of [
  [{}, { org_id: "acme" }],
  [{ org_id: "acme" }, {}],
  [{ clinic: 1 }, { clinic: 2 }],
  [{ app: { companyId: 1, role: "a" } }, { app: { companyId: 2, role: "a" } }],
  [{ organization: ["acme"] }, { organization: ["rival"] }],
  [{ clinic: 1 }, { clinic: 2 }, true],
  [{ orgs: ["acme"] }, { orgs: ["rival", "acme"] }],
  [{ "a/b~": 1 }, { "a/b~": 2 }],
  [
    { "a/b~": 1, a: { "b~": 0 } },
    { "a/b~": 2, a: { "b~": 0 } },
  ],
  [{ company_id: 1 }, { company_id: 2 }, true],
  [{ organization: { acme: {} } }, { organization: { rival: {} } }],
  [{ organization: { acme: { roles: ["a"] } } }, { organization: { rival: { roles: ["a"] } } }, true],
] as [Session, Session, boolean?][]) {
  story(
    `a write under ${JSON.stringify(from)} waits under ${JSON.stringify(to)}${hasUser ? " with `user`" : ""}`,
    async (api) => {
      const [first] = Object.keys({ ...from, ...to })
      const claim = { app: "/app/companyId", orgs: "/orgs/0", "a/b~": "/a~1b~0" }[first!] ?? first!
      const organizationClaims = [{ claim, optional: true }]
      const home = { ...ADA, ...from }
      const page = await writeOffline(api, api.open(home, hasUser ? { user: () => "ada" } : {}, { organizationClaims }))
      page.become({ ...ADA, ...to })
      await goOnline(api, [])
      assert.match(`${page.writes.error}`, /organization/)
      page.become({ ...ADA, ...from, role: "admin", email: "new", sid: "new", updatedAt: 5 })
      await goOnline(api, [1])
    },
  )
}

story("a client cannot write until the app has said which claims name an organization", async (api) => {
  assert.throws(() => api.open(ADA, {}, { organizationClaims: undefined }), /needs `organizationClaims`.*or \[\]/)
  for (const claim of ["", "/", "/a~2", 7 as never])
    assert.throws(() => api.open(ADA, {}, { organizationClaims: [claim] }), /names or JSON pointers/)
})

story(
  "a claim that the app has not named holds no write, whether it changes at each call or at a renewal",
  async (api) => {
    let count = 0
    const page = await writeOffline(api, api.open(ADA, { token: () => tokenFor({ ...ADA, count: count++ }) }))
    await goOnline(api, [1])
    page.crash()
    ;(await writeOffline(api, api.open({ ...ADA, refreshTokenHash1: "a" }))).crash()
    const next = api.open({ ...ADA, refreshTokenHash1: "b" })
    await goOnline(api, [1, 2])
    assert.deepEqual([page.told, next.told], [[], []])
  },
)

story("a device that starts offline knows which writes are held", async (api, world) => {
  ;(await writeOffline(api, api.open({ ...ADA, company: "acme", hash: 1 }))).crash()
  const pages = ["acme", "rival"].map((company) =>
    api.open({ ...ADA, company, hash: 2 }, { fetch: offline, transport: "sse" }),
  )
  await world.run()
  assert.deepEqual(pages.map(heldIn), [[], ["1 organization /company"]])
})

story("a held write is listed, and is released only into the organization that is shown", async (api, world) => {
  const page = await writeOffline(api, await writeOffline(api, api.open({ ...ADA, company: "acme" })))
  page.become({ ...ADA, company: "rival" })
  await world.run()
  assert.deepEqual(heldIn(page), ["1 organization /company", "2 organization /company"])
  page.writes.release(page.writes.held[0]!.id)
  assert.deepEqual(heldIn(page), ["2 organization /company"])
  page.become({ ...ADA, company: "third" })
  await world.run()
  await goOnline(api, [])
  page.become({ ...ADA, company: "rival" })
  await goOnline(api, [1])
  page.cancel(2)
  await goOnline(api, [1])
  assert.deepEqual([api.applied[0]!.company, page.pending, heldIn(page), api.stored], ["rival", [], [], []])
})

story("a claim that the app names and the token lacks is an error, and all claims then count", async (api) => {
  const open = (clinic: number, claim: string) => api.open({ ...ADA, clinic }, {}, { organizationClaims: [claim] })
  const first = await writeOffline(api, open(1, "klinic"))
  assert.match(`${first.told}`, /^TypeError: `organizationClaims` names klinic/)
  first.crash()
  const second = open(2, "klinic")
  await goOnline(api, [])
  assert.match(`${second.writes.error}`, /names klinic/)
  open(1, "clinic")
  await goOnline(api, [1])
})

for (const [claim, isReported] of [
  ["orgId", true],
  ["tenant", false],
] as const) {
  story(`an optional claim that no token has had, such as ${claim}, lets no other claim change`, async (api) => {
    const organizationClaims = [{ claim, optional: true }]
    const page = await writeOffline(api, api.open({ ...ADA, org_id: "acme", sid: 1 }, {}, { organizationClaims }))
    assert.match(`${page.told}`, isReported ? /^TypeError: .*orgId.* It has \/org_id$/ : /^$/)
    page.become({ ...ADA, org_id: "rival", sid: 2, role: "admin" })
    await goOnline(api, [])
    assert.deepEqual(heldIn(page), ["1 organization /org_id"])
    assert.match(`${page.told}`, RegExp(`names ${claim}, .*misspelt`))
    page.become({ ...ADA, org_id: "acme", sid: 3 })
    await goOnline(api, [1])
  })
}

story(
  "a device remembers that a token has had an optional claim, and other claims may then change",
  async (api, world) => {
    const open = (claims: object) =>
      api.open({ ...ADA, ...claims }, {}, { organizationClaims: [{ claim: "org_id", optional: true }] })
    for (const claims of [{ org_id: "acme" }, { hash: 1 }]) {
      const page = open(claims)
      await ("hash" in claims ? writeOffline(api, page) : world.run(3000))
      page.crash()
    }
    const page = open({ hash: 2 })
    await goOnline(api, [1])
    assert.deepEqual(page.told, [])
  },
)

story("with `user`, a write outlasts a change of issuer if the app leaves that claim out", async (api) => {
  const user = () => "ada"
  ;(await writeOffline(api, api.open({ ...ADA, theme: "dark", iss: "old" }, { user }))).crash()
  api.open({ ...ADA, theme: "light", iss: "new" }, { user }, { organizationClaims: [] })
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

for (const claim of ["iat", "exp"]) {
  story(
    `a tab whose token has an older ${claim} sends another tab's write only if it has the same rights`,
    async (api) => {
      const start = Math.floor(Date.now() / 1000) + (claim === "exp" ? 3600 : -60)
      const issued = (turn: number, role: string) => ({ ...ADA, [claim]: start + turn, sid: turn, role })
      const older = api.open(issued(1, "member"))
      ;(await writeOffline(api, api.open(issued(2, "member")))).crash()
      await goOnline(api, [1])
      ;(await writeOffline(api, api.open(issued(3, "admin")))).crash()
      await goOnline(api, [1], 20_000)
      assert.match(`${heldIn(older)} ${older.writes.error}`, /^2 organization .*newer token/)
      older.become(issued(4, "guest"))
      await goOnline(api, [1, 2])
    },
  )
}

for (const [name, claimsFor] of [
  ["app.scope", (scope) => ({ app: { scope } })],
  ["/app/scope", (scope) => ({ app: { scope } })],
  ["/app", (scope) => ({ app: { scope } })],
  ["https://app.test/org", (org) => ({ "https://app.test/org": org })],
  ["/https:~1~1app.test~1a~0b/id", (id) => ({ "https://app.test/a~b": { id } })],
] as [string, (organization: string) => object][]) {
  story(`the app can name the claim ${name}`, async (api) => {
    const home = { ...ADA, company: "acme", ...claimsFor("acme") }
    const page = await writeOffline(api, api.open(home, {}, { organizationClaims: ["company", name] }))
    assert.deepEqual(page.told, [])
    for (const other of [claimsFor("rival"), { company: "rival" }]) {
      page.become({ ...home, ...other })
      await goOnline(api, [])
    }
    page.become({ ...home, hash: 1 })
    await goOnline(api, [1])
  })
}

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

story(
  "with no `sub`, a write outlasts a renewal, and is not shown to a user whom `author` tells apart",
  async (api, world) => {
    const open = (user_id: string, hash: number) =>
      api.open(ADA, { token: sign("key", { user_id, hash }) }, { author: () => user_id, organizationClaims: [] })
    const first = await writeOffline(api, open("ada", 1))
    first.crash()
    const pages = ["ada", "ben"].map((user) => open(user, 2))
    await world.run(3000)
    assert.deepEqual(
      pages.map((page) => [page.pending, heldIn(page)]),
      [
        [[1], []],
        [[], []],
      ],
    )
  },
)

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
    const open = () => api.open(ADA, options, { author: () => "ada" })
    let page = open()
    await world.run()
    cookie = how === "lapsed" ? {} : undefined
    if (how === "lapsed") page.become(ADA)
    else {
      page.crash()
      page = open()
    }
    await writeOffline(api, page)
    cookie = BEN
    await goOnline(api, [], 30_000)
    assert.match(`${page.writes.error}`, how === "offline" ? /401/ : /another user/)
    cookie = ADA
    if (how === "offline") open()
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
  api.open(ADA, options, { author: () => "ada" })
  await goOnline(api, [1])
  api.judge()
})

story(
  "a page makes no write if its `user` had another `sub`, and the next is not held up by that one's",
  async (api, world) => {
    ;(await writeOffline(api, api.open(ADA, { user: () => 7 }, { author: () => "ada" }))).crash()
    const torn = api.open(BEN, { user: () => 7 }, { author: () => "id" })
    await world.run()
    await Promise.all([assert.rejects(torn.write().saved, /another user/), world.run()])
    torn.crash()
    const next = await writeOffline(api, api.open(BEN, { user: () => 7 }, { author: () => "ben" }))
    await goOnline(api, [3])
    assert.match(`${next.pending} ${next.writes.error}`, /^1 .*another user/)
  },
)

story("a write waits if nothing shows that the token is its `user`'s, until the app releases it", async (api) => {
  const stale = api.open(ADA, { user: () => 7, token: () => tokenFor(BEN) })
  stale.write()
  await goOnline(api, [])
  assert.match(`${heldIn(stale)} ${stale.told}`, /^1 user .*give createWrites an `author`/)
  stale.crash()
  const page = api.open(ADA, { user: () => 7 })
  await goOnline(api, [])
  page.writes.release(page.writes.held[0]!.id)
  await goOnline(api, [1])
  api.judge()
})

story("a write that is held since nothing proves its `user` can be cancelled", async (api) => {
  const page = api.open(ADA, { user: () => 7 })
  page.write()
  page.write()
  await goOnline(api, [])
  page.cancel(1)
  await goOnline(api, [])
  assert.deepEqual([page.pending, heldIn(page)], [[2], ["2 user"]])
  page.writes.release(page.writes.held[0]!.id)
  await goOnline(api, [2])
})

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
  const page = api.open(ADA, { user: () => user }, { author: () => ["", "ada", "ben"][user] })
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
  const open = (iss: string) => api.open({ ...ADA, iss }, { user: () => "ada" }, { organizationClaims: ["iss"] })
  ;(await writeOffline(api, open("old"))).crash()
  const page = open("new")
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
        writes: tab.script.createWrites(tab.client, {
          organizationClaims: [],
          url: apiUrl,
          guesses: { mark(_, _args: object) {} },
        }),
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
    return {
      tab,
      writes: tab.script.createWrites(tab.client, {
        organizationClaims: [],
        url,
        guesses: { mark(_, _args: object) {} },
      }),
    }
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

story("a write whose `url` has moved is held, and goes to the present one when it is released", async (api, world) => {
  function open(url: string) {
    const fetch: typeof world.engine.fetch = async (to, init) => {
      if (!to.startsWith("/")) return world.engine.fetch(to, init)
      return to === "/new" ? api.apply(JSON.parse(`${init.body}`), tokenFor(ADA)) : new Response("", { status: 404 })
    }
    const tab = api.browser.open("ada", [], { fetch, onError() {} })
    const guesses = { mark(_: unknown, _args: object) {} }
    return { tab, writes: tab.script.createWrites(tab.client, { url, organizationClaims: [], guesses }) }
  }
  const first = open("/old")
  await Promise.all([first.writes.run("mark", { mark: 1 }).saved, world.run()])
  first.tab.crash()
  const { writes } = open("/new")
  await goOnline(api, [], 20_000)
  assert.match(`${writes.held[0]!.reason} ${writes.held[0]!.message}`, /^organization .* at \/old.*404/)
  writes.release(writes.held[0]!.id)
  await goOnline(api, [1])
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

for (const kept of ["rows ", "writes at", "writes user"]) {
  story(`signing out rejects if "${kept}…" cannot be erased, and can be tried again`, async (api, world) => {
    const [{ records }, page] = [api.browser, await writeOffline(api, api.open(ADA, { user: () => "ada" }))]
    const write = records.write.bind(records)
    records.write = (owner, ...given) => (owner.startsWith(kept) ? offline() : write(owner, ...given))
    assert.deepEqual(page.pending, [1])
    await Promise.all([assert.rejects(page.tab.client.close({ erase: true })), world.run()])
    const others = [...records.byOwner.keys()].filter((owner) => !owner.startsWith(kept))
    assert.deepEqual(others, [])
    records.write = write
    await Promise.all([page.tab.client.close({ erase: true }), world.run()])
    assert.deepEqual([...records.byOwner.keys()], [])
  })
}

story("`refresh` rejects while the rows of a user who has signed out cannot be erased", async (api, world) => {
  const [{ records }, page] = [api.browser, api.open(ADA)]
  const hasRows = () => [...records.byOwner.keys()].some((owner) => /^rows .*ada/.test(owner))
  await world.run()
  records.before = offline
  page.session = {}
  await Promise.all([assert.rejects(page.tab.client.refresh(), /fetch failed/), world.run()])
  assert(hasRows())
  records.before = () => {}
  await Promise.all([page.tab.client.refresh(), world.run()])
  assert(!hasRows())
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
    `a write waits a while for a store whose \`${call}\` fails, and none goes first if the clock was set back`,
    async (api, world) => {
      const { records } = api.browser
      ;(await writeOffline(api, api.open(ADA))).crash()
      world.clock.now -= DAY
      Object.assign(records, { [call]: () => Promise.reject(new Error("locked")) })
      const page = api.open(ADA)
      page.write()
      await goOnline(api, [], 4500)
      assert.match(`${page.writes.error}`, /until the store can be read.*locked/)
      Reflect.deleteProperty(records, call)
      await goOnline(api, [1, 2])
      assert.equal(page.writes.error, undefined)
    },
  )
}

story("a write waits for 15 s and more while another tab blocks the store", async (api) => {
  const { records } = api.browser
  ;(await writeOffline(api, api.open(ADA))).crash()
  records.owners = () => new Promise(() => {})
  api.open(ADA).write()
  await goOnline(api, [], 15_000)
  Reflect.deleteProperty(records, "owners")
  await goOnline(api, [1, 2])
})

story("a write of a short visit is sent although the store cannot be read", async (api, world) => {
  const mend = breakStore(api)
  const page = api.open(ADA)
  await world.run()
  page.write()
  await goOnline(api, [1], 8000)
  mend()
})

/** Returns a function that mends it. */
function breakStore({ browser: { records } }: Delivery): () => void {
  const fail = () => Promise.reject(new Error("database is locked"))
  Object.assign(records, { owners: fail, read: fail, write: fail })
  return () => {
    for (const name of ["owners", "read", "write"]) Reflect.deleteProperty(records, name)
  }
}

for (const fault of ["a stray 200", "an earlier API"]) {
  story(`a saved write is not applied over one that has passed it, despite ${fault}`, async (api, world) => {
    api.isEarlier = fault === "an earlier API"
    ;(await writeOffline(api, api.open(ADA))).crash()
    const [mend, second] = [breakStore(api), api.open(ADA)]
    second.write()
    api.route = async () => new Response("<!doctype html>", { status: api.isEarlier ? 503 : 200 })
    await world.run(40_000)
    assert.deepEqual(heldIn(second), ["2 failing"])
    await goOnline(api, [2])
    second.crash()
    mend()
    const third = api.open(ADA)
    // The API is quicker than the engine.
    await world.clock.pass(3000)
    await goOnline(api, [2])
    assert.deepEqual(heldIn(third), ["1 overtaken"])
  })
}

for (const isEarlier of [false, true]) {
  story(
    `a tab that wakes does not apply its write over a later one${isEarlier ? ", with an earlier API" : ""}`,
    async (api, world) => {
      api.isEarlier = isEarlier
      api.browser.losesNewsOfWrites = true
      const sleeper = await writeOffline(api, api.open(ADA))
      sleeper.tab.isFrozen = true
      const [mend, second] = [breakStore(api), api.open(ADA)]
      second.write()
      await goOnline(api, [2], 30_000)
      second.crash()
      mend()
      sleeper.tab.wake()
      await world.clock.pass(3000)
      await goOnline(api, [2], 30_000)
      assert.deepEqual(heldIn(sleeper), ["1 overtaken"])
    },
  )
}

/** Has the API record the time of each write by a clock that is so far ahead of the device's. */
function withTimes(api: Delivery, lead: number): typeof direct {
  return (apply, { writer }) =>
    apply().finally(() =>
      api.browser.world.database.commit(({ writers: { rows } }) => {
        const written_at = new Date(Date.now() + lead).toISOString()
        for (const [key, row] of rows) if (key.endsWith(` ${writer}`)) rows.set(key, { ...row, written_at } as ModelRow)
      }),
    )
}

for (const [call, isReloaded, setBack, lead = setBack] of [
  ["owners", false, 0],
  ["owners", true, 0],
  ["read", true, DAY],
  ["owners", true, 0, -DAY],
] as [string, boolean, number, number?][]) {
  const name = `if \`${call}\` fails for good, a new write goes, and the saved ones that it has passed are held`
  story(`${name}${isReloaded ? " after a reload" : ""}${lead < 0 ? ", by a fast clock" : ""}`, async (api, world) => {
    const { records } = api.browser
    ;(await writeOffline(api, await writeOffline(api, api.open(ADA)))).crash()
    world.clock.now -= setBack
    const fail = () => Promise.reject(new Error("Encountered full disk while opening backing store"))
    Object.assign(records, { [call]: fail, write: fail })
    let page = api.open(ADA)
    api.route = withTimes(api, lead)
    await Promise.all([page.write().confirmed, world.run(30_000)])
    assert.match(`${api.marks} ${page.writes.error} ${page.told}`, /^3 undefined .*writes are sent without it/)
    if (isReloaded) page.crash()
    for (const name of [call, "write"]) Reflect.deleteProperty(records, name)
    if (isReloaded) page = api.open(ADA)
    // The saved rows know nothing of it, and the API is quicker than the engine.
    await world.clock.pass(3000)
    await world.run(15_000)
    assert.deepEqual([api.marks, heldIn(page)], [[3], ["1 overtaken", "2 overtaken"]])
    assert.match(`${page.told}`, /later ones were sent/)
    page.write()
    await goOnline(api, [3, 4])
    page.cancel(1)
    page.writes.release(page.writes.held.at(-1)!.id)
    await goOnline(api, [3, 4, 2])
    assert.deepEqual([page.pending, api.stored], [[], []])
  })
}

story(
  "a tab that sends a closed tab's write without the store records that it may pass saved ones",
  async (api, world) => {
    const { records } = api.browser
    ;(await writeOffline(api, api.open(ADA))).crash()
    const fail = () => Promise.reject(new Error("Encountered full disk while opening backing store"))
    Object.assign(records, { owners: fail, read: fail, write: fail })
    const [first, second] = [api.open(ADA), api.open(ADA)]
    await world.run(30_000)
    first.write()
    await world.run()
    first.crash()
    await goOnline(api, [2])
    for (const name of ["owners", "read", "write"]) Reflect.deleteProperty(records, name)
    await goOnline(api, [2])
    assert.deepEqual(heldIn(second), ["1 overtaken"])
  },
)

story("a saved write that is sent while an earlier one cannot be read is not overwritten by that", async (api) => {
  const { records } = api.browser
  for (let visits = 0; visits < 2; visits++) (await writeOffline(api, api.open(ADA))).crash()
  const [read, [earlier]] = [records.read.bind(records), api.stored]
  records.read = (owner) => (owner === earlier ? new Promise(() => {}) : read(owner))
  const page = api.open(ADA)
  await goOnline(api, [2], 60_000)
  records.read = read
  await goOnline(api, [2])
  assert.deepEqual(heldIn(page), ["1 overtaken"])
})

for (const unread of ["an earlier write", "a cancellation"]) {
  story(`a client that has given up its store heeds ${unread} that it cannot read`, async (api, world) => {
    const { records } = api.browser
    const first = await writeOffline(api, await writeOffline(api, api.open(ADA)))
    if (unread === "a cancellation") first.cancel(2)
    await world.run()
    first.crash()
    const [read, lost] = [records.read.bind(records), api.stored.at(unread === "a cancellation" ? -1 : 0)]
    records.read = (owner) => (owner === lost ? new Promise(() => {}) : read(owner))
    api.open(ADA)
    api.route = direct
    await world.run(60_000)
    records.read = read
    await goOnline(api, unread === "a cancellation" ? [1] : [1, 2])
  })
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
  await Promise.all([assert.rejects(page.write().saved, /malformed/), world.run()])
  await goOnline(api, [1, 2])
  assert.match(`${page.told}`, /the store cannot be read/)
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

const FAULTS: Record<string, [(api: Delivery) => unknown, RegExp]> = {
  "a gateway's 403": [
    (api) => (api.route = async (apply, { args }) => (args ? new Response("not yours", { status: 403 }) : apply())),
    /403 not yours/,
  ],
  "a handler's failure": [(api) => (api.failure = "permission denied"), /permission denied \(500\)/],
  "an API that cannot be reached while the engine can": [(api) => (api.route = offline), /fetch failed/],
  "a 200 that is not the API's": [(api) => (api.route = async () => new Response()), /does not show the write/],
}
for (const [name, [begin, reason]] of Object.entries(FAULTS)) {
  for (const isCancelled of [false, true]) {
    story(
      `${name} holds a write if it lasts, until ${isCancelled ? "that is cancelled" : "it ends"}`,
      async (api, world) => {
        const page = api.open(ADA)
        await world.run()
        begin(api)
        for (const _ of [1, 2]) page.write()
        await world.run(8000)
        assert.deepEqual([heldIn(page), page.told], [[], []])
        await world.run(100_000)
        assert.deepEqual([heldIn(page)[0], page.pending, page.told.length], ["1 failing", [1, 2], 1])
        for (const told of [page.writes.held[0]!.message, page.told, page.writes.error]) assert.match(`${told}`, reason)
        if (isCancelled) page.cancel(1)
        api.failure = undefined
        await goOnline(api, isCancelled ? [2] : [1, 2], 30_000)
        assert.deepEqual([heldIn(page), page.writes.error, api.stored], [[], undefined, []])
      },
    )
  }
}

story("to be offline holds no write", async (api, world) => {
  const page = await writeOffline(api, api.open(ADA))
  page.crash()
  const next = api.open(ADA, { fetch: offline, transport: "sse" })
  await world.run(60_000)
  assert.deepEqual([next.pending, heldIn(next), next.told], [[1], [], []])
})

story("writes that are older than their writer's deleted row are held, and not applied again", async (api, world) => {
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
  assert.deepEqual(heldIn(second), ["1 old", "2 old"])
  assert.match(`${second.told}`, /90 days/)
  second.cancel(1)
  await goOnline(api, [1, 2])
  assert.deepEqual(heldIn(second), ["2 old"])
  second.cancel(2)
  await goOnline(api, [1, 2])
  assert.deepEqual(api.stored, [])
})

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

for (const hasIat of [false, true]) {
  story(
    `a first write by a clock that is a year behind ${hasIat ? "goes by its token's time" : "is held"}`,
    async (api, world) => {
      const session = { ...ADA, iat: hasIat ? Math.floor(Date.now() / 1000) : undefined }
      world.clock.now -= 365 * DAY
      ;(await writeOffline(api, api.open(session))).crash()
      world.clock.now += 365 * DAY
      const page = api.open(session)
      await goOnline(api, hasIat ? [1] : [])
      assert.deepEqual(heldIn(page), hasIat ? [] : ["1 old"])
      for (const { id } of page.writes.held) page.writes.release(id)
      await goOnline(api, [1])
    },
  )
}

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
  assert.match(`${heldIn(second!)} ${second!.writes.held[0]?.message}`, /^1 failing .*no such table/)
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
    const organizationClaims = [{ claim: "org_id", optional: true }]
    const page = api.open(ADA, {}, { organizationClaims })
    await goOnline(api, personal)
    assert.deepEqual(
      api.stored.filter((owner) => !owner.startsWith("writes at ")),
      [],
      "a record was not migrated",
    )
    page.become({ ...ADA, org_id: "acme", role: "admin" })
    await goOnline(api, [...personal, 3, 4])
    api.open({ ...BEN, org_id: "acme" }, { user: () => "ben" }, { organizationClaims })
    await goOnline(api, [...personal, 3, 4, 5, 6, 7, 8])
    assert.deepEqual(
      [api.applied.map(({ sub }) => sub), api.stored],
      [api.marks.map((it) => (it < 5 ? "ada" : "ben")), []],
    )
  })
}

story("what `abec9e5b` saved is delivered once, each write as its author and in its organization", async (api) => {
  const recorded = JSON.parse(readFileSync(new URL("recorded/outbox-abec9e5b.json", import.meta.url), "utf8"))
  for (const [owner, head] of Object.entries<string>(recorded))
    api.browser.records.byOwner.set(owner, new Map([["head", head]]))
  const session = { ...ADA, role: "admin", nonce: "b", hash: 2, iat: Math.floor(Date.now() / 1000) + 60 }
  const page = api.open({ ...session, company: "acme" })
  // The second is cancelled.
  await goOnline(api, [1, 3])
  assert.deepEqual(heldIn(page), ["4 organization /company"])
  page.become({ ...session, company: "rival" })
  await goOnline(api, [1, 3, 4])
  api.open({ ...BEN, iat: session.iat }, { user: () => 7 }, { author: () => "ben" })
  await goOnline(api, [1, 3, 4, 5])
  const applied = api.applied.map(({ sub, company }) => `${sub} ${company}`)
  assert.deepEqual([applied, api.stored], [["ada acme", "ada acme", "ada rival", "ben undefined"], []])
})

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
  return script.createWrites(client, {
    organizationClaims: [],
    send: (write) => api.apply(write, tokenFor({ sub })),
    guesses: { mark() {} },
  })
}

story("a write of format 1 whose token was no JWT goes only with a user who has its writer", async (api) => {
  const record = saveInFormat1(api, OPAQUE, 2, "[null,null]")
  record.set("head", record.get("head")!.replace('"number":1', '"number":2'))
  await api.apply({ writer: "w", number: 1, after: 0, name: "mark", args: { mark: 1 } }, tokenFor(ADA))
  const told: unknown[] = []
  const his = openThroughGateway(api, "ben", told)
  await goOnline(api, [1])
  assert.match(`${his.pending}${his.held}${told}`, /^Error: the device has pending writes/)
  openThroughGateway(api, "ada")
  await goOnline(api, [1, 2])
  assert.equal(api.applied[1]!.sub, "ada")
})

story("if nobody has that writer, its writes are held without their arguments, and delay no others", async (api) => {
  saveInFormat1(api, OPAQUE, 7, "[null,null]")
  const page = api.open(ADA)
  page.write()
  await goOnline(api, [1])
  assert.deepEqual([heldIn(page), page.pending], [["undefined unknown"], []])
  assert.match(`${page.told}`, /^Error: .*nothing shows whose it is$/)
  page.erase()
  await api.browser.world.run()
  const writes = openThroughGateway(api, "ben")
  await goOnline(api, [1])
  writes.release(writes.held[0]!.id)
  await goOnline(api, [1, 7])
  assert.deepEqual([api.applied[1]!.sub, writes.held, api.stored], ["ben", [], []])
})

/** A page with neither a token nor a `user`. The gateway and the API go by a cookie, which all tabs share. */
function openWithCookie(api: Delivery, cookie: { sub: string }, author?: () => string) {
  const fetch: ClientOptions["fetch"] = (url, init) => {
    const body = init.body && `${init.body}`.replace("{", `{"token":"session-${cookie.sub}",`)
    return throughGateway(api.browser.world, cookie.sub).fetch!(url, { ...init, body })
  }
  const { script, client } = api.browser.open(cookie.sub, [], {
    fetch,
    transport: "sse",
    token: undefined,
    onError() {},
  })
  const send = (write: SentWrite) => api.route(() => api.apply(write, tokenFor(cookie)), write)
  return {
    client,
    writes: script.createWrites(client, {
      organizationClaims: [],
      send,
      author,
      guesses: { mark(_, _args: object) {} },
    }),
  }
}

story("with no token and no `user`, a saved write is not sent with the next user's cookie", async (api, world) => {
  const open = (sub: string) => openWithCookie(api, { sub }, () => sub)
  api.route = offline
  const ada = open("ada")
  await Promise.all([ada.writes.run("mark", { mark: 1 }).saved, world.run()])
  await Promise.all([ada.client.close(), world.run()])
  // `4bf6f264` saved such a write without an `author` too.
  const [owner, record] = [api.stored[0]!, api.browser.records.byOwner.get(api.stored[0]!)!]
  const saved = decode(owner, record.get("head")!)!.writes!
  record.set("head", encode({ writes: saved.map((it) => ({ ...it, authorId: undefined })) }))
  const ben = open("ben")
  ben.writes.run("mark", { mark: 2 })
  await goOnline(api, [2])
  assert.deepEqual([ben.writes.pending, ben.writes.held.map(({ reason }) => reason)], [[], ["unknown"]])
  const { writes } = open("ada")
  await world.run()
  writes.release(writes.held[0]!.id)
  await goOnline(api, [2, 1])
  assert.equal(api.applied[1]!.sub, "ada")
})

story(
  "a write fails if only a cookie would say whose it is, since that can change under its page",
  async (api, world) => {
    const cookie = { ...ADA }
    const { writes } = openWithCookie(api, cookie)
    await world.run()
    api.route = offline
    const failed = assert.rejects(writes.run("mark", { mark: 1 }).confirmed, /give createClient a `token` or a `user`/)
    failed.catch(() => {})
    cookie.sub = "ben"
    await goOnline(api, [])
    await failed
  },
)

story("with only an `author`, a write waits for that user, and delays no other", async (api, world) => {
  const cookie = { ...ADA }
  const first = openWithCookie(api, cookie, () => cookie.sub)
  await world.run()
  api.route = offline
  await Promise.all([first.writes.run("mark", { mark: 1 }).saved, world.run()])
  cookie.sub = "ben"
  first.writes.run("mark", { mark: 2 })
  await goOnline(api, [2])
  assert.deepEqual([first.writes.pending.filter(({ args }) => Object(args).mark === 1), first.writes.held], [[], []])
  await Promise.all([first.client.close(), world.run()])
  openWithCookie(api, ADA, () => "ada")
  await goOnline(api, [2, 1])
  assert.equal(api.applied[1]!.sub, "ada")
})

story("cancelling such a write does not make its writer the user's", async (api, world) => {
  saveInFormat1(api, OPAQUE, 1, "[null,null]")
  const page = api.open(ADA)
  await world.run()
  await Promise.all([page.writes.cancel(page.writes.held[0]!.id), goOnline(api, [])])
  const next = api.open(ADA)
  await goOnline(api, [])
  assert.deepEqual([heldIn(page), heldIn(next), world.database.result({ name: "writers", user: "ada" })], [[], [], []])
})

for (const failing of ["writes at", `writes ${ENGINE}`]) {
  story(`a write of format 1 is delivered once if its migration fails at "${failing}…"`, async (api, world) => {
    const { records } = api.browser
    const write = records.write.bind(records)
    saveInFormat1(api, `${ENGINE} [null,"ada"]`, 1)
    records.write = (owner, ...given) => (owner.startsWith(failing) ? offline() : write(owner, ...given))
    const pages = [api.open(ADA), api.open(ADA)]
    await goOnline(api, [1])
    for (const page of pages) page.crash()
    records.write = write
    api.open(ADA)
    await world.run(15_000)
    assert.deepEqual([api.marks, api.stored], [[1], []])
  })
}

story(
  "what `4bf6f264` saved is shown offline, and is delivered once, each write in its organization",
  async (api, world) => {
    const recorded = JSON.parse(readFileSync(new URL("recorded/store-4bf6f264.json", import.meta.url), "utf8"))
    for (const [owner, record] of Object.entries<object>(recorded))
      api.browser.records.byOwner.set(owner, new Map(Object.entries(record)))
    // That build saved no role and no address, and listed only the names under `organization`.
    const more = { organizationClaims: ["company", "organization"] }
    const acme = {
      ...ADA,
      company: "acme",
      role: "member",
      email: "a@test",
      organization: { acme: { roles: ["a"] } },
      hash: 1,
    }
    api.route = offline
    const first = api.open(acme, { fetch: offline, transport: "sse" }, more)
    const mine = first.tab.query("mine")
    await world.run()
    assert.deepEqual([mine.status, mine.rows.length > 0, first.pending], ["behind", true, [1, 2, 3]])
    first.crash()
    const page = api.open({ ...acme, organization: { rival: { roles: ["a"] } } }, {}, more)
    await goOnline(api, [])
    page.become({ ...acme, hash: 2 })
    await goOnline(api, [1, 3])
    api.open(BEN, { user: () => 7 })
    await goOnline(api, [1, 3, 4], 30_000)
    assert.deepEqual([api.applied.map(({ sub }) => sub), api.stored], [["ada", "ada", "ben"], []])
  },
)

// What is still open

const openStory = (name: string, reason: RegExp, tell: Parameters<typeof story>[1]) =>
  knownIssue(name, reason, () => deliver(3, SCRIPT, tell))

openStory("a write outlasts a false 200 for a commit that a failover undoes", /was lost/, async (api, world) => {
  const page = api.open(ADA)
  await world.run()
  api.cutOffStandby()
  api.route = async (apply) => {
    void apply()
    return new Response("<!doctype html>")
  }
  await Promise.all([page.write().saved, world.run(3000)])
  api.promoteStandby()
  api.route = direct
  await world.run(30_000)
  api.judge()
})

openStory("a wrong digit in a write of format 1 goes unseen", /other values/, async (api, world) => {
  const record = saveInFormat1(api, `${ENGINE} [null,"ada"]`, 1)
  record.set("head", record.get("head")!.replace(":1}", ":3}"))
  api.open(ADA)
  await world.run(15_000)
  assert.deepEqual(api.marks, [], "it was applied with other values")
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

// Whose rows a client holds, while it runs and after a reload.

import assert from "node:assert/strict"
import { deviceStore } from "../src/device.js"
import type { ClientOptions } from "../src/index.js"
import { createWrites } from "../src/writes.js"
import { MemoryStore } from "./helpers.js"
import { PROXY } from "./model/engine.js"
import { MemoryRecords } from "./model/records.js"
import { story } from "./model/story.js"
import { throughGateway, tokenOf, type World } from "./model/world.js"

/** The model's handles name the user and the team for whom a query was fetched. */
const handles = ({ client }: World) => Array.from(client.state().queries.values(), (it) => it!.handle).join()

for (const kind of ["a named shape", "a proxy"]) {
  for (const answer of ["at once", "later"]) {
    story(`${kind} follows a new claim with no refresh, if the token comes ${answer}`, async (world) => {
      let team = "1"
      const text = () => tokenOf("ada", { team })
      const client = world.start({ token: answer === "later" ? async () => text() : text, store: undefined })
      const query = kind === "a proxy" ? client.query({ url: `${PROXY}/others` }) : client.query("others")
      await world.run()
      for (team of ["2", "3", "4"]) {
        await world.run(7500)
        assert.match(`${query.status} ${handles(world)}`, RegExp(`^live others ada${team} `))
      }
    })
  }
}

story("a checkpoint under an old ticket does not confirm a proxy's rows", async (world) => {
  let team = "1"
  const client = world.start({ token: () => tokenOf("ada", { team }), store: undefined })
  const query = client.query({ url: `${PROXY}/others` })
  await world.run()
  team = "2"
  await world.run(8500, () => true)
  assert.equal(query.status, "loading")
})

story("rows from behind a cookie go if the proxy does not answer after a refresh", async (world) => {
  const headers = { authorization: `Bearer ${tokenOf("ada")}` }
  const fetch = (url: string, init: RequestInit) => world.engine.fetch(url, { ...init, headers })
  const query = world.start({ fetch, token: undefined, store: undefined }).query({ url: `${PROXY}/others` })
  await world.run()
  assert.equal(query.status, "live")
  void world.client.refresh()
  await world.run(8500, () => true)
  assert.equal(query.status, "loading")
})

for (const next of ["ben", "nobody, offline"]) {
  story(
    `named rows from behind a cookie go after a refresh for ${next}`,
    async (world) => {
      let sub = "ada"
      const fetch = (url: string, init: RequestInit) => {
        const body = init.body && `${init.body}`.replace("{", `{"token":"session-${sub}",`)
        return sub === "nobody, offline"
          ? new Promise<never>(() => {})
          : throughGateway(world, sub).fetch!(url, { ...init, body })
      }
      const query = world.start({ fetch, token: undefined, store: undefined }).query("others")
      await world.run()
      assert.match(`${query.status} ${handles(world)}`, /^live others ada/)
      sub = next
      void world.client.refresh()
      await world.run(8500)
      assert.doesNotMatch(handles(world), /ada/)
      assert.equal(query.status, next === "ben" ? "live" : "loading")
    },
    { transport: "sse" },
  )
}

for (const claim of ["nonce", "request"]) {
  story(`a ${claim} in each token neither costs the rows in an outage, nor lets another team's stay`, async (world) => {
    let [team, count] = ["1", 0]
    const token = async () => tokenOf("ada", { team, [claim]: count++ })
    const query = world.start({ token, store: undefined }).query("others")
    await world.run(10_000)
    const beOffline = async (time: number) => {
      for (let left = time; left > 0; left -= 100, await world.clock.pass(100)) {
        for (const link of world.engine.links) link.cut()
      }
    }
    await beOffline(20_000)
    assert.equal(query.status, "behind")
    team = "2"
    await world.client.refresh()
    await beOffline(4000)
    team = "3"
    await world.client.refresh()
    await beOffline(4000)
    assert.equal(query.status, "loading")
  })
}

const never = () => new Promise<never>(() => {})
const signed = (claims: object) => () => tokenOf("ada", claims)
const RELOADS: Record<string, [Partial<ClientOptions>, Partial<ClientOptions>, string]> = {
  "other claims": [{ token: signed({ team: "1" }) }, { token: signed({ team: "2" }) }, "loading"],
  "another `user` and no token": [{ user: () => "ada/1" }, { user: () => "ada/2", token: never }, "loading"],
  "a renewed token": [{ token: signed({ a: 1, b: 2, nonce: 1 }) }, { token: signed({ b: 2, a: 1 }) }, "behind"],
}
for (const [name, [before, after, status]] of Object.entries(RELOADS)) {
  story(`after a reload with ${name}, a query from a store of deltas is ${status}`, async (world) => {
    const store = new MemoryStore()
    world.start({ store, ...before }).query("others")
    await world.run()
    const query = world.start({ store, ...after }).query("others")
    query.subscribe(() => assert.equal(query.status, status))
    await world.clock.pass(9000)
    assert.deepEqual([query.status, store.saved!.rows.size > 0], [status, status === "behind"])
  })
}

const UNLABELLED: Record<string, [Partial<ClientOptions>, boolean]> = {
  "the engine is away": [{ token: signed({ team: "2" }) }, false],
  "`user` is known and the token never comes": [{ user: () => "ada/2", token: never }, false],
  "the engine confirms it": [{ token: signed({ team: "1" }) }, true],
}
for (const [name, [options, isOnline]] of Object.entries(UNLABELLED)) {
  story(`a state that was saved with no label ${isOnline ? "stays" : "goes"} if ${name}`, async (world) => {
    const store = new MemoryStore()
    world.start({ store, token: signed({ team: "1" }) }).query("others")
    await world.run()
    await world.client.close()
    store.saved!.resume = { ...store.saved!.resume, claims: undefined }
    const [query, { firstSyncs }] = [world.start({ store, ...options }).query("others"), world]
    await (isOnline ? world.run(11_000) : world.clock.pass(11_000))
    assert.deepEqual([query.status, store.saved!.rows.size > 0], isOnline ? ["live", true] : ["loading", false])
    if (isOnline) assert.equal(world.firstSyncs, firstSyncs)
  })
}

story("a store of deltas loses its rows as soon as `user` names another", async (world) => {
  let user = "ada/1"
  world.start({ user: () => user })
  world.open("others")
  await world.agrees()
  user = "ada/2"
  await world.client.refresh()
  await world.client.saved()
  assert.equal(world.store.saved!.rows.size, 0)
})

story("saved rows that were shown before a late token go unless its claims are confirmed", async (world) => {
  const store = new MemoryStore()
  const user = () => "ada"
  world.start({ store, user, token: signed({ team: "1" }) }).query("others")
  await world.run()
  const token = () => new Promise<string>((give) => setTimeout(() => give(tokenOf("ada", { team: "2" })), 2500))
  const query = world.start({ store, user, token }).query("others")
  await world.clock.pass(2100)
  assert.equal(query.status, "behind")
  await world.clock.pass(8500)
  assert.equal(query.status, "loading")
})

story("rows are saved under `user` again after a session has lapsed", async (world) => {
  let isSignedIn = true
  const options = { store: deviceStore(new MemoryRecords()), user: () => "ada" }
  world.start({ ...options, token: () => (isSignedIn ? tokenOf("ada") : undefined) })
  world.open("others")
  await world.agrees()
  for (isSignedIn of [false, true]) await world.client.refresh()
  await world.agrees()
  await world.client.close()
  const query = world.start({ ...options, token: never }).query("others")
  await world.clock.pass(0)
  assert.equal(query.status, "behind")
})

story("users are told apart although a claim has JSON with a long number in it", async (world) => {
  const token = () => tokenOf(world.user, { profile: '{"id":175928472991170631}' })
  const query = world.start({ token, store: undefined }).query("others")
  await world.run()
  world.user = "ben"
  await world.client.refresh()
  assert.equal(query.status, "loading")
})

story("a `user` that returns a promise is reported, and shares no rows", async (world) => {
  const [store, reports] = [deviceStore(new MemoryRecords()), [] as unknown[]]
  const options = { store, user: (async () => world.user) as never, onError: (it: unknown) => reports.push(it) }
  world.start(options).query("others")
  await world.run()
  world.user = "ben"
  const query = world.start({ ...options, token: never }).query("others")
  await world.clock.pass(1000)
  assert.deepEqual([query.status, reports.length], ["loading", 2])
})

story("new claims must be confirmed although a device's store has a `user`", async (world) => {
  let team = "1"
  const records = new MemoryRecords()
  const options = { store: deviceStore(records), user: () => "ada", token: () => tokenOf("ada", { team }) }
  const query = world.start(options).query("others")
  await world.run()
  team = "2"
  await world.clock.pass(8500)
  assert.deepEqual([query.status, [...records.only.keys()]], ["loading", ["head"]])
})

for (const [fault, fail] of Object.entries({ hangs: never, fails: () => Promise.reject(new Error("offline")) })) {
  story(`without \`user\`, a store of deltas shows nothing while the token ${fault}`, async (world) => {
    world.open("others")
    await world.agrees()
    let isOffline = true
    const token = () => (isOffline ? fail() : tokenOf("ada"))
    const query = world.start({ token, onError() {} }).query("others")
    await world.clock.pass(20_000)
    assert.equal(query.status, "loading")
    isOffline = false
    await world.clock.pass(7000)
    assert.equal(query.status, "behind")
  })
}

story("a check of the token overlaps no other call", async (world) => {
  let [running, most] = [0, 0]
  async function token() {
    most = Math.max(most, ++running)
    await new Promise((resolve) => setTimeout(resolve, 700))
    running--
    return tokenOf("ada")
  }
  world.start({ token })
  world.open("mine")
  for (let round = 0; round < 8; round++) {
    const query = world.open("others")
    await world.run(2300)
    world.close(query)
  }
  await world.agrees()
  assert.equal(most, 1)
})

story("a claim that counts seconds does not keep replacing the link", async (world) => {
  const token = async () => tokenOf("ada", { issued: Math.floor(Date.now() / 1000) })
  world.start({ token })
  world.open("others", { isProxied: true })
  await world.agrees(5000)
  const labels = new Set<unknown>()
  world.client.onDelta(({ resume }) => labels.add(resume.claims))
  for (let round = 0; round < 4; round++) await world.agrees(3000)
  assert.equal(labels.size, 1)
})

story("a proxy's slow page outlasts new claims, unless they change its query", async (world) => {
  let claims = { team: "1", theme: 0 }
  const client = world.start({ token: () => tokenOf("ada", claims), store: undefined })
  client.query("mine")
  for (const [name, team] of Object.entries({ others: "1", notes: "2" })) {
    await world.run()
    const syncs = world.firstSyncs
    const query = client.query({ url: `${PROXY}/${name}` })
    const stop = query.subscribe(() => assert.match(handles(world), RegExp(`${name} ada${team} |^(?!.*${name})`)))
    await world.clock.pass(100)
    claims = { team, theme: claims.theme + 1 }
    await world.run(4000, () => true)
    await world.run(3000)
    assert.deepEqual([query.status, world.firstSyncs === syncs + 1], ["live", team === "1"])
    stop()
  }
})

story("a team is noticed inside a claim that also has a counter", async (world) => {
  let [team, count] = ["1", 0]
  const token = async () => tokenOf("ada", { app: { team, request: count++ } })
  const query = world.start({ token }).query("others")
  await world.run(10_000)
  team = "2"
  await world.clock.pass(8500)
  assert.equal(query.status, "loading")
})

story("a checkpoint that a refetch has held back confirms no new claims", async (world) => {
  let team = "1"
  const client = world.start({ token: () => tokenOf("ada", { team }), store: undefined })
  const [query] = [client.query("others"), client.query("mine")]
  await world.run()
  world.truncate("a")
  world.write()
  await world.run(1000, () => true)
  assert.equal(query.status, "behind")
  team = "2"
  await client.refresh()
  await world.clock.pass(8500)
  assert.equal(query.status, "loading")
})

for (const [kind, token] of Object.entries({ "no `token`": undefined, "an empty one": () => undefined })) {
  story(`with no \`user\` and ${kind}, a store's personal rows are not shown to the next cookie`, async (world) => {
    const [store, headers] = [new MemoryStore(), { authorization: `Bearer ${tokenOf("ada")}` }]
    const fetch = (url: string, init: RequestInit) => world.engine.fetch(url, { ...init, headers })
    const hers = world.start({ fetch, store, token }).query({ url: `${PROXY}/others` })
    await world.run()
    assert.equal(hers.status, "live")
    const offline = () => Promise.reject(new TypeError("fetch failed"))
    const his = world.start({ fetch: offline, store, token }).query({ url: `${PROXY}/others` })
    await world.clock.pass(1000)
    assert.deepEqual([his.status, his.rows], ["loading", []])
  })
}

story("with `user`, rows outlast the renewal of a token that is not a JWT", async (world) => {
  let text = "first"
  const headers = { authorization: `Bearer ${tokenOf("ada")}` }
  const fetch = (url: string, init: RequestInit) => world.engine.fetch(url, { ...init, headers })
  const options = { fetch, store: deviceStore(new MemoryRecords()), user: () => "ada", token: () => text }
  const query = world.start(options).query({ url: `${PROXY}/others` })
  await world.run()
  text = "second"
  await world.clock.pass(15_000)
  assert.equal(query.status, "behind")
})

for (const [sub, status] of [
  ["ben", "loading"],
  ["ada", "behind"],
] as const) {
  story(`after a late first token for ${sub}, the next visit of the \`user\` ada is ${status}`, async (world) => {
    let isOffline = true
    const options = { store: deviceStore(new MemoryRecords()), user: () => "ada", onError() {} }
    const token = async () => (isOffline ? assert.fail("offline") : tokenOf(sub))
    const first = world.start({ ...options, token }).query("mine")
    await world.run()
    isOffline = false
    await world.run(5000)
    assert.equal(first.status, "live")
    const query = world.start({ ...options, token: () => new Promise(() => {}) }).query("mine")
    await world.clock.pass(1000)
    assert.equal(query.status, status)
  })
}

story("rows are saved if the app names its next user before it has their token", async (world) => {
  let [user, sub] = [1, "ada" as string | undefined]
  const options = { store: deviceStore(new MemoryRecords()), user: () => user }
  world.start({ ...options, token: () => sub && tokenOf(sub) }).query("mine")
  for ([user, sub] of [
    [1, "ada"],
    [2, undefined],
    [2, "ben"],
  ] as const)
    await Promise.all([world.client.refresh(), world.run(6000)])
  const query = world.start({ ...options, token: () => new Promise(() => {}) }).query("mine")
  await world.clock.pass(1000)
  assert.equal(query.status, "behind")
})

story("rows go if the organization changes only in the name of an empty claim", async (world) => {
  let name = "acme"
  const query = world.start({ token: () => tokenOf("ada", { organization: { [name]: {} } }) }).query("others")
  await world.run()
  name = "rival"
  await world.clock.pass(9000)
  assert.equal(query.status, "loading")
})

story("a device's rows outlast a reload in an outage, although the token has a new nonce", async (world) => {
  const records = new MemoryRecords()
  const start = (nonce: number) =>
    world.start({ store: deviceStore(records), token: signed({ nonce }) }).query("others")
  start(1)
  await world.run()
  await world.client.close()
  const query = start(2)
  await world.clock.pass(9000)
  assert.equal(query.status, "behind")
})

story("rows and writes have one owner, so they change users in the same step", async (world) => {
  let user = "ada"
  const client = world.start({ user: () => user, token: () => tokenOf(user), store: undefined })
  const writes = createWrites(client, { send: never, organizationClaims: [], guesses: { nothing() {} } })
  const query = client.query("others")
  await world.run()
  writes.run("nothing")
  const seen = new Set<string>()
  const look = () => seen.add(`${/ada/.test(handles(world))} ${writes.pending.length}`)
  for (const it of [writes, query]) it.subscribe(look)
  user = "ben"
  void writes.cancel("no such write")
  await world.run(8000)
  assert.deepEqual([...seen], ["false 0"])
})

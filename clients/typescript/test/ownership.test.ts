// Whose rows a client holds, while it runs and after a reload.

import assert from "node:assert/strict"
import { deviceStore } from "../src/device.js"
import type { ClientOptions } from "../src/index.js"
import { MemoryStore } from "./helpers.js"
import { PROXY } from "./model/engine.js"
import { MemoryRecords } from "./model/records.js"
import { story } from "./model/story.js"
import { tokenOf, type World } from "./model/world.js"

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
  world.start({ store, token: signed({ team: "1" }) }).query("others")
  await world.run()
  const token = () => new Promise<string>((give) => setTimeout(() => give(tokenOf("ada", { team: "2" })), 2500))
  const query = world.start({ store, token }).query("others")
  await world.clock.pass(10_600)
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

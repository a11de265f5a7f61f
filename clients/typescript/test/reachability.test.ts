// Networks that buffer, cut, swallow or refuse, and a client that is paused.

import assert from "node:assert/strict"
import { test } from "node:test"
import { encode, parametersOf } from "../src/keys.js"
import { seeded } from "./helpers.js"
import { Browser, scriptWith } from "./model/browser.js"
import { story } from "./model/story.js"
import type { World } from "./model/world.js"
import { App } from "./model/writing.js"

const SCRIPT = await scriptWith()
const ONCE = { transport: "websocket" } as const
const polls = ({ engine }: World) => engine.log.filter((it) => `${it}`.includes("poll="))

/** Starts a client whose WebSockets are refused while the result says so. */
function startBehindProxy(world: World) {
  const proxy = { refusesSockets: true, sockets: 0 }
  function WebSocket(url: string) {
    proxy.sockets++
    if (proxy.refusesSockets) throw new Error("refused")
    return new world.engine.WebSocket(url)
  }
  world.engine.isBuffered = true
  world.start({ transport: undefined, WebSocket: WebSocket as never })
  return proxy
}

story(
  "behind a proxy that refuses WebSockets and buffers, the client polls, and stays live",
  async (world) => {
    const proxy = startBehindProxy(world)
    const query = world.open("mine")
    await world.agrees(6000)
    await world.agrees()
    const { sockets } = proxy
    query.subscribe(({ status }) => assert.equal(status, "live"))
    for (const name of ["others", "least", "notes"]) {
      world.open(name)
      await world.agrees()
    }
    assert.deepEqual([world.firstSyncs, proxy.sockets], [4, sockets])
    proxy.refusesSockets = false
    world.client.reconnect()
    await world.agrees()
    const { length } = polls(world)
    await world.agrees(10_000)
    assert.equal(polls(world).length, length, "it has not gone back to a WebSocket")
  },
  ONCE,
)

story(
  "a poll that waits for changes gives way to a new query",
  async (world) => {
    world.open("mine")
    await world.agrees()
    while (!`${polls(world).at(-1)}`.includes("news") || world.engine.links.size === 0) await world.run(40)
    world.open("others")
    for (let turns = 0; turns < 10; turns++, await world.clock.pass(10)) world.engine.requests[0]?.answer()
    assert.match(`${polls(world).at(-1)}`, /poll=now/)
    await world.agrees()
  },
  { transport: "poll" },
)

story(
  "after a poll that brought nothing, the next is limited in length",
  async (world) => {
    world.open("mine")
    await world.agrees()
    while (world.engine.links.size === 0) await world.clock.pass(50)
    for (const link of world.engine.links) link.cut()
    await world.agrees()
    assert.equal(polls(world).filter((it) => `${it}`.includes("most_bytes")).length, 1)
  },
  { transport: "poll" },
)

story("a transaction that no connection lasts for comes as a first sync", async (world) => {
  const [large] = [world.open("numbers"), world.open("others")]
  await world.agrees()
  world.database.commit(({ a }) => {
    for (const id of "01234") a.rows.set(id, { id, owner: "ada", n: "50", note: null })
  })
  for (let links = 0; links < 3; links++, await world.clock.pass(500)) {
    assert.equal(world.firstSyncs, 2)
    const [link] = world.engine.links
    link!.listen()
    link!.advance()
    link!.deliver(link!.outgoing.length - 1)
    await world.clock.pass(0)
    link!.cut()
  }
  assert.deepEqual([world.firstSyncs, large.status], [3, "behind"])
  await world.agrees()
})

for (const [what, text, firstSyncs] of [
  ["changes is given up for another first sync", '[{"headers":{"op_position":0', 2],
  ["a page is asked for again", '[{"value":{"op_position":"0', 1],
] as const) {
  story(`a response that keeps being cut among ${what}`.replace("among a", "within a"), async (world) => {
    world.open("least")
    await world.clock.pass(0)
    world.engine.requests[0]!.answer()
    for (let cuts = 0; cuts < 3; cuts++) {
      await world.clock.pass(500)
      const [request] = world.engine.requests
      request!.answer(new Response(text, request!.response))
    }
    await world.agrees(3000)
    assert.equal(world.firstSyncs, firstSyncs)
  })
}

for (const transport of ["websocket", "sse", "poll"] as const) {
  story(
    "a client is current within 5 s of the end of a dead zone, however long that was",
    async (world) => {
      for (const seconds of [3, 7, 11, 31, 71, 400]) {
        const isFirst = world.queries.size === 0
        world.engine.isSilent = true
        if (seconds > 6) world.engine.links.clear()
        const query = world.open(isFirst ? "mine" : `least:${seconds}:1`)
        await world.clock.pass(1000 * seconds)
        world.engine.isSilent = false
        await world.agrees(5000)
        if (!isFirst) world.close(query)
      }
      const { probes } = world.engine
      await world.agrees(60_000)
      assert.equal(world.engine.probes, probes)
    },
    { transport },
  )

  story(
    "a paused client uses no network, and is current within 1 s of resuming or of a change of network",
    async (world) => {
      const query = world.open("mine")
      world.open("notes", { isProxied: true })
      await world.agrees()
      world.client.pause()
      const [{ attempts }, later] = [world.engine, world.open("others")]
      await world.client.refresh()
      await world.run(7_200_000)
      assert.deepEqual([world.engine.attempts, query.status, later.status], [attempts, "behind", "loading"])
      world.client.resume()
      await world.agrees(1000)

      world.engine.links.clear()
      world.open("least")
      await world.clock.pass(0)
      world.engine.requests.length = 0
      world.client.reconnect()
      await world.agrees(1000)
    },
    { transport },
  )
}

story("a slow link is not taken for a dead one", async (world) => {
  const fetch: typeof world.engine.fetch = async (url, init) => {
    await new Promise((resolve) => setTimeout(resolve, url.includes("health") ? 3000 : url.includes("=-1") ? 8000 : 0))
    return world.engine.fetch(url, init)
  }
  world.start({ fetch })
  world.open("mine")
  await world.agrees(12_000)
  assert.deepEqual([world.firstSyncs, world.engine.probes > 0], [1, true])
})

story(
  "a page reconnects when it comes online, or is shown again after its timers have stood still",
  async (world) => {
    const [window, document] = [new EventTarget(), new EventTarget()]
    Object.assign(globalThis, { document, addEventListener: window.addEventListener.bind(window) })
    try {
      world.start()
    } finally {
      for (const name of ["document", "addEventListener"]) Reflect.deleteProperty(globalThis, name)
    }
    world.open("mine")
    await world.agrees()
    const { attempts } = world.engine
    document.dispatchEvent(new Event("visibilitychange"))
    await world.agrees()
    assert.equal(world.engine.attempts, attempts)

    world.engine.links.clear()
    window.dispatchEvent(new Event("online"))
    await world.agrees(1000)

    world.engine.links.clear()
    world.clock.now += 60_000
    for (const timer of world.clock.timers.values()) timer.at += 60_000
    document.dispatchEvent(new Event("visibilitychange"))
    await world.agrees(1000)
  },
  ONCE,
)

story(
  "writes wait while their client is paused, and another tab takes the lead from it",
  async (world) => {
    const app = new App(new Browser(world, SCRIPT))
    const writer = app.open()
    await world.run()
    writer.tab.client.pause()
    await Promise.all([writer.write("1").saved, world.run(30_000)])
    assert.deepEqual([app.decided, writer.pending.length], [[], 1])
    writer.tab.client.resume()
    await world.run(1000)
    assert.deepEqual([app.decided.length, writer.pending], [1, []])

    const other = app.browser.open("ada", ["mine"])
    other.document.hidden = true
    await app.browser.agrees()
    writer.tab.client.pause()
    await app.browser.agrees(3000)
    await app.browser.agrees(30_000)
    assert.deepEqual([writer.tab.isConnected, other.isConnected], [false, true])
    await app.browser.end()
  },
  ONCE,
)

story(
  "a write that a dead zone has swallowed is sent again when the network is back",
  async (world) => {
    const app = new App(new Browser(world, SCRIPT))
    const writer = app.open()
    await world.run()
    app.route = (apply) => (world.engine.isSilent ? new Promise(() => {}) : Promise.resolve(apply()))
    world.engine.isSilent = true
    world.engine.links.clear()
    writer.write("1")
    await world.clock.pass(110_000)
    world.engine.isSilent = false
    await world.run(5000)
    assert.deepEqual([app.decided.length, writer.pending], [1, []])
    await app.browser.end()
  },
  ONCE,
)

for (const [body, seconds, status] of [
  ["<h1>Too many requests</h1>", 3, "loading"],
  ["<h1>Forbidden</h1>", 60, "error"],
  ['{"message":"Forbidden"}', 3, "error"],
] as const) {
  story(`after ${seconds} s of a gateway's 403 with ${body}, a query is ${status}, and then loads`, async (world) => {
    const query = world.open("mine")
    for (let tenths = 0; tenths < 10 * seconds; tenths++, await world.clock.pass(100))
      world.engine.requests[0]?.answer(new Response(body, { status: 403 }))
    assert.deepEqual([query.status, (query.error as { status?: number }).status], [status, 403])
    await world.agrees(30_000)
  })
}

test("a key's parameters are spelt as URLSearchParams spells them, since stores have such keys", () => {
  const random = seeded(1)
  for (let texts = 0; texts < 5000; texts++) {
    const code = () => [random(128), random(0x10000), 0xd800 + random(0x800)][random(3)]!
    const text = String.fromCharCode(...Array.from({ length: random(6) }, code))
    const expected = new URLSearchParams({ a: text })
    assert.equal(`a=${encode(text)}`, `${expected}`)
    assert.deepEqual(parametersOf(`/path?${expected}`), [...expected])
  }
})

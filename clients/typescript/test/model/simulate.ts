// One seeded run, in which anything that may be late, lost or refused sometimes is.

import assert from "node:assert/strict"
import type { Client, createClient, Delta } from "../../src/index.js"
import { NAMES } from "./database.js"
import { World } from "./world.js"

const STEPS = 400

/**
 * Returns how many results it has judged. A phone also polls, is paused, and meets dead zones and buffering proxies. In a
 * rough run, the engine refuses every token for a while, and the store fails.
 */
export async function simulate(
  seed: number,
  create?: typeof createClient,
  isPhone = false,
  isRough = false,
): Promise<number> {
  const transport = isPhone ? (seed % 2 ? "poll" : undefined) : seed % 2 ? "sse" : "websocket"
  const world = new World(seed, { transport, patience: [0, 300, Infinity][seed % 3], keep: seed % 5 ? 0 : 500 }, create)
  const { random, engine, clock } = world
  const any = <Item>(items: Iterable<Item>): Item | undefined => [...items][random([...items].length || 1)]

  function toggle() {
    const query = any(world.queries)
    if (query && random(6) < world.queries.size) world.close(query)
    else world.open(any(NAMES)!, { isProxied: random(4) === 0 })
  }

  /** One listener never ends, and the other changes the queries while others have yet to hear of the delta. */
  function misbehave(client: Client) {
    client.onDelta(() => new Promise(() => {}))
    client.onDelta(() => isWild && random(12) === 0 && toggle())
  }

  function reopen() {
    const keys = Array.from(world.queries, ({ key }) => key)
    world.start({}, misbehave)
    for (const key of keys) if (random(4)) world.open(key.match(/\w+$/)![0], { isProxied: key.includes("proxy") })
  }

  async function changeUser() {
    world.user = world.user === "ada" ? "ben" : "ada"
    // The tickets that it asks for may never come.
    void world.client.refresh()
    await clock.pass(0)
    const { resume, queries } = world.client.state()
    assert(queries.size === 0 || world.userIn(resume.user!) === world.user, "the former user's rows are still there")
  }

  async function answer() {
    const request = any(engine.requests)
    if (!request || random(8)) return request?.answer()
    const cutShort = async () => new Response((await request.response.text()).slice(0, -2), request.response)
    request.answer(
      random(2) && request.response.ok ? await cutShort() : new Response("", { status: random(2) ? 429 : 503 }),
    )
  }

  function endShape() {
    const link = any(engine.links)
    const id = any(link?.members.keys() ?? [])
    if (id !== undefined) link!.endShape(id, any([401, 429, 503])!)
  }

  /** A link is cut just before a checkpoint, and the next reaches a node that has not come as far. */
  async function moveToSlowerNode() {
    for (let commits = 0; commits < 3; commits++) world.write()
    for (const link of [...engine.links]) {
      link.advance()
      link.deliver(link.outgoing.length - 1)
      await clock.pass(0)
      link.cut()
    }
    await clock.pass(400)
    for (const link of [...engine.links]) {
      link.listen()
      link.advance((least, head) => Math.min(least + 1, head))
      link.deliver()
    }
  }

  async function pause() {
    world.client.pause()
    await clock.pass(0)
    const { attempts } = engine
    for (let steps = random(12); steps > 0; steps--) {
      await any([toggle, changeUser, () => world.write(), () => clock.pass(random(20_000))])!()
      world.judge()
    }
    assert.deepEqual([engine.attempts, engine.links.size], [attempts, 0], "a paused client has used the network")
    world.client.resume()
  }

  /** Nothing is withdrawn from a client that was current. */
  async function refuseTokens() {
    isWild = false
    await world.agrees(70_000)
    const shown = [...world.client.state().queries.keys()]
    engine.hasOtherKey = true
    for (const link of [...engine.links]) link.cut()
    await world.run(random(20_000) + 100)
    const { queries } = world.client.state()
    for (const { key } of world.queries) assert(!shown.includes(key) || queries.has(key), `${key} has lost its rows`)
    ;[engine.hasOtherKey, isWild] = [false, true]
  }

  /** The store takes only deletions for a while. It must not be left with a row that the client has lost. */
  async function breakStore() {
    const { store } = world
    store.rejects = ({ rows }) => [...rows.values()].some(({ after }) => after)
    for (let commits = 0; commits < 4; commits++) world.write()
    await world.run(5000)
    isWild = false
    await clock.pass(4000)
    const { rows } = world.client.state()
    for (const key of store.saved?.rows.keys() ?? []) assert(rows.has(key), `the store still has ${key}`)
    ;[store.rejects, isWild] = [undefined, true]
  }

  const inRoughRuns: [number, () => unknown][] = [
    [1, refuseTokens],
    [1, breakStore],
  ]
  const onPhone: [number, () => unknown][] = [
    [3, pause],
    [2, () => world.client.reconnect()],
    [2, () => (engine.isBuffered = random(3) > 0)],
    [3, () => (engine.isSilent = random(4) === 0)],
    [8, () => world.run(100 + random(400))],
  ]
  const actions: [number, () => unknown][] = [
    [24, () => world.write()],
    [60, answer],
    [30, () => any(engine.links)?.listen()],
    [
      30,
      () =>
        any(engine.links)?.advance(
          (least, head) => (random(2) ? head : least + random(head - least + 1)),
          () => random(3) > 0,
        ),
    ],
    [50, () => any(engine.links)?.deliver(1 + random(8))],
    [24, () => clock.pass(random(20) ? random(150) : random(8000))],
    [8, toggle],
    [5, () => any(engine.links)?.cut()],
    [2, moveToSlowerNode],
    [2, endShape],
    [2, () => world.truncate(random(2) ? "a" : "b")],
    [1, reopen],
    [1, changeUser],
    ...(isPhone ? onPhone : []),
    ...(isRough ? inRoughRuns : []),
  ]
  const choices = actions.flatMap(([weight, action]) => Array<() => unknown>(weight).fill(action))

  let isWild = true
  try {
    world.store.before = () => isWild && new Promise((resolve) => setTimeout(resolve, random(200)))
    world.start({}, misbehave)
    for (const name of NAMES.slice(random(3))) world.open(name)
    await world.run()
    for (let step = 0; step < STEPS; step++) {
      await choices[random(choices.length)]!()
      await clock.pass(0)
      world.judge()
    }
    isWild = engine.isSilent = false
    await world.agrees(isRough ? 70_000 : 20_000)
    await world.client.saved()
    // A store that has been emptied has numbers of its own.
    const rowsIn = ({ rows }: Delta) => new Map(Array.from(rows, ([key, { after }]) => [key, after]))
    if (isRough) assert.deepEqual(rowsIn(world.store.saved!), rowsIn(world.client.state()))
    else assert.equal(world.store.saved?.seq, world.client.state().seq)
    await world.end()
    return world.judged
  } finally {
    clock.restore()
  }
}

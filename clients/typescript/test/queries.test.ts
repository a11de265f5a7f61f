// What an app sees of its queries: statuses, refetches, shared rows and listeners.

import assert from "node:assert/strict"
import { test } from "node:test"
import { createClient, type Query } from "../src/index.js"
import { keyOf } from "./model/database.js"
import { ENGINE } from "./model/engine.js"
import { story } from "./model/story.js"

const isOf = (name: string) => (url: URL) => url.pathname.endsWith(name)

function statusesOf(query: Query): string[] {
  const statuses: string[] = []
  query.subscribe(({ status }) => status === statuses.at(-1) || statuses.push(status))
  return statuses
}

story("a query is loading until it joins, and the others go on meanwhile", async (world) => {
  const [quick, slow] = [world.open("mine"), world.open("others")]
  let isReady = false
  slow.ready.then(() => (isReady = true))
  world.write()
  await world.run(5000, isOf("others"))
  assert.deepEqual([quick.status, slow.status, isReady], ["live", "loading", false])
  assert.equal(world.client.position, BigInt(world.database.head))
  await world.agrees()
  assert(isReady)
})

story("a refetch holds every query back, and is then swapped in whole", async (world) => {
  const [refetched, other] = [world.open("mine"), world.open("others")]
  await world.agrees()
  const [position, statuses] = [world.client.position, statusesOf(refetched)]
  world.truncate("a")
  await world.run(1500, isOf("mine"))
  assert.deepEqual([world.client.position, other.status], [position, "behind"])
  await world.agrees(400)
  assert.deepEqual(statuses, ["behind", "live"])
})

story("a refetch that takes long is loading, and lets the others go on", async (world) => {
  const [refetched, other] = [world.open("mine"), world.open("others")]
  await world.agrees()
  world.truncate("a")
  await world.run(2500, isOf("mine"))
  assert.deepEqual([refetched.status, other.status], ["loading", "live"])
  assert.equal(world.client.position, BigInt(world.database.head))
  const { ready } = refetched
  assert.equal(await Promise.race([ready, "pending"]), "pending")
  await world.agrees()
  await ready
})

story("the most patient of equal queries decides how long the others wait", async (world) => {
  const [hasty] = [world.open("mine"), world.open("mine", { patience: Infinity }), world.open("others")]
  await world.agrees()
  world.truncate("a")
  await world.run(60_000, isOf("mine"))
  assert.equal(hasty.status, "behind")
  await world.agrees(40_000)
})

story("equal queries share their work, and one goes on when the other is closed", async (world) => {
  const [first, second] = [world.open("mine"), world.open("mine")]
  await world.agrees()
  assert.deepEqual([world.firstSyncs, first.key], [1, second.key])
  world.close(first)
  await world.agrees()
  world.close(second)
  assert.deepEqual([world.client.state().rows.size, world.engine.links.size], [0, 0])
  await assert.rejects(second.ready, /closed/)
})

story("a row is one object in queries with the same columns, until one of those changes", async (world) => {
  const row = { id: "1", owner: "ada", n: "0", note: "x" }
  world.database.commit(({ a }) => a.rows.set("1", row))
  const [mine, least, numbers] = [world.open("mine"), world.open("least"), world.open("numbers")]
  await world.run()
  const first = (query: Query) => query.rows.find(({ id }) => id === "1")
  assert.equal(first(mine), first(least))
  const [narrow, snapshot] = [first(numbers), numbers.snapshot]
  world.database.commit(({ a }) => a.rows.set("1", { ...row, note: "y" }))
  await world.run()
  assert.deepEqual([first(mine)?.note, world.client.get(keyOf("a", "1"))?.note], ["y", "y"])
  assert.equal(first(numbers), narrow)
  assert.equal(numbers.snapshot, snapshot)
  for (const query of [mine, least]) world.close(query)
  assert.deepEqual(world.client.get(keyOf("a", "1")), { id: "1", n: "0" })
})

story(
  "a closed query is kept for a while, if the client says so",
  async (world) => {
    world.close(world.open("mine"))
    await world.run()
    const again = world.open("mine")
    assert.deepEqual([again.status, world.firstSyncs], ["live", 1])
    world.close(again)
    await world.run(6000)
    assert.equal(world.client.state().queries.size, 0)
  },
  { keep: 5000 },
)

story("a listener that throws or rejects is reported, and harms nothing", async (world) => {
  const reported: unknown[] = []
  const fail = () => assert.fail("the app's bug")
  const client = world.start({ onError: (error) => reported.push(error) }, (client) => {
    client.onDelta(fail)
    client.onCheckpoint(async () => fail())
  })
  const query = world.open("mine")
  query.subscribe(fail)
  const heard = new Set<string>()
  query.subscribe(() => heard.add("query"))
  client.onCheckpoint(() => heard.add("checkpoint"))
  await world.agrees()
  await world.agrees()
  assert.deepEqual([...heard], ["query", "checkpoint"])
  assert.deepEqual(new Set(reported.map((error) => (error as Error).message)), new Set(["the app's bug"]))
})

story("a listener can close the client", async (world) => {
  const query = world.open("mine")
  await world.agrees()
  query.subscribe(() => world.client.close())
  for (const link of world.engine.links) link.cut()
  await world.clock.pass(10_000)
  assert.equal(world.engine.links.size, 0)
  assert.throws(() => world.client.query("mine"), /closed/)
})

story(
  "a query that is closed holds nothing up, although its request never ends",
  async (world) => {
    const [closed] = [world.open("mine"), world.open("others")]
    await world.agrees()
    world.truncate("a")
    await world.run(500, isOf("mine"))
    world.close(closed)
    assert.equal(world.client.position, BigInt(world.database.head))
  },
  { patience: Infinity },
)

story("a query that a listener closes and opens again has its rows when it is ready", async (world) => {
  const query = world.open("least")
  await world.agrees()
  let rows: readonly unknown[] | undefined
  const stop = world.client.onCheckpoint(async () => {
    stop()
    world.close(query)
    const again = world.open("least")
    await again.ready
    rows = again.rows
  })
  await world.agrees()
  assert.deepEqual([rows?.length, world.firstSyncs], [3, 1])
})

story("a query that a listener opens after an equal one has failed does not have that error", async (world) => {
  const failed = world.open("mine")
  const again = new Promise<void>((resolve) =>
    failed.subscribe(() => {
      world.close(failed)
      resolve(world.open("mine").ready)
    }),
  ).catch((error: unknown) => error)
  await world.clock.pass(0)
  world.engine.requests[0]!.answer(new Response("", { status: 404 }))
  await world.agrees()
  assert.equal(await again, undefined)
})

story("a query that is opened or closed during a refetch changes how long the others wait", async (world) => {
  const [hasty] = [world.open("mine"), world.open("others")]
  await world.agrees()
  world.truncate("a")
  await world.run(1000, isOf("mine"))
  const patient = world.open("mine", { patience: Infinity })
  await world.run(3000, isOf("mine"))
  assert.equal(patient.status, "behind")
  world.close(patient)
  await world.run(100, isOf("mine"))
  assert.equal(hasty.status, "loading")
})

test("a mistake in the options is refused at once", async () => {
  for (const url of [
    undefined,
    "sync.example.com",
    "ws://sync.example.com",
    `${ENGINE}/v1/shape`,
    `${ENGINE}?secret=s`,
  ]) {
    assert.throws(() => createClient({ url: url! }), /engine's address/)
  }
  const client = createClient({ url: ENGINE })
  const mistakes: [unknown[], RegExp][] = [
    [[{ table: "tasks", wher: "id = 1" }], /no option `wher`/],
    [["tasks", { columns: "id" }], /no option `columns`/],
    [[{ table: "tasks", where: "id = $1", values: [null] }], /IS NULL/],
    [["tasks", { params: { team: undefined } }], /cannot be undefined/],
    [["tasks", { params: { offset: "10" } }], /belongs to the protocol/],
    [[{}], /a shape's name/],
    [[null], /a shape's name/],
  ]
  for (const [given, message] of mistakes) assert.throws(() => Reflect.apply(client.query, client, given), message)
  await assert.rejects(client.query({ url: "/api/tasks" }).ready, /not a whole URL/)
  await client.close()
})

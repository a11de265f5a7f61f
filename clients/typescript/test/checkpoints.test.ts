// No checkpoint has one query at another position than the rest. The world judges each of them.

import assert from "node:assert/strict"
import { story } from "./model/story.js"
import type { World } from "./model/world.js"

function checkpointsOf({ client }: World): number[] {
  const positions: number[] = []
  client.onCheckpoint(({ position }) => positions.push(Number(position)))
  return positions
}

story("a listener that never ends keeps no query behind, also one that is equal or is opened later", async (world) => {
  const [, , twin] = [world.open("mine"), world.open("others"), world.open("others")]
  twin.subscribe(() => new Promise(() => {}))
  await world.agrees()
  const [seen, expected] = [checkpointsOf(world), [] as number[]]
  for (let seconds = 0; seconds < 20; seconds++) {
    if (seconds === 3) world.open("least")
    await world.agrees()
    expected.push(world.database.head)
  }
  assert.deepEqual([...new Set(seen)].slice(-20), expected)
})

story(
  "no checkpoint leaves behind a query whose token the node has refused, until that is back",
  async (world) => {
    const [, other] = [world.open("mine"), world.open("others")]
    await world.agrees()
    const [seen, left] = [checkpointsOf(world), world.database.head]
    const link = [...world.engine.links][0]!
    for (const [id, { name }] of link.members) if (name === "mine") link.endShape(id, 401)
    world.database.commit(({ a, b }) => {
      for (const { rows } of [a, b]) rows.set("9", { id: "9", owner: "ada", n: "0", note: null })
    })
    link.advance()
    link.deliver()
    await world.clock.pass(0)
    assert.deepEqual([other.status, seen.filter((it) => it > left)], ["behind", []])
    await world.agrees(15_000)
    assert.equal(seen.at(-1), world.database.head)
  },
  { patience: Infinity },
)

story("rows that were read ahead of the channel are in no checkpoint until it has come that far", async (world) => {
  world.open("mine")
  await world.agrees()
  for (let commits = 0; commits < 5; commits++) world.write()
  const ahead = world.open("others")
  for (let turns = 0; turns < 20; turns++, await world.clock.pass(10)) {
    for (const request of [...world.engine.requests]) request.answer()
    for (const link of world.engine.links) link.listen()
  }
  const [seen, statuses, { head }] = [checkpointsOf(world), [] as string[], world.database]
  for (let commits = 0; commits < 5; commits++) {
    const link = [...world.engine.links][0]!
    link.advance(() => head - 4 + commits)
    link.deliver()
    await world.clock.pass(10)
    statuses.push(ahead.status)
  }
  assert.deepEqual(seen, [head - 4, head - 3, head - 2, head - 1, head])
  assert.deepEqual(statuses, ["loading", "loading", "loading", "loading", "live"])
})

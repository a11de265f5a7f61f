// Open bugs of the client. Each test states the right behaviour, and is expected to fail.

import assert from "node:assert/strict"
import { Browser, scriptWith } from "./model/browser.js"
import { ENGINE } from "./model/engine.js"
import { knownStory } from "./model/story.js"
import { tokenOf } from "./model/world.js"

const SCRIPT = await scriptWith()

knownStory("tabs with one `user` share rows across a claim with an unusual name", /never seen/, async (world) => {
  const browser = new Browser(world, SCRIPT)
  const open = (clinic: number) =>
    browser.open("ada", ["others"], { user: () => "ada", token: () => tokenOf("ada", { clinic }) })
  open(1)
  await browser.agrees()
  const other = open(2)
  await browser.agrees(10_000)
  assert(other.isConnected, "a tab is live with a token that the engine has never seen")
})

knownStory("a query that keeps being refused for a passing reason loses its rows", /withdrawn/, async (world) => {
  const [query] = [world.open("mine"), world.open("others")]
  await world.agrees()
  world.write()
  for (let tenths = 0; tenths < 80; tenths++, await world.clock.pass(100)) {
    for (const link of [...world.engine.links]) {
      link.listen()
      for (const [id, { name }] of link.members) if (name === "mine") link.endShape(id, 503)
      link.advance()
      link.deliver()
    }
  }
  assert.equal(query.status, "behind", "the rows have been withdrawn")
})

knownStory(
  "a client stays shut out of a store of your own after the later one has closed",
  /another writer/,
  async (world) => {
    const earlier = world.start({ onError() {} })
    world.open("mine")
    await world.agrees()
    const { fetch, WebSocket } = world.engine
    const later = world.create({ url: ENGINE, fetch, WebSocket, token: tokenOf("ada"), store: world.store })
    later.query("others")
    await world.agrees()
    await later.close()
    await world.agrees()
    await earlier.saved()
  },
)

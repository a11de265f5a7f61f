// Open bugs of the client. Each test states the right behaviour, and is expected to fail.

import assert from "node:assert/strict"
import { PROXY, TICKET_LIFETIME } from "./model/engine.js"
import { knownStory } from "./model/story.js"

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

knownStory("a proxy's query outlasts a maintenance page and a refetch", /has ended/, async (world) => {
  let isDown = false
  const fetch = async (url: string, init: RequestInit) =>
    isDown && url.startsWith(PROXY) ? new Response("<!doctype html>") : world.engine.fetch(url, init)
  world.start({ fetch })
  const query = world.open("mine", { isProxied: true })
  await world.agrees()
  isDown = true
  await world.run(TICKET_LIFETIME)
  world.truncate("a")
  isDown = false
  await world.run(120_000)
  assert(query.status === "live", "it has ended")
})

knownStory("a browser's first sync outlasts an outage behind its proxy's redirect", /has ended/, async (world) => {
  let isDown = true
  const fetch = async (url: string, init: RequestInit) => {
    if (init.redirect === "manual") return Response.error()
    if (isDown && url.startsWith(PROXY)) throw new TypeError("Failed to fetch")
    return world.engine.fetch(url, init)
  }
  world.start({ fetch })
  const query = world.open("mine", { isProxied: true })
  await world.run(10_000)
  isDown = false
  await world.run(120_000)
  assert(query.status === "live", "it has ended")
})

knownStory("a proxy's query outlasts a maintenance page that meets its first sync", /has ended/, async (world) => {
  let isDown = true
  const fetch = async (url: string, init: RequestInit) =>
    isDown && url.startsWith(PROXY) ? new Response("<!doctype html>") : world.engine.fetch(url, init)
  world.start({ fetch })
  const query = world.open("mine", { isProxied: true })
  await world.run()
  isDown = false
  await world.run(120_000)
  assert(query.status === "live", "it has ended")
})

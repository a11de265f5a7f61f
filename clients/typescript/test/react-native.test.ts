// `followApp`, with stand-ins for AppState and NetInfo. The folder `hermes` runs the client on React Native's engine.

import assert from "node:assert/strict"
import { followApp, type NetworkState } from "../src/react-native.js"
import { createWrites } from "../src/writes.js"
import { story } from "./model/story.js"
import type { World } from "./model/world.js"

function onPhone({ client }: World) {
  const [apps, networks] = [new Set<(state: string) => void>(), new Set<(state: NetworkState) => void>()]
  const phone = {
    listeners: () => apps.size + networks.size,
    enter(state: string) {
      for (const listener of apps) listener(state)
    },
    join(type: string, details = {}) {
      for (const listener of networks) listener({ type, isConnected: type !== "none", details })
    },
  }
  followApp(client, {
    AppState: {
      currentState: "active",
      addEventListener: (_, listener) => apps.add(listener) && { remove: () => apps.delete(listener) },
    },
    NetInfo: { addEventListener: (listener) => networks.add(listener) && (() => networks.delete(listener)) },
  })
  phone.join("wifi")
  return phone
}

story("an app is connected only in the foreground, and with a network", async (world) => {
  const [phone, query, { engine }] = [onPhone(world), world.open("mine"), world]
  await world.agrees()
  const isQuiet = async (links: number) => {
    const { attempts } = engine
    await world.run(60_000)
    assert.deepEqual([engine.attempts, engine.links.size, query.status], [attempts, links, links ? "live" : "behind"])
  }
  phone.enter("inactive")
  phone.join("wifi", { strength: 40 })
  await isQuiet(1)
  phone.enter("background")
  phone.join("cellular")
  await isQuiet(0)
  phone.join("none")
  phone.enter("active")
  await isQuiet(0)
  phone.join("cellular")
  await world.agrees(1000)

  engine.links.clear()
  phone.join("wifi")
  await world.agrees(1000)
  await world.client.close()
  assert.equal(phone.listeners(), 0)
})

story("an app that goes to the background with a pending write has 10 s to send it", async (world) => {
  let sent = 0
  const send = async () => new Response(`${++sent}`, { status: 503 })
  const writes = createWrites(world.start({ store: undefined }), {
    organizationClaims: [],
    send,
    guesses: { note() {} },
  })
  const phone = onPhone(world)
  await world.run()
  writes.run("note")
  phone.enter("background")
  await world.run(9000)
  assert(sent > 0 && world.engine.links.size === 1)
  await world.run(2000)
  const before = sent
  await world.run(60_000)
  assert.deepEqual([sent, world.engine.links.size, writes.pending.length], [before, 0, 1])
})

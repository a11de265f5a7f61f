// Narrowed queries, against the model of the engine.

import assert from "node:assert/strict"
import { IR } from "@tanstack/db"
import { Demands } from "../src/tanstack/demands.js"
import { story } from "./model/story.js"
import { tokenOf } from "./model/world.js"

story(
  "new claims reach a query whose first rows are on their way over the channel",
  async (world) => {
    let team = ""
    world.engine.opens = true
    world.start({ token: () => tokenOf("ada", { team }) })
    const former = world.open("notes")
    await world.agrees()
    world.open("others:0:8")
    await world.clock.pass(0)
    world.close(former)
    team = "2"
    world.userIn = () => "ada2"
    await world.client.refresh()
    await world.agrees()
    assert.match([...world.client.state().queries.values()][0]!.handle, /ada2/)
  },
  { transport: "websocket" },
)

story(
  "a query that a busy node has put off over HTTP goes back to the channel, to wait there",
  async (world) => {
    world.engine.opens = true
    world.open("notes")
    await world.agrees()
    world.open("others:0:8")
    await world.clock.pass(0)
    world.client.reconnect()
    await world.clock.pass(0)
    const [request] = world.engine.requests
    request!.answer(new Response("{}", { status: 503, headers: { "retry-after": "1" } }))
    const requests = () => world.engine.log.filter((it) => typeof it === "string" && it.includes("others")).length
    const earlier = requests()
    await world.agrees(5000)
    assert.equal(requests(), earlier)
  },
  { transport: "websocket" },
)

story(
  "`grow` waits for a larger window that is withdrawn as soon as it has come",
  async (world) => {
    const list = world.open("numbers:0:1")
    await world.agrees()
    const [growth, [link]] = [list.grow(3), world.engine.links]
    while (link!.members.size < 2) {
      await world.clock.pass(10)
      world.engine.requests[0]?.answer()
      link!.listen()
    }
    link!.advance()
    link!.endShape([...link!.members.keys()][1]!, 409, { "sharedview-refetch-reason": "other_query" })
    link!.deliver()
    await Promise.all([growth, world.agrees()])
    assert.equal(list.rows.length, 3)
  },
  { transport: "websocket" },
)

story(
  "on demand, a request for rows that are there does not wait for a longer list",
  async (world) => {
    const demands = new Demands(
      world.client,
      ({ limit } = {}) => world.open(limit ? `numbers:0:${limit}` : "numbers"),
      true,
    )
    const compareOptions = { direction: "asc", nulls: "last", stringSort: "lexical" } as const
    const orderBy = [{ expression: new IR.PropRef(["n"]), compareOptions }]
    await Promise.all([demands.load({ orderBy, limit: 2 }), world.agrees()])
    const longer = demands.load({ orderBy, limit: 3 })
    assert.equal(demands.load({ orderBy, limit: 1 }), true)
    await Promise.all([longer, world.agrees()])
    assert.equal(demands.snapshots[1]!.rows.length, 3)
  },
  { transport: "websocket" },
)

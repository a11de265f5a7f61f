// Each rule in journal/design/subsets.md, as the race that it is there for, with TanStack DB in on-demand mode.
//
//   node subset-rules.mjs PROXY URL DATABASE_URL
//
// Every race is run twice. Against the engine, the collection must end with Postgres's rows. Through a stand-in for a
// server that lacks the rule, it must not, which shows that the race can tell.

import assert from "node:assert/strict"
import { createCollection, createLiveQueryCollection, inArray } from "@tanstack/db"
import { electricCollectionOptions } from "@tanstack/electric-db-collection"
import pg from "pg"
import { until } from "./until.mjs"

const [, url, databaseUrl] = process.argv.slice(2)
const source = new pg.Pool({ connectionString: databaseUrl })
await source.query("CREATE TABLE notes (board int, id int, title text, PRIMARY KEY (board, id))")

const changed = (address, parameters) => {
  const copy = new URL(address)
  for (const [name, value] of Object.entries(parameters)) copy.searchParams.set(name, value)
  return copy
}
const isCold = (address) => address.searchParams.get("offset") === "now"
const withoutSubset = (address) => new URLSearchParams([...address.searchParams].filter(([name]) => !name.startsWith("subset__")))
/** With `log=full` and no offset the engine gives the rows at its head, and that head as the offset. */
const atHead = (address) => fetch(changed(address, { log: "full", offset: "-1", handle: "" }))

/** Each answers a request for a subset as a server without one rule would. */
const lacking = {
  "1": atHead,
  "2": (address) => (isCold(address) ? atHead(address) : fetch(address)),
  /** Each request is given a start of its own, by a 409. How far back that is only decides how slow the race must be. */
  async "2, the second 409"(address) {
    if (!isCold(address) || address.searchParams.has("handle")) return fetch(address)
    return fetch(changed(`${url}/v1/shape?${withoutSubset(address)}`, { handle: "no-start", offset: "0_0" }))
  },
  "2, later requests": (address) => (isCold(address) ? fetch(address) : atHead(address)),
  async "3, the position in the handle"(address) {
    const response = await fetch(address)
    const headers = new Headers(response.headers)
    headers.set("electric-handle", headers.get("electric-handle").replace(/\.from\d+/, ""))
    return new Response(await response.text(), { status: response.status, headers })
  },
  /** It reads ahead of the offset, as the engine does for a new arrangement. */
  async "4"(address) {
    const { metadata, data } = await (await atHead(address)).json()
    const armed = { ...metadata, database_lsn: `${BigInt(metadata.position) + 1n}` }
    return Response.json({ metadata: armed, data }, await fetch(address))
  },
  async "5"(address) {
    const current = (await atHead(address)).headers.get("electric-handle")
    const isStale = current !== address.searchParams.get("handle").split(".")[0]
    return isStale ? Response.json([], { status: 409, headers: { "electric-handle": current } }) : fetch(address)
  },
}

/** A place at which a message waits until `open` is called. */
function gate() {
  const it = {}
  it.reached = new Promise((resolve) => (it.reach = resolve))
  const opened = new Promise((resolve) => (it.open = resolve))
  it.pass = () => (it.reach(), opened)
  return it
}

let boards = 0
async function newBoard() {
  const board = ++boards
  await source.query("INSERT INTO notes SELECT $1::int, id, 'board ' || $1::int FROM generate_series(1, 9) id", [board])
  await engineShows(board, `board ${board}`)
  return board
}

function engineShows(board, title) {
  const address = `${url}/v1/shape?table=notes&where=board=${board}&offset=-1`
  return until(`the engine shows ${title}`, async () => (await (await fetch(address)).text()).includes(title))
}

/** A collection of one board's notes, and the network between it and the engine. */
class Client {
  stream = gate()
  /** If this gate is set, the stream's responses wait at it, and then arrive even if they have been aborted. */
  responses
  gates = new Map()
  offsets = []
  queries = []

  constructor(board, server) {
    this.board = board
    const fetchClient = async (text, init) => {
      // As a proxy would, this chooses the shape.
      const address = () => changed(text, { where: `board = ${this.board}` })
      const subset = JSON.parse(address().searchParams.get("subset__params"))?.[1]
      if (!subset) {
        this.offsets.push(address().searchParams.get("offset"))
        await this.stream.pass()
        const response = await fetch(address(), init)
        if (!this.responses || !response.ok) return response
        const body = await response.text()
        await this.responses.pass()
        return new Response(body, response)
      }
      await this.gates.get(subset)?.request?.pass()
      const response = await server(address())
      if (response.ok) await this.gates.get(subset)?.reply?.pass()
      return response
    }
    const shapeOptions = { url: `${url}/v1/shape`, params: { table: "notes", replica: "full", board: `${board}` }, fetchClient }
    this.notes = createCollection(electricCollectionOptions({ shapeOptions, syncMode: "on-demand", getKey: (row) => row.id }))
  }

  /** Starts a live query for some notes. Its request and its reply wait at the gates, if any are given. */
  ask(ids, gates) {
    this.gates.set(`{${ids}}`, gates)
    const query = createLiveQueryCollection((q) => q.from({ note: this.notes }).where(({ note }) => inArray(note.id, ids)))
    query.subscribeChanges(() => {})
    this.queries.push({ ids, query })
    return query.preload()
  }

  async goLive() {
    this.stream.open()
    this.notes.startSyncImmediate()
    await until("the stream is live", () => this.offsets.length > 1)
  }

  /** Changes the first note, and waits until the engine has heard. */
  async edit() {
    await source.query("UPDATE notes SET title = 'edited' WHERE board = $1 AND id = 1", [this.board])
    await engineShows(this.board, "edited")
  }

  /** Whether every query has Postgres's rows, once the stream has passed all that was written. */
  async isRight() {
    this.stream.open()
    let last = 100
    await until("the stream has caught up", async () => {
      // A client that is refetching skips the rows that were written before it has started again.
      await source.query("INSERT INTO notes VALUES ($1, $2)", [this.board, ++last])
      return [...this.notes.keys()].some((id) => id > 100)
    })
    const { rows } = await source.query("SELECT * FROM notes WHERE board = $1", [this.board])
    const text = (rows) => rows.map(({ id, title }) => `${id} ${title}`).sort().join()
    return this.queries.every(({ ids, query }) => text(query.toArray) === text(rows.filter(({ id }) => ids.includes(id))))
  }
}

/** Two requests that are sent together. A note changes between their reads, and the replies come in this order. */
async function twoRequests(client, secondIds, order) {
  const [first, second] = [{ reply: gate() }, { request: gate(), reply: gate() }]
  ;[first.done, second.done] = [client.ask([1], first), client.ask(secondIds, second)]
  await Promise.all([first.reply.reached, second.request.reached])
  await client.edit()
  second.request.open()
  await second.reply.reached
  await deliver(...order(first, second))
}

async function deliver(...requests) {
  for (const { reply, done } of requests) {
    reply.open()
    await done
  }
}

/** A request is held up, and with it the stream, while something happens. */
async function heldUp(client, meanwhile) {
  const request = gate()
  const done = client.ask([2], { request })
  await request.reached
  await meanwhile()
  request.open()
  await done
}

const races = {
  async "1"(client) {
    await client.goLive()
    await client.ask([1])
    await heldUp(client, () => client.edit())
  },
  "2": (client) => twoRequests(client, [2], (first, second) => [first, second]),
  "2, the second 409": (client) => twoRequests(client, [2], (first, second) => [first, second]),
  async "2, later requests"(client) {
    await client.ask([1])
    await client.edit()
    await client.ask([2])
  },
  /** The stream's response arrives during the first subset's pause, so the second is asked from a later offset. */
  async "3, the position in the handle"(client) {
    await client.ask([3])
    await client.edit()
    client.responses = gate()
    client.stream.open()
    await client.responses.reached
    const [first, second] = [{ reply: gate() }, { reply: gate() }]
    first.done = client.ask([1], first)
    await first.reply.reached
    client.responses.open()
    await until("the response has arrived", () => client.notes.has(1))
    second.done = client.ask([2], second)
    await second.reply.reached
    await deliver(first, second)
  },
  async "4"(client) {
    await client.goLive()
    await twoRequests(client, [1, 2], (first, second) => [second, first])
  },
  async "5"(client) {
    const other = await newBoard()
    await client.goLive()
    await client.ask([1])
    await heldUp(client, () => (client.board = other))
  },
}

async function endsRight(race, server) {
  const client = new Client(await newBoard(), server)
  await race(client)
  return client.isRight()
}

/** Each subset restarts the stream. If the client took that for a loop, it would start again from -1 and lose changes. */
async function manyInARow(client) {
  await client.ask([1])
  await client.edit()
  for (let id = 2; id <= 9; id++) await client.ask([id])
  assert(!client.offsets.includes("-1"), "the client started again")
}

/** A first request is held up while another is answered and its note changes. */
const overtaken = (client) => heldUp(client, () => client.ask([1]).then(() => client.edit()))
const reversed = (client) => twoRequests(client, [1, 2], (first, second) => [second, first])

const failures = []
await Promise.all(
  Object.entries(races).map(async ([rule, race]) => {
    const [withIt, withoutIt] = await Promise.all([endsRight(race, fetch), endsRight(race, lacking[rule])])
    if (!withIt) failures.push(`rule ${rule}: the collection has wrong rows`)
    if (withoutIt) failures.push(`rule ${rule}: the race ends well without the rule`)
  }),
)
assert.deepEqual(failures, [])
for (const race of [manyInARow, overtaken, reversed]) assert(await endsRight(race, fetch), race.name)
process.exit(0)

// Electric's libraries on channels, in Node: through late joins, windows, subsets, responses that are cut short, tokens that
// expire, a refetch, and nodes that are killed or fall silent.
//
//   node channel.mjs SETTING_JSON
//
// It is the only writer, so it can ask Postgres for both queries' results after every commit. At each checkpoint all
// the shapes of a channel must show the results of one commit, and no earlier one than at the last.

import assert from "node:assert/strict"
import { createHmac } from "node:crypto"
import { once } from "node:events"
import { createServer } from "node:http"
import { setTimeout as sleep } from "node:timers/promises"
import { Shape, ShapeStream } from "@electric-sql/client"
import { PGlite } from "@electric-sql/pglite"
import { electricSync } from "@electric-sql/pglite-sync"
import { createLiveQueryCollection, eq } from "@tanstack/db"
import pg from "pg"
import WebSocket from "ws"
import * as libraries from "./libraries.mjs"
import { until } from "./until.mjs"

const { url, databaseUrl, secret, key, serves, stores, ...setting } = JSON.parse(process.argv[2])
const { createChannel, refetchUnfinished } = await import(setting.package)
const FILTERS = { boards: "owner = 1", cards: "board IN (SELECT id FROM boards WHERE owner = 1)" }
/** The promise is 10 s. A plain client that is left to itself takes 45 s or for ever, so this still tells them apart. */
const SILENT_DEATH_LIMIT = 25_000

const source = new pg.Pool({ connectionString: databaseUrl })
await source.query(`
  CREATE TABLE boards (id int PRIMARY KEY, owner int, title text);
  CREATE TABLE cards (id int PRIMARY KEY, board int, title text);
  INSERT INTO boards SELECT n, n % 2, '' FROM generate_series(0, 9) n;
  INSERT INTO cards SELECT n, n % 10, md5(n::text) FROM generate_series(0, 199) n`)

const text = (rows) => rows.map(({ id, owner, board, title }) => `${id} ${owner ?? board} ${title}`).sort().join()
const results = []
async function commit(sql) {
  await source.query(sql)
  const rows = async (table) => (await source.query(`SELECT * FROM ${table} WHERE ${FILTERS[table]}`)).rows
  results.push({ boards: await rows("boards"), cards: await rows("cards") })
}

let seed = 1
const random = (from, to) => from + ((seed = (seed * 48271) % 2147483647) % (to - from))
/** Each transaction changes both results, and half of them move cards. */
async function write(transactions) {
  for (; transactions > 0; transactions--, await sleep(15)) {
    const rename = (table) => `UPDATE ${table} SET title = '${results.length}' WHERE id IN (1, ${random(0, 10)})`
    const move = `UPDATE boards SET owner = 1 - owner WHERE id = ${random(2, 10)}`
    await commit([rename("boards"), rename("cards"), random(0, 2) ? move : ""].join(";"))
  }
}

function token() {
  const part = (object) => Buffer.from(JSON.stringify(object)).toString("base64url")
  const body = `${part({ alg: "HS256" })}.${part({ sub: "1", exp: Math.ceil(Date.now() / 1000) + 5 })}`
  return `${body}.${createHmac("sha256", key).update(body).digest("base64url")}`
}

/** An app's own proxy, which sets `where` and asks for a ticket. */
let [isRevoked, isProxyDown] = [false, false]
const proxy = createServer(async (request, response) => {
  const { pathname, searchParams } = new URL(request.url, url)
  const table = pathname.slice(1)
  if (isProxyDown) return response.writeHead(503).end()
  if (isRevoked && table === "cards" && searchParams.has("former")) return response.writeHead(403).end()
  const added = new URLSearchParams({ table, where: FILTERS[table], secret, ticket_for: "2" })
  try {
    const answer = await fetch(`${url}/v1/shape?${searchParams}&${added}`, { headers: { "accept-encoding": "" } })
    const body = await answer.text()
    response.writeHead(answer.status, [...answer.headers].filter(([name]) => /^(electric|sharedview|content-type)/.test(name)))
    response.end(body)
  } catch {
    response.destroy()
  }
})
await once(proxy.listen(0, "127.0.0.1"), "listening")

const bySecret = (table) => ({ url: `${url}/v1/shape`, params: { table, where: FILTERS[table], secret } })
const byToken = (table) => ({ url: `${url}/v1/shapes/${table}`, headers: { Authorization: () => `Bearer ${token()}` } })
const byProxy = (table) => ({ url: `http://127.0.0.1:${proxy.address().port}/${table}` })

/** A channel, and what its shapes have shown. None has an `onError`, so none survives an error that reaches it. */
class App {
  static all = []
  views = new Set()
  looks = []
  requests = []
  toCut = 0
  streams = App.all.length

  constructor(name, define, { route = (address) => address, ...options } = {}) {
    Object.assign(this, { name, define })
    this.channel = createChannel({ url, fetch: (address, init) => this.fetch(route(address), init), ...options })
    this.channel.onCheckpoint(() => this.looks.push(this.look()))
    App.all.push(this)
  }

  async fetch(address, init) {
    const response = await fetch(address, init)
    this.requests.push(`${address.url ?? address}`)
    if (!init || `${address}`.endsWith("/channel") || response.status !== 200 || this.toCut === 0) return response
    // One ends with an error, and the next as if it were whole.
    const isClean = this.toCut-- % 2
    const start = (await response.text()).slice(0, 100)
    return new Response(isClean ? start : new ReadableStream({ pull: (body) => body.error(new TypeError("terminated")) }), response)
  }

  options(table, more) {
    const options = this.define(table)
    // The name keeps the streams from sharing the client library's memory of expired handles.
    const params = { ...options.params, name: `${random(0, 1e9)}`, ...more?.params }
    const all = { ...options, ...more, params }
    // Half of the streams are attached.
    return this.streams++ % 2 ? this.channel.attach(all) : { ...all, fetchClient: this.channel.fetchClient }
  }

  follow(table, library, more) {
    // A window is the rows with the highest ids.
    const select = (rows) => rows.toSorted((a, b) => b.id - a.id).slice(0, more?.params?.limit)
    const view = { table, rows: undefined, select }
    this.views.add(view)
    library(this.options(table, more), (rows) => (view.rows = rows))
    return view
  }

  /** Follows the cards of one board at a time, each as a subset. */
  onDemand() {
    const options = this.options("cards", { params: { replica: "full" } })
    const cards = libraries.tanstack(options, () => {}, { syncMode: "on-demand" })
    return async (board) => {
      const query = createLiveQueryCollection((q) => q.from({ card: cards }).where(({ card }) => eq(card.board, board)))
      query.subscribeChanges(() => {})
      await query.preload()
      const view = { table: "cards", select: (rows) => rows.filter((card) => card.board === board), get rows() { return query.toArray } }
      this.views.add(view)
      return () => this.views.delete(view)
    }
  }

  look() {
    return [...this.views].map(({ table, select, rows }) => ({ table, select, shown: rows && text(rows) }))
  }
}

const shows = (look, result) => look.every(({ table, select, shown }) => shown === text(select(result[table])))

async function allCatchUp(what, apps = App.all) {
  const behind = () => apps.filter(({ looks }) => !looks.length || !shows(looks.at(-1), results.at(-1)))
  await until(() => `${behind().map(({ name }) => name)} catch up after ${what}`, () => behind().length === 0)
  console.log(`${(performance.now() / 1000).toFixed(1)} s: ${what}`)
}

/** Stands in for a balancer that notices nothing: the first channel goes to a node that will fall silent. */
function unbalanced() {
  let isFirst = true
  const route = (address) => {
    const node = serves[`${address}`.endsWith("/channel") && isFirst ? ((isFirst = false), 1) : 2]
    return `${address}`.replace(/\/\/[^/]*/, `//${new URL(node.url).host}`)
  }
  return { route, WebSocket: function (address) { return new WebSocket(route(address)) } }
}

await commit("")
const apps = [
  new App("over POST", bySecret, { transport: "sse" }),
  new App("with tokens", byToken, { WebSocket }),
  new App("with tokens, by default", byToken),
  new App("with tickets", byProxy, { WebSocket }),
  // Its proxy cannot upgrade.
  new App("falling back", bySecret, { WebSocket: function () { return new WebSocket(`${url.replace("http", "ws")}/absent`) } }),
]
for (const app of apps) {
  app.toCut = 2
  app.follow("boards", libraries.client)
  app.follow("cards", libraries.client, { liveSse: true })
  app.follow("boards", libraries.react)
  app.follow("cards", libraries.tanstack)
  if (app.define !== byToken) app.follow("cards", libraries.client, { params: { order_by: "id DESC", limit: "7" } })
}
await write(30)
await allCatchUp("first syncs under writes, some of them cut short")
assert(apps.every(({ toCut }) => toCut === 0))

// Its older client would skip the changes of a response that is cut short, or stop.
const local = await PGlite.create({ extensions: { electric: electricSync() } })
await local.exec("CREATE TABLE boards (id int PRIMARY KEY, owner int, title text); CREATE TABLE cards (id int PRIMARY KEY, board int, title text)")
async function syncLocally() {
  const app = new App("pglite", bySecret)
  App.all.pop()
  app.toCut = 2
  const shapes = ["boards", "cards"].map((table) => [table, { shape: app.options(table), table, primaryKey: ["id"] }])
  const session = await local.electric.syncShapesToTables({ key: "all", shapes: Object.fromEntries(shapes) })
  await localCatchesUp()
  assert.equal(app.toCut, 0)
  return session
}
async function localCatchesUp() {
  const read = (table) => async (transaction) => text((await transaction.query(`SELECT * FROM ${table}`)).rows)
  const isCurrent = async (table) => (await local.transaction(read(table))) === text(results.at(-1)[table])
  await until("pglite catches up", async () => (await isCurrent("boards")) && (await isCurrent("cards")))
}
await syncLocally().then((session) => session.unsubscribe())
await write(10)
await syncLocally().then((session) => session.unsubscribe())
// It was closed with an offset that is past its rows.
await local.exec("DELETE FROM cards WHERE id = 1; UPDATE electric.subscriptions_metadata SET last_lsn = last_lsn::int8 - 1")
await refetchUnfinished(local)
await syncLocally()

// A user whom the proxy begins to refuse loses that shape when its ticket expires, and keeps the other.
const { fetchClient } = createChannel({ url, WebSocket })
const asFormerUser = (table) => new Shape(new ShapeStream({ ...byProxy(table), params: { former: "" }, fetchClient, onError() {} }))
const revoked = { boards: asFormerUser("boards"), cards: asFormerUser("cards") }
await Promise.all([revoked.boards.rows, revoked.cards.rows])
isRevoked = true

const closers = []
async function comeAndGo(app) {
  const [ask, stop] = [app.onDemand(), new AbortController()]
  const leaving = app.follow("cards", libraries.client, { signal: stop.signal })
  for (let board = 1; board < 6; board++) closers.push(await ask(board).finally(() => sleep(60)))
  app.views.delete(leaving)
  stop.abort()
  app.follow("cards", libraries.client)
}
await Promise.all([write(60), ...apps.map(comeAndGo)])
await commit("UPDATE cards SET title = md5(id::text)")
await allCatchUp("subsets, shapes that come and go, and a transaction that is worth compressing")
assert.deepEqual(apps.flatMap(({ requests }) => requests.filter((address) => address.includes("live=true"))), [])

await Promise.all([write(50), sleep(200).then(() => [serves[0], stores[0]].forEach(({ pid }) => process.kill(pid, "SIGKILL")))])
await allCatchUp("a serve node and a store node were killed")

const alone = [new App("alone on a WebSocket", bySecret, unbalanced()), new App("alone on POST", bySecret, { ...unbalanced(), transport: "sse" })]
for (const app of alone) for (const table of ["boards", "cards"]) app.follow(table, libraries.client)
// HAProxy sends requests to each node in turn, so some of these wait on the one that will fall silent.
const plain = [0, 1, 2, 3, 4, 5].map((n) => new Shape(new ShapeStream({ ...bySecret("boards"), liveSse: n % 3 > 0, onError: () => ({}) })))
const plainAreCurrent = () => plain.every((shape) => text(shape.currentRows) === text(results.at(-1).boards))
await allCatchUp("more clients came")
await until("the plain clients are live", plainAreCurrent).then(() => sleep(300))
process.kill(serves[1].pid, "SIGSTOP")
const silentSince = performance.now()
// The proxy is away for longer than a ticket lasts, which must only delay its shapes.
isProxyDown = true
sleep(6500).then(() => (isProxyDown = false))
await write(5)
const recoveries = { channels: allCatchUp("a node fell silent", alone), "plain clients": until("plain clients catch up", plainAreCurrent) }
await Promise.all(Object.entries(recoveries).map(async ([who, recovery]) => {
  const time = await recovery.then(() => Math.round(performance.now() - silentSince))
  console.log(`${who} were current after ${time} ms`)
  assert(time < SILENT_DEATH_LIMIT)
}))
await write(5)
await allCatchUp("tokens and tickets were renewed")
const isFirstSync = (address) => /log=full.*offset=-1/.test(address)
const firstSyncs = App.all.map(({ requests }) => requests.filter(isFirstSync).length)

// TanStack DB shows nothing between a refetch and its subsets' return, which is its own affair.
closers.forEach((close) => close())
await until("the ticket has expired", () => revoked.cards.error?.status === 401)
await commit("CREATE TEMP TABLE kept AS TABLE cards; TRUNCATE cards; INSERT INTO cards SELECT * FROM kept WHERE id % 7 > 0")
await write(30)
await allCatchUp("a TRUNCATE")
await localCatchesUp()
App.all.forEach(({ name, requests, views }, index) => {
  const refetches = requests.filter(isFirstSync).length - firstSyncs[index]
  assert.equal(refetches, [...views].filter(({ table }) => table === "cards").length, `${name} refetches only its cards`)
})

for (const { name, looks } of App.all) {
  looks.reduce((earliest, look) => {
    const number = results.findIndex((result, number) => number >= earliest && shows(look, result))
    const each = look.map((view) => results.findLastIndex((result) => shows([view], result)))
    assert(number >= 0, `after commit ${earliest}, the shapes of the channel ${name} were at commits ${each}`)
    return number
  }, 0)
  console.log(`${name}: ${looks.length} checkpoints`)
}

await until(() => `the other shape goes on, which has ${revoked.boards.error}`, () => text(revoked.boards.currentRows) === text(results.at(-1).boards))
assert.notEqual(text(revoked.cards.currentRows), text(results.at(-1).cards))
process.exit(0)

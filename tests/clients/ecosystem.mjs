// Runs Electric's libraries through moves, killed nodes, a response cut short and a refetch.
//
//   node ecosystem.mjs haproxy|nginx URL DATABASE_URL PID...
//
// It is the only writer, so it can ask Postgres for the query's result after every commit. Whatever a library
// shows must be one of those results, no older than the one that it showed before, and in the end the last.

import assert from "node:assert/strict"
import { setTimeout as sleep } from "node:timers/promises"
import pg from "pg"
import * as libraries from "./libraries.mjs"

const [proxy, url, databaseUrl, ...victims] = process.argv.slice(2)
const PATIENCE = 60_000
const MINE = `project_id IN (SELECT project_id FROM team_projects
  WHERE team_id IN (SELECT team_id FROM team_members WHERE user_id = $1))`

const source = new pg.Pool({ connectionString: databaseUrl })
const text = (rows) => rows.map((row) => `${row.id} ${row.project_id} ${row.title} ${row.priority}`).sort().join()
const results = []
const followers = []

async function begin(sql) {
  const connection = await source.connect()
  const answers = await connection.query(`BEGIN; ${sql}; SELECT pg_current_xact_id()::xid::text AS txid`)
  const txid = Number(answers.at(-1).rows[0].txid)
  async function commit() {
    await connection.query("COMMIT")
    connection.release()
    const result = text((await source.query(`SELECT * FROM tasks WHERE ${MINE}`, [1])).rows)
    const changed = result !== results.at(-1)
    if (changed) results.push(result)
    return { txid, changed, number: results.length - 1 }
  }
  return { txid, commit }
}
const commit = async (sql) => (await begin(sql)).commit()

function follow(name, library, { handlers, ...more } = {}) {
  const follower = { name, shown: [], responses: [], errors: [], cutNext: false }
  followers.push(follower)
  const options = {
    url: `${url}/v1/shape`,
    // The name keeps the libraries' URLs apart, so that no cache answers for the engine by accident.
    params: { table: "tasks", where: MINE, params: ["1"], name },
    onError: (error) => (follower.errors.push(error), {}),
    async fetchClient(address, init) {
      const response = await fetch(address, init)
      const [cache, type, coding] = ["x-cache", "content-type", "content-encoding"].map((name) => response.headers.get(name))
      follower.responses.push({ status: response.status, cache, gzipStream: type === "text/event-stream" && coding === "gzip" })
      if (!follower.cutNext || response.status !== 200) return response
      follower.cutNext = false
      await response.body.cancel()
      return new Response(new ReadableStream({ pull: (body) => body.error(new TypeError("terminated")) }), response)
    },
    ...more,
  }
  const show = (rows) => text(rows) !== follower.shown.at(-1) && follower.shown.push(text(rows))
  return library(options, show, handlers)
}

async function allCatchUp(what) {
  const behind = () => followers.filter(({ shown }) => shown.at(-1) !== results.at(-1))
  for (const end = Date.now() + PATIENCE; behind().length > 0; await sleep(20)) {
    assert(Date.now() < end, `after ${what}, these are behind: ${behind().map(({ name, errors }) => `${name} ${errors}`)}`)
  }
  console.log(`${(performance.now() / 1000).toFixed(1)} s: ${what}`)
}

function judge({ name, shown }) {
  shown.reduce((number, rows) => {
    assert(results.includes(rows, number), `${name} showed, after result ${number}: ${rows}`)
    return results.indexOf(rows, number)
  }, 0)
}

// awaitTxId may resolve only when the collection has that transaction's result, or a later one.
const confirmations = []
function confirm(collection, { txid, number }) {
  const confirmed = collection.utils.awaitTxId(txid, PATIENCE).then(() => text(collection.toArray))
  confirmations.push(confirmed.then((rows) => () => assert(results.includes(rows, number), `${txid} was confirmed early`)))
}

let seed = 1
const random = (from, to) => from + ((seed = (seed * 48271) % 2147483647) % (to - from))
async function write(collection, transactions) {
  for (; transactions > 0; transactions--, await sleep(20)) {
    const [team, project, task] = [random(20, 40), random(100, 200), random(1000, 2000)]
    const statements = [
      `DELETE FROM team_members WHERE (team_id, user_id) = (${random(20, 40)}, 1)`,
      `INSERT INTO team_members VALUES (${team}, 1) ON CONFLICT DO NOTHING`,
      `INSERT INTO tasks VALUES (${task}, ${project}) ON CONFLICT (id) DO UPDATE SET project_id = ${project}`,
      `UPDATE tasks SET title = md5(random()::text) WHERE project_id = ${team * 5}`,
      `DELETE FROM tasks WHERE id = ${random(250, 500) * 4}`,
    ]
    const written = await commit(statements.filter(() => random(0, 10) < 4).join(";"))
    if (written.changed) confirm(collection, written)
  }
}

// No change will ever name this write: its table is not followed yet.
const first = await commit("UPDATE tasks SET title = 'before' WHERE id = 10")
const collection = follow("tanstack", libraries.tanstack)
confirm(collection, first)
follow("long-poll", libraries.client)
follow("sse", libraries.client, { liveSse: true })
follow("react", libraries.react)
await follow("pglite", libraries.pglite)
if (proxy === "nginx") for (let count = 0; count < 30; count++) follow("crowd", libraries.client)
// Nodes refuse subsets. A query that needs them must fail, and never pass the changes that follow for its rows.
const needSubsets = ["on-demand", "progressive"].map((mode) => [follow(mode, libraries.subsets(mode)), followers.pop()])
await allCatchUp("the first syncs")

// A first sync holds a later transaction but not an earlier one, which is still running.
const running = await begin("UPDATE tasks SET title = 'running' WHERE id = 11")
const overtaking = await commit("UPDATE tasks SET title = 'overtaking' WHERE id = 12")
await allCatchUp("a write overtook another")
const late = follow("late tanstack", libraries.tanstack)
await late.utils.awaitTxId(overtaking.txid, PATIENCE)
await assert.rejects(late.utils.awaitTxId(running.txid, 100), /Timeout/)
confirm(late, await running.commit())

await write(collection, 40)
await commit("UPDATE tasks SET title = md5(id::text)")
await allCatchUp("moves, and a transaction that is worth compressing")
assert(followers.find(({ name }) => name === "sse").responses.some(({ gzipStream }) => gzipStream), "events were not gzipped")
for (const follower of followers) follower.cutNext = follower.name !== "crowd"
await write(collection, 20)
await allCatchUp("a response was cut short")
for (const pid of victims) {
  await Promise.all([write(collection, 40), sleep(300).then(() => process.kill(Number(pid), "SIGKILL"))])
  await allCatchUp("a node was killed")
}
const refetches = ({ responses }) => responses.filter(({ status }) => status === 409).length
assert.deepEqual(followers.filter(refetches), [])

const pglite = followers.find(({ name }) => name === "pglite").shown
const beforeRefetch = pglite.length
const refill = "CREATE TEMP TABLE kept AS TABLE tasks; TRUNCATE tasks; INSERT INTO tasks SELECT * FROM kept WHERE id % 3 > 0"
confirm(collection, await commit(refill))
await write(collection, 20)
await allCatchUp("a TRUNCATE")
// pglite-sync empties its table as soon as it is told to refetch. The others keep the old rows meanwhile.
if (pglite[beforeRefetch] === "") pglite.splice(beforeRefetch, 1)

const optimistic = libraries.tanstack({ url: `${url}/v1/shape`, params: { table: "tasks", where: "id < 100" } }, () => {}, {
  onInsert: async () => ({ txid: (await commit("INSERT INTO tasks VALUES (99, 1, 'mine', 1)")).txid, timeout: PATIENCE }),
})
await optimistic.insert({ id: 99n, project_id: 1, title: "a guess", priority: 1 }).isPersisted.promise
await optimistic.preload()
assert.equal(optimistic.get(99).title, "mine")
await allCatchUp("an optimistic insert")

for (const [query, { shown }] of needSubsets) {
  assert.deepEqual([query.status, shown], ["error", []])
  assert.match(`${query.utils.lastSubsetError?.message}`, /subsets are not supported/)
}
for (const check of await Promise.all(confirmations)) check()
for (const follower of followers) {
  judge(follower)
  assert(!follower.cutNext, `no response to ${follower.name} was cut short`)
  assert.equal(refetches(follower), 1, `${follower.name} must refetch once`)
  if (follower.name !== "crowd") console.log(`${follower.name} showed ${follower.shown.length} of ${results.length} results`)
}
console.log(`${confirmations.length} transactions were confirmed by awaitTxId`)
if (proxy === "nginx") {
  const responses = followers.filter(({ name }) => name === "crowd").flatMap((follower) => follower.responses)
  const passed = responses.filter(({ cache }) => cache !== "HIT").length
  console.log(`${passed} of the crowd's ${responses.length} requests reached the engine`)
  assert(passed < responses.length / 2, "requests did not collapse")
}
process.exit(0)

// TanStack DB's three modes and `useLiveInfiniteQuery`, under writes and moves, on a network that delays and reorders,
// while nodes are killed.
//
//   node tanstack.mjs PROXY URL DATABASE_URL PID...
//
// Clients keep arriving, and keep opening queries. Whenever the writer pauses, every query must come to show exactly
// what Postgres gives for it.

import assert from "node:assert/strict"
import { setTimeout as sleep } from "node:timers/promises"
import { BTreeIndex, and, configureIndexDevMode, createCollection, createLiveQueryCollection, eq, gte, inArray, like, lt } from "@tanstack/db"
import { electricCollectionOptions } from "@tanstack/electric-db-collection"
import { useLiveInfiniteQuery } from "@tanstack/react-db"
import pg from "pg"
import React from "react"
import renderer from "react-test-renderer"
import { until } from "./until.mjs"

const [, url, databaseUrl, ...victims] = process.argv.slice(2)
const PAGE = 15
const SHAPES = ["true", "project IN (SELECT project FROM members WHERE person = 1)"]

configureIndexDevMode({ enabled: false })
const source = new pg.Pool({ connectionString: databaseUrl })
await source.query(`
  CREATE TABLE cards (id int PRIMARY KEY, project int, rank int, title text);
  CREATE INDEX ON cards (project); CREATE INDEX ON cards (rank);
  INSERT INTO cards SELECT n, n % 100, n * 7919 % 800, md5(n::text) FROM generate_series(1, 2400) n;
  CREATE TABLE members (person int, project int, PRIMARY KEY (person, project));
  INSERT INTO members SELECT 1, p FROM generate_series(0, 99, 3) p; ANALYZE cards, members`)

let seed = Number(process.env.SEED ?? 1)
const random = (from, to) => from + ((seed = (seed * 48271) % 2147483647) % (to - from))
const subsets = { GET: 0, POST: 0, overtaken: 0 }

function collection(syncMode, where, subsetMethod, firstSync) {
  let [sent, latestAnswered] = [0, 0]
  async function fetchClient(address, init) {
    const [isSubset, number] = [init?.method === "POST" || `${address}`.includes("subset__"), ++sent]
    await (isSubset ? sleep(random(0, 100)) : firstSync)
    const response = await fetch(address, init)
    // The client retries a request that fails, but not a subset whose body is cut short. See journal/design/subsets.md.
    const body = await response.arrayBuffer()
    await sleep(random(0, isSubset ? 150 : 20))
    if (isSubset && response.ok) {
      subsets[subsetMethod]++
      subsets.overtaken += number < latestAnswered
      latestAnswered = Math.max(latestAnswered, number)
    }
    return new Response(body, response)
  }
  // The name keeps the collections from sharing the client library's memory of expired handles.
  const params = { table: "cards", where, replica: "full", name: `${random(0, 1e9)}` }
  const backoffOptions = { initialDelay: 100, maxDelay: 500, multiplier: 2, maxRetries: Infinity }
  const shapeOptions = { url: `${url}/v1/shape`, params, subsetMethod, fetchClient, backoffOptions, onError: () => ({}) }
  const indexes = { autoIndex: "eager", defaultIndexType: BTreeIndex }
  return createCollection(electricCollectionOptions({ shapeOptions, syncMode, getKey: (row) => row.id, ...indexes }))
}

const text = (rows) => rows.map(({ id, project, rank, title }) => `${id} ${project} ${rank} ${title}`)
const views = []

/** Each gives a condition in SQL, and the same for TanStack DB. */
const conditions = [
  (n = random(0, 10)) => [`project = ${n}`, (card) => eq(card.project, n)],
  (ids = [1, 2, 3].map(() => random(1, 60))) => [`id IN (${ids})`, (card) => inArray(card.id, ids)],
  (n = random(770, 790)) => [`rank >= ${n} AND rank < ${n + 9}`, (card) => and(gte(card.rank, n), lt(card.rank, n + 9))],
  (n = random(10, 99)) => [`title LIKE '${n}%'`, (card) => like(card.title, `${n}%`)],
]

function openQuery({ name, cards, shape }, [sql, condition] = conditions[random(0, conditions.length)]()) {
  const query = createLiveQueryCollection((q) => q.from({ card: cards }).where(({ card }) => condition(card)))
  query.subscribeChanges(() => {})
  const view = {
    name: `${name}, ${sql}`,
    shown: () => text(query.toArray.toSorted((a, b) => a.id - b.id)),
    sql: () => `SELECT * FROM cards WHERE ${shape} AND ${sql} ORDER BY id`,
  }
  views.push(view)
  return view
}

/** An endless list of the highest ranks. Ranks have ties, which TanStack DB breaks by key as the engine does. */
function openList({ name, cards, shape }) {
  const list = { pages: 1 }
  function List() {
    const query = (q) => q.from({ card: cards }).orderBy(({ card }) => card.rank, "desc")
    list.hook = useLiveInfiniteQuery(query, { pageSize: PAGE })
    return null
  }
  renderer.create(React.createElement(List))
  views.push({
    name: `${name}, the list`,
    shown: () => text(list.hook.data),
    sql: () => `SELECT * FROM cards WHERE ${shape} ORDER BY rank DESC, id LIMIT ${list.pages * PAGE}`,
  })
  return async function scroll() {
    await until(`${name} has a next page`, () => list.hook.hasNextPage && !list.hook.isFetchingNextPage)
    await list.hook.fetchNextPage()
    list.pages++
  }
}

/** It opens queries, and scrolls a list if it has one. */
async function client(mode, shape, method, hasList) {
  const app = { name: `${mode} by ${method} of ${shape}`, shape }
  let allowFirstSync
  const firstSync = mode === "progressive" && new Promise((resolve) => (allowFirstSync = resolve))
  app.cards = collection(mode, shape, method, firstSync)
  if (firstSync) {
    // Only a subset can fill this query, since the stream has not begun.
    const view = openQuery(app, ["id >= 2000 AND id < 2100", (card) => and(gte(card.id, 2000), lt(card.id, 2100))])
    await until(`${app.name} shows a subset`, () => view.shown().length > 0)
    allowFirstSync()
    await until(`${app.name} has every row`, () => app.cards.size > 100)
  }
  const scroll = hasList ? openList(app) : () => sleep(random(0, 400))
  for (let step = 0; step < 3; step++) {
    openQuery(app)
    await sleep(random(0, 200))
    openQuery(app)
    await scroll()
  }
  if (mode === "on-demand" && !(hasList && disturbsLists)) assert(app.cards.size < 600, `${app.name} loaded too much`)
}

/** Once a row of a list is deleted or changes its place, TanStack DB asks for every row. So the first round has no such writes. */
let disturbsLists = false
async function write(isDone) {
  for (; !isDone(); await sleep(25)) {
    const [card, project] = [random(1, 60), random(0, 10)]
    const harmless = [
      `UPDATE cards SET title = md5(random()::text) WHERE id = ${card} OR rank = ${random(770, 810)}`,
      `INSERT INTO cards SELECT max(id) + 1, ${project}, ${random(760, 810)}, 'new' FROM cards`,
    ]
    const disturbing = [
      `UPDATE cards SET rank = ${random(760, 810)}, project = ${project} WHERE id = ${random(1, 200)}`,
      `UPDATE cards SET rank = ${random(0, 800)} WHERE id = (SELECT max(id) FROM cards WHERE rank = ${random(780, 810)})`,
      `DELETE FROM cards WHERE id = ${random(1, 200)}`,
      `INSERT INTO cards VALUES (${card}, ${project}, ${random(760, 810)}, 'new') ON CONFLICT DO NOTHING`,
      `DELETE FROM members WHERE project = ${random(0, 10)}`,
      `INSERT INTO members VALUES (1, ${project}) ON CONFLICT DO NOTHING`,
    ]
    await source.query([...harmless, ...(disturbsLists ? disturbing : [])].filter(() => random(0, 10) < 3).join(";"))
  }
}

for (const victim of [undefined, ...victims]) {
  disturbsLists = victim !== undefined
  const clients = SHAPES.flatMap((shape) => [
    ...["GET", "POST"].flatMap((method) => [true, false].map((hasList) => client("on-demand", shape, method, hasList))),
    client("progressive", shape, random(0, 2) ? "GET" : "POST", true),
    ...(victim ? [] : [client("eager", shape, "GET", true)]),
  ])
  if (victim) clients.push(sleep(random(200, 600)).then(() => process.kill(Number(victim), "SIGKILL")))
  let isDone = false
  await Promise.all([write(() => isDone), Promise.all(clients).then(() => (isDone = true))])
  for (const { name, shown, sql } of views) {
    const expected = text((await source.query(sql())).rows)
    const only = (these, others) => these.filter((row) => !others.includes(row))
    const difference = () => `${name} lacks [${only(expected, shown())}], and should not have [${only(shown(), expected)}]`
    await until(difference, () => `${shown()}` === `${expected}`)
  }
  console.log(`${(performance.now() / 1000).toFixed(1)} s: ${views.length} queries are right, after`, subsets)
}
assert(Object.values(subsets).every((count) => count > 10))
process.exit(0)

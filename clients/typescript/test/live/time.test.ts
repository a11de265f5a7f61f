// Queries that use `now()`. One of them counts the seconds, and so tells the time of each checkpoint. All the others must
// then have what Postgres gives with that time in place of `now()`: through a reload and a node that is killed.

import assert from "node:assert/strict"
import { after, before, test } from "node:test"
import { type Client, type ClientOptions, createClient, type NamedQuery, type Query } from "../../src/index.js"
import { MemoryStore } from "../helpers.js"
import { setting, source, textOf, token, until } from "./support.js"

/** It puts midnight a few seconds after the test's start. */
let shift: string

const FILTERS = [
  "true",
  "at BETWEEN now() - interval '3 seconds' AND current_timestamp + interval '1.5 seconds'",
  "now() - at < interval '2 seconds' AND at - statement_timestamp() <= interval '1 second'",
  "at = now() OR local = now() AT TIME ZONE 'UTC' + interval '2 seconds'",
  "old <= now() - interval '1 month' AND NOT (coalesce(local, 'infinity') < now() AT TIME ZONE 'UTC')",
  "id < 40 AND day < (now() AT TIME ZONE 'UTC' + SHIFT)::date",
  "id < 40 AND date(day + time '12:00') = date(now() AT TIME ZONE 'UTC' + SHIFT) AND date(timezone('UTC', now())) - day < 2",
  "id < 40 AND extract(dow FROM day) = extract(dow FROM date_trunc('day', now() AT TIME ZONE 'UTC' + SHIFT))",
]
const SOON = "at > now() AND at < now() + interval '4 seconds'"
const VISIBLE = `FROM visits WHERE room IN (SELECT room FROM passes
  WHERE person = 1 AND starts <= now() AND (ends IS NULL OR ends > now()))`

const queries = (): [NamedQuery, string][] => [
  ...FILTERS.map((filter) => filter.replaceAll("SHIFT", shift)).map((where): [NamedQuery, string] => [
    { where },
    `SELECT id ${VISIBLE} AND (${where})`,
  ]),
  [
    { where: "at < now()", orderBy: "at DESC", limit: 5 },
    `SELECT id ${VISIBLE} AND at < now() ORDER BY at DESC LIMIT 5`,
  ],
  [
    { where: SOON, groupBy: ["room"], select: { id: "sum(id)" } },
    `SELECT sum(id) AS id ${VISIBLE} AND ${SOON} GROUP BY room`,
  ],
  [
    { where: "id < 12", include: { notices: { orderBy: "id", limit: 2 } } },
    `SELECT concat(id, ARRAY(SELECT id FROM notices WHERE room = visits.room
       AND now() BETWEEN at AND at + interval '2 seconds' ORDER BY id LIMIT 2)) AS id ${VISIBLE} AND id < 12`,
  ],
]

/** For each number of seconds, the results that were shown with it. */
const shown = new Map<number, Set<string>>()

class App {
  client!: Client
  readonly seconds = new Set<number>()
  queries: Query[] = []

  constructor(readonly options: () => Partial<ClientOptions>) {}

  start() {
    this.client = createClient({ url: setting.url, token: token("1"), raw: true, ...this.options() })
    const clock = this.client.query("seconds", { select: { n: "count(*)" } })
    const others = queries().map(([query]) => this.client.query("visits", query) as Query)
    this.queries = [clock as Query, ...others]
    this.client.onCheckpoint(() => {
      if (!this.queries.every(({ status }) => status === "live" || status === "behind")) return
      const second = Number(clock.rows[0]!.n)
      const named = ({ id, notices }: Record<string, unknown>) => ({
        id: notices ? `${id}{${(notices as { id: string }[]).map(({ id }) => id)}}` : id,
      })
      const results = JSON.stringify(others.map(({ rows }) => textOf(rows.map(named))))
      shown.set(second, (shown.get(second) ?? new Set()).add(results))
      this.seconds.add(second)
    })
  }
}

const store = new MemoryStore()
const apps = [new App(() => ({ store })), new App(() => ({ url: setting.edges[0]!.url, transport: "sse" }))]
after(() => Promise.all(apps.map(({ client }) => client.close())))

before(async () => {
  await source.query(`
    CREATE TABLE seconds AS SELECT n AS id, date_trunc('second', now()) + n * interval '1 s' AS at FROM generate_series(1, 400) n;
    CREATE TABLE visits AS SELECT n AS id, n % 6 AS room, at, at - interval '1 month' AS old, current_date + n % 5 - 2 AS day,
      CASE WHEN n % 7 > 0 THEN at AT TIME ZONE 'UTC' + n % 4 * interval '1 s' END AS local
      FROM generate_series(0, 1600) n, LATERAL (SELECT date_trunc('second', now()) + n * interval '0.25 s' AS at) t;
    CREATE TABLE notices AS SELECT id, id % 5 AS room, at FROM visits;
    CREATE TABLE passes AS SELECT id, 1 + id % 5 / 4 AS person, id * 5 % 6 AS room, at - interval '1.5 s' AS starts,
      CASE WHEN id > 1 THEN at + id % 3 * interval '1 s' END AS ends FROM seconds;
    ${["seconds", "visits", "notices", "passes"].map((table) => `ALTER TABLE ${table} ADD PRIMARY KEY (id);`).join("")}
    ${["room", "at", "old", "day", "local"].map((column) => `CREATE INDEX ON visits (${column});`).join("")}
    ALTER TABLE visits ADD left_at timestamptz; CREATE INDEX ON passes (person); ANALYZE`)
  const { rows } = await source.query("SELECT current_date + 1 - at AS shift FROM seconds WHERE id = 7")
  shift = `interval '${rows[0].shift}'`
})

async function ticks(count: number, some = apps) {
  const wanted = some.map(({ seconds }) => seconds.size + count)
  await until(`${count} more ticks have been shown`, () => {
    for (const { status, error } of some.flatMap(({ queries }) => queries)) assert.notEqual(status, "error", error)
    return some.every(({ seconds }, place) => seconds.size >= wanted[place]!)
  })
}

test("every state is that of Postgres at one second", async () => {
  for (const app of apps) app.start()
  await ticks(3)
  await apps[0]!.client.close()
  await ticks(3, [apps[1]!])
  process.kill(setting.serves[0]!.pid, "SIGKILL")
  apps[0]!.start()
  await ticks(3)

  for (const [second, results] of shown) {
    const now = `(SELECT at + ${second - 1} * interval '1 s' FROM seconds WHERE id = 1)`
    const expected = []
    for (const [, sql] of queries()) {
      const fixed = sql.replaceAll(/now\(\)|current_timestamp|statement_timestamp\(\)/g, now)
      expected.push(textOf((await source.query(fixed)).rows))
    }
    for (const result of results) assert.deepEqual(JSON.parse(result), expected, `at second ${second}`)
  }
})

test("a filter by which any second might move any row is refused", async () => {
  const refusals: [NamedQuery, RegExp][] = [
    [{ where: "at + (at - old) > now()" }, /compared with one column/],
    [{ where: "at + interval '1 month' > now()" }, /side of now/],
    [{ where: "extract(minute FROM now()) = room" }, /compared with one column/],
    [{ where: "left_at < now()" }, /create one on ..left_at/],
    [{ where: "current_time > '12:00'" }, /compare a timestamp with now/],
    [{ select: { late: "count(*) FILTER (WHERE at < now())" } }, /only in `where`/],
  ]
  for (const [query, message] of refusals) await assert.rejects(apps[0]!.client.query("visits", query).ready, message)
})

// Every aggregate that a client shows is Postgres's at its position, to the digit: through moves, NULLs, cut links, reloads
// from saved state, migrations and a node that is killed.

import assert from "node:assert/strict"
import { after, before, test } from "node:test"
import WebSocket from "ws"
import { deviceStore } from "../../src/device.js"
import { type Client, type ClientOptions, createClient, type NamedQuery, type Query } from "../../src/index.js"
import { MemoryStore, seeded } from "../helpers.js"
import { MemoryRecords } from "../model/records.js"
import { isPage } from "./frames.js"
import { Oracle, setting, source, textOf, token, until } from "./support.js"

const random = seeded(Number(process.env.SEED ?? 1))
const pick = <T>(...items: T[]) => items[random(items.length)]!
const all = (value: string, functions = "count sum avg min max") =>
  Object.fromEntries(functions.split(" ").map((name) => [name, `${name}(${value})`]))

const QUERIES: Record<string, NamedQuery> = {
  board: { groupBy: ["state"], select: { n: "count(*)", points: "sum(points)", mean: "avg(points)" } },
  prices: { groupBy: ["board", "done"], select: all("price", "count sum avg") },
  spans: { groupBy: ["state"], select: { ...all("span", "sum avg"), age: "avg(at - '1970-01-02')" } },
  large: { select: all("big") },
  none: { where: "points = $1 AND board = 1", values: [3], select: { n: "count(*)", ...all("cost") } },
  computed: {
    groupBy: ["date(at) AS day", "points % 2 AS odd"],
    select: {
      total: "sum(cost * points)",
      'a "few"': "count(*) FILTER (WHERE points IN (1, 2, NULL) OR title < 'B' OR state > 'open')",
      state: "max(state)",
    },
  },
  distinct: { groupBy: ["title", "cost"], where: "points = 2" },
  times: { groupBy: ["done"], select: { ...all("at", "min max"), title: 'min(title COLLATE "C")', id: "min(id)" } },
}

function sqlOf({ groupBy = [], select = {}, where = "true", values }: NamedQuery): string {
  const aggregates = Object.entries(select).map(([name, sql]) => `${sql} AS "${name.replaceAll('"', '""')}"`)
  return `SELECT ${[...groupBy, ...aggregates]} FROM cards WHERE board IN (SELECT id FROM boards WHERE owner = 1)
    AND ${where.replace("$1", `${values}`)} GROUP BY ${groupBy.map((_, place) => place + 1).join() || "()"}`
}

const texts = Object.fromEntries(Object.entries(QUERIES).map(([name, query]) => [name, sqlOf(query)]))
const oracle = new Oracle({ ...texts, board: `${texts.board} ORDER BY state` })

const orNull = (sql: string) => `CASE WHEN random() < 0.85 THEN ${sql} END`
const oneOf = (items: string) => `(ARRAY[${items}])[1 + floor(random() * cardinality(ARRAY[${items}]))]`
const VALUES = {
  board: "floor(random() * 10)",
  state: orNull(`${oneOf("'new', 'open', 'closed'")}::state`),
  done: orNull("random() < 0.5"),
  title: orNull(oneOf(`'', 'null', 'a', 'B', 'é"\\', E'two\\nlines', '__proto__'`)),
  points: orNull("floor(random() * 9) - 3"),
  big: orNull("(random() * 2 - 1) * 9e18"),
  cost: orNull("floor(random() * 7) * 1.25 - 2"),
  price: orNull(`CASE WHEN random() < 0.03 THEN ${oneOf("'NaN', 'Infinity', '-Infinity'")}::numeric
    ELSE round((random() - 0.4)::numeric * 10::numeric ^ floor(random() * 40 - 12)::int, floor(random() ^ 3 * 24)::int) END`),
  span: orNull(`make_interval(months => (random() * 40 - 15)::int, days => (random() * 90 - 40)::int,
    secs => ${oneOf("0, random() - 0.5, random() * 1e6 - 4e5")})`),
  at: orNull("to_timestamp(random() * 200000)"),
}
const insert = (from: number, to: number) =>
  `INSERT INTO cards (id, ${Object.keys(VALUES)}) SELECT n, ${Object.values(VALUES)}
   FROM generate_series(${from}, ${to}) n ON CONFLICT DO NOTHING`

class App {
  readonly queries = new Map<string, Query>()
  readonly sockets: WebSocket[] = []
  client!: Client
  /** How many first syncs of `board` it has had. */
  firstSyncs = 0
  #starts = 0

  constructor(
    readonly name: string,
    readonly options: () => Partial<ClientOptions>,
  ) {}

  start() {
    const [app, who] = [this, `${this.name} ${this.#starts++}`]
    this.client = createClient({
      url: setting.url,
      token: token("1"),
      raw: true,
      WebSocket: class extends WebSocket {
        constructor(url: string) {
          super(url)
          app.sockets.push(this)
          this.on("message", (frame) => {
            app.firstSyncs += Number(isPage(frame) && `${frame}`.includes('"mean"'))
          })
        }
      },
      fetch: (url, init) => {
        this.firstSyncs += Number(/mean.*offset=-1/.test(url))
        return fetch(url, init)
      },
      ...this.options(),
    })
    for (const [name, query] of Object.entries(QUERIES)) this.queries.set(name, this.client.query("cards", query))
    this.client.onCheckpoint(({ position }) => {
      const shown = [...this.queries].filter(([, { status }]) => status === "live" || status === "behind")
      const results = shown.map(([name, { rows }]) => [name, rows] as const)
      oracle.note(who, position, results)
    })
  }
}

const [store, records] = [new MemoryStore(), new MemoryRecords()]
const apps = [
  new App("a store", () => ({ store })),
  new App("a device", () => ({ store: deviceStore(records), transport: "sse" })),
  new App("an edge", () => ({ url: setting.edges[0]!.url })),
]
after(() => Promise.all(apps.map(({ client }) => client.close())))

before(async () => {
  await oracle.commit(`
    CREATE TYPE state AS ENUM ('new', 'open', 'closed');
    CREATE TABLE boards (id int PRIMARY KEY, owner int); CREATE INDEX ON boards (owner);
    CREATE TABLE cards (id int PRIMARY KEY, board int, state state, done bool, title varchar, points int2, big int8,
      cost numeric(6, 2), price numeric, at timestamptz, span interval, score float8);
    CREATE INDEX ON cards (board);
    INSERT INTO boards SELECT n, n % 2 FROM generate_series(0, 9) n; SELECT setseed(0); ${insert(0, 300)}; ANALYZE`)
  for (const app of apps) app.start()
  await allCatchUp()
})

async function allCatchUp() {
  const behind = () =>
    apps.flatMap((app) => {
      const late = [...app.queries].filter(
        ([name, { status, rows }]) => status !== "live" || !oracle.isLatest(name, rows),
      )
      for (const [, { status, error }] of late) assert.notEqual(status, "error", error)
      return late.map(([name, { status }]) => `${app.name} has ${name}, which is ${status}`)
    })
  await until(
    () => `${behind()}`,
    () => oracle.judge() && behind().length === 0,
  )
}

async function write(transactions: number) {
  for (let left = transactions; left > 0; left--) {
    const statement = () => {
      const [card, [column, value]] = [random(320), pick(...Object.entries(VALUES))]
      const rows = pick(`id = ${card}`, `id = ${card}`, `id % 40 = ${card % 40}`, `board = ${card % 10}`)
      return pick(
        `UPDATE boards SET owner = 1 - owner WHERE id = ${random(10)}`,
        `DELETE FROM cards WHERE ${rows}`,
        insert(card - random(60), card),
        ...Array(3).fill(`UPDATE cards SET ${column} = ${value} WHERE ${rows}`),
      )
    }
    await oracle.commit(
      [`SELECT setseed(0.${random(1e6)})`, ...Array.from({ length: 1 + random(2) }, statement)].join(";"),
    )
    const app = pick(...apps)
    if (random(15) === 0) for (const socket of app.sockets.splice(0)) socket.terminate()
    if (random(15) > 0 || app === apps[2]) continue
    await app.client.close()
    app.start()
  }
  await allCatchUp()
}

test("every state is exact, and counts and sums always resume", async () => {
  await write(Number(process.env.COMMITS ?? 200))
  assert.deepEqual(
    apps.map(({ firstSyncs }) => firstSyncs),
    [1, 1, 1],
  )
})

test("a minimum is right as a queue is emptied from its front", async () => {
  await oracle.commit(`UPDATE boards SET owner = 1; ${insert(0, 300)}`)
  await allCatchUp()
  for (let id = -60; id < 340; id += 20) await oracle.commit(`DELETE FROM cards WHERE id < ${id}`)
  await allCatchUp()
  await oracle.commit(`UPDATE boards SET owner = id % 2; ${insert(0, 300)}`)
})

test("migrations and the loss of a node change no result", async () => {
  for (const migration of [
    "ALTER TABLE cards ADD COLUMN note text",
    "ALTER TYPE state ADD VALUE 'stuck' BEFORE 'open'",
    "UPDATE cards SET state = 'stuck' WHERE id % 7 = 0",
    "ALTER TABLE cards ALTER points TYPE int8, ALTER cost TYPE numeric(9, 4)",
    "TRUNCATE cards",
  ]) {
    await oracle.commit(migration)
    await write(5)
  }
  process.kill(setting.serves[0]!.pid, "SIGKILL")
  await write(30)
})

test("values are parsed by their types, and a hidden row or column shows in no error", async (t) => {
  const client = createClient({ url: setting.url, token: token("1") })
  t.after(() => client.close())
  await oracle.commit(`DELETE FROM cards; UPDATE boards SET owner = id % 2;
    INSERT INTO cards (id, board, points, done) VALUES (1, 1, 2, true), (2, 1, 5, true), (3, 2, 0, false)`)
  await allCatchUp()
  const query = client.query("cards", { groupBy: ["done"], select: { n: "count(*)", share: "max(10 / points)::int" } })
  await assert.rejects(query.ready, /compute with the results in the client/)
  const shares = client.query("cards", { groupBy: ["done"], select: { n: "count(*)", share: "avg(10 / points)" } })
  const expected = JSON.stringify([[true, "2", "3.5000000000000000"]])
  await until("it is shown", () => JSON.stringify(shares.rows.map((it) => [it.done, `${it.n}`, it.share])) === expected)
  assert.deepEqual(shares.rows, [{ done: true, n: 2n, share: "3.5000000000000000" }])
  await oracle.commit("UPDATE cards SET done = true, title = 'hidden' WHERE id = 3; DELETE FROM cards WHERE id = 2")
  await until("the count has changed", () => shares.rows[0]?.n === 1n)
  await oracle.commit("UPDATE cards SET board = 1 WHERE id = 3")
  await until("the row fails", () => /division by zero/.test(`${shares.error}`))

  const refusals: [string, NamedQuery, RegExp][] = [
    ["titles", { groupBy: ["state"] }, /does not exist/],
    ["titles", { select: { n: "count(*) FILTER (WHERE done)" } }, /does not exist/],
    ["first_cards", { select: { n: "count(*)" } }, /its own limit/],
    ["cards", { select: { n: "sum(score)" } }, /order of the rows/],
    ["cards", { groupBy: ["price"] }, /round\(price, 2\)/],
    ["cards", { groupBy: ["state"], orderBy: "state", limit: 3 }, /sort its groups in the client/],
  ]
  for (const [shape, options, message] of refusals) await assert.rejects(client.query(shape, options).ready, message)
})

/** A type, and some of its values. */
const ODDITIES = [
  ["char(4)", "a", "a b", "", "B"],
  ["bpchar", "a", "b  ", ""],
  ["name", "a", "B"],
  ['"char"', "a", "B"],
  ["citext", "a", "A", "b"],
  ["text COLLATE folded", "a", "A", "b"],
  ['text COLLATE "en-x-icu"', "a", "A", "é", "Z"],
  ["positive", "1.5", "2"],
  ["numeric(5, -2)", "1250", "-49", "NaN"],
  ["numeric(3, 5)", "0.001", "-0.00001"],
  ["numeric", "1e1200", "1e-1200", "-7"],
  ["int8", "9223372036854775807", "9223372036854775806", "-9223372036854775808"],
  ["float4", "NaN", "-Infinity", "0.1", "1e-45"],
  ["float8", "NaN", "Infinity", "-0", "1e300"],
  ["money", "1.10", "2"],
  ["oid", "4294967295", "1"],
  ["date", "infinity", "0044-03-15 BC", "5874897-12-31"],
  ["timestamp", "-infinity", "0001-01-01 BC", "294276-12-31 23:59:59.999999"],
  ["time", "24:00", "00:00:00.000001"],
  ["timetz", "12:00+01", "11:00+00"],
  ["interval", "-1 month 1 day -0.000001 s", "178000000 years", "2562047788 hours"],
  ["interval", "1 month", "-1 day", "-0.000001 s"],
  ["inet", "10.0.0.1/32", "10.0.0.1/8"],
  ["bytea", "a", ""],
  ["int[]", "{1}", "[0:0]={1}"],
  ["uuid", "00000000-0000-0000-0000-00000000000A"],
]

test("an aggregate of any type is that of Postgres, or is refused", async (t) => {
  const client = createClient({ url: setting.url, token: token("1"), raw: true })
  t.after(() => client.close())
  const row = (id: number) =>
    `(${id}, ${ODDITIES.map((it) => (it[1 + (id % 5)] === undefined ? "NULL" : `'${it[1 + (id % 5)]}'`))})`
  await source.query(`CREATE EXTENSION citext; CREATE DOMAIN positive AS numeric(4, 1) CHECK (VALUE > 0);
    CREATE COLLATION folded (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
    CREATE TABLE oddities (id int PRIMARY KEY, ${ODDITIES.map(([type], place) => `c${place} ${type}`)});
    INSERT INTO oddities VALUES ${[0, 1, 2, 3, 4, 5].map(row)}`)
  const [ours, theirs] = [{}, {}] as Record<string, string>[]
  for (const [place, [type]] of ODDITIES.entries()) {
    const column = `c${place}`
    const some = ["count", "sum avg", "min max"].map((functions): NamedQuery => ({ select: all(column, functions) }))
    for (const query of [...some, { groupBy: [column], select: { n: "count(*)" } }]) {
      const [sql, name] = [sqlOf(query).replace(/cards WHERE .* AND/s, "oddities WHERE"), type + JSON.stringify(query)]
      const live = client.query("oddities", query)
      const refusal = await live.ready.then(
        () => undefined,
        (error) => error.status,
      )
      if (refusal !== 400) {
        ours![name] = textOf(live.rows)
        theirs![name] = await source.query(sql).then(({ rows }) => textOf(rows), String)
      }
      live.close()
    }
  }
  assert.deepEqual(ours, theirs)
  assert(Object.keys(ours!).length > 2 * ODDITIES.length)
})

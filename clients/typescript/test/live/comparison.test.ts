// A refetch compares hashes, and downloads only the rows that differ. ROWS sets the table's size.

import assert from "node:assert/strict"
import { after, test } from "node:test"
import WebSocket from "ws"
import { deviceStore } from "../../src/device.js"
import { createClient } from "../../src/index.js"
import { MemoryRecords } from "../model/records.js"
import { Network } from "./network.js"
import { setting, source, textOf, token, until } from "./support.js"

const ROWS = Number(process.env.ROWS ?? 20_000)
await source.query(`
  CREATE TABLE boards (id int PRIMARY KEY, owner text);
  CREATE TABLE cards (id int PRIMARY KEY, board int, title text, "Größe" text, at timestamptz);
  INSERT INTO boards SELECT id, 'ada' FROM generate_series(0, 9) id;
  INSERT INTO cards SELECT id, 9 * random() ^ 2, left(repeat(md5(id::text) || ' é😀', 6), 12 + (180 * random() ^ 4)::int),
    (ARRAY[NULL, '', 'large'])[id % 3 + 1], now() - random() * interval '1y' FROM generate_series(1, ${ROWS}) id`)

const network = new Network()
let [requests, meddle] = [[] as string[], async (_: string): Promise<unknown> => undefined]
const client = createClient({
  url: await network.to(setting.url),
  token: token("ada"),
  raw: true,
  store: deviceStore(new MemoryRecords()),
  WebSocket,
  async fetch(url, init) {
    const kind = /cells|wanted/.exec(`${init.body}`)?.[0] ?? (url.includes("offset=-1") ? "download" : "")
    requests.push(kind)
    const answer = await meddle(kind)
    return answer instanceof Response ? answer : fetch(url, init)
  },
})
after(() => client.close())
const [cards, began] = [client.query("cards"), performance.now()]
await cards.ready
const whole = network.bytes
console.log(`a download: ${whole} bytes, ${Math.round(performance.now() - began)} ms`)

/** Makes changes of which no message tells. Returns the refetch's share of the first download's bytes. */
async function refetchAfter(sql: string): Promise<number> {
  const handle = () => client.state().queries.get(cards.key)?.handle
  const former = handle()
  const arrived = new Promise<number>((resolve) =>
    client.onDelta(({ queries }) => queries.get(cards.key) && resolve(performance.now())),
  )
  ;[requests, network.bytes] = [[], 0]
  await source.query(`BEGIN; CREATE TEMP TABLE copy ON COMMIT DROP AS TABLE cards; TRUNCATE cards;
    INSERT INTO cards TABLE copy; ${sql}; COMMIT`)
  await until("it refetches", () => requests.length > 0)
  const time = -performance.now() + (await arrived)
  const expected = textOf((await source.query("TABLE cards")).rows)
  await until("it has Postgres's rows", () => handle() !== former && textOf(cards.rows) === expected)
  console.log(
    `${network.bytes} bytes, ${((100 * network.bytes) / whole).toFixed(1)}%, ${Math.round(time)} ms: ${requests.filter(Boolean)}`,
  )
  return network.bytes / whole
}

const retitle = (percent: number) => `UPDATE cards SET title = title || '!' WHERE abs(hashint4(id)) % 100 < ${percent}`

test("with 1% of the rows changed, it takes under 5% of the bytes", async () => {
  assert((await refetchAfter(retitle(1))) < 0.05)
})

test("any difference is found, also one that is committed between its requests", async () => {
  await source.query(`DELETE FROM cards WHERE id > ${ROWS / 10}`)
  await until("the table has shrunk", () => cards.rows.length === ROWS / 10)
  for (const sql of [
    "SELECT",
    retitle(7),
    "DELETE FROM cards WHERE id % 200 = 0",
    `INSERT INTO cards VALUES (0, 1); UPDATE cards SET "Größe" = CASE WHEN id = 3 THEN '' END WHERE id IN (3, 4)`,
  ]) {
    meddle = async (kind) => kind === "wanted" && source.query("UPDATE cards SET title = random() WHERE id < 5")
    await refetchAfter(sql)
    assert(!requests.includes("download"), sql)
  }
})

test("it still compares if the engine refuses for longer than the old rows are shown", async () => {
  const statuses: Record<string, number[]> = { cells: [409, 429], wanted: [503] }
  meddle = async (kind) => {
    const status = cards.status === "loading" ? statuses[kind]?.shift() : 503
    return status && new Response("", { status, headers: status === 409 ? {} : { "retry-after": "0.1" } })
  }
  await refetchAfter(retitle(1))
  assert(!requests.includes("download"))
})

test("it downloads all the rows if too many differ, if their columns or keys do, or if a request fails", async () => {
  for (const sql of [
    retitle(50),
    "ALTER TABLE cards ADD more int",
    "ALTER TABLE cards DROP CONSTRAINT cards_pkey, ADD PRIMARY KEY (board, id)",
    retitle(1),
  ]) {
    meddle = async (kind) => assert(kind !== "wanted" || sql !== retitle(1))
    await refetchAfter(sql)
    assert(requests.includes("download"), sql)
  }
})

test("a malformed comparison is refused", async () => {
  const seed = [1, 2]
  for (const [search, compare] of [
    ["offset=-1", { seed, cells: 0 }],
    ["offset=-1", { seed, cells: 3e9 }],
    ["offset=-1", { seed, wanted: "AAAA" }],
    ["offset=-1", { cells: 4 }],
    ["offset=now", { seed, cells: 4 }],
    ["offset=-1&select=count(*) AS n", { seed, cells: 4 }],
  ]) {
    const [headers, body] = [{ authorization: `Bearer ${token("ada")}` }, JSON.stringify({ compare })]
    const response = await fetch(`${setting.url}/v1/shapes/cards?${search}`, { method: "POST", headers, body })
    assert.match(`${response.status} ${await response.text()}`, /^400 .*"compare"/)
  }
})

// Types and orders, compared with Postgres's own.

import assert from "node:assert/strict"
import { after, test } from "node:test"
import WebSocket from "ws"
import { createClient } from "../../src/index.js"
import { MemoryStore, seeded } from "../helpers.js"
import { Oracle, setting, source, until } from "./support.js"

const options = { url: setting.url, secret: setting.secret, WebSocket }
const client = createClient(options)
after(() => client.close())

test("values are parsed by their column's type, or left as Postgres's text", async () => {
  await source.query(String.raw`
    CREATE DOMAIN score AS int;
    CREATE TABLE kinds (id int8 PRIMARY KEY, flag bool, n score, real float8, exact numeric, doc jsonb, day date, "__proto__" text,
      grid int[], words text[], flags bool[], docs jsonb[], boxes box[], shifted int8[], nothing int[], "a ""b""" text);
    INSERT INTO kinds VALUES (9007199254740993, true, 7, '-Infinity', 0.10, '{"a": [null]}', '2024-02-29', '007',
      '{{1,NULL},{3,4}}', ARRAY['', 'NULL', NULL, 'a,b', '{"}', E'\\\n', '日本 😀'], '{t,f}', ARRAY['"x"'::jsonb],
      ARRAY[box '(0,0),(2,2)', NULL, box '(3,3),(9,9)'], '[0:1]={5,6}', '{}', NULL)`)
  const [parsed, raw] = [client.query({ table: "kinds" }), client.query({ table: "kinds", raw: true })]
  await parsed.ready
  const expected = {
    id: 9007199254740993n,
    flag: true,
    n: 7,
    real: -Infinity,
    exact: "0.10",
    doc: { a: [null] },
    day: "2024-02-29",
    ["__proto__"]: "007",
    grid: [
      [1, null],
      [3, 4],
    ],
    words: ["", "NULL", null, "a,b", '{"}', "\\\n", "日本 😀"],
    flags: [true, false],
    docs: ["x"],
    boxes: ["(2,2),(0,0)", null, "(9,9),(3,3)"],
    shifted: [5n, 6n],
    nothing: [],
    'a "b"': null,
  }
  assert.deepEqual(parsed.rows, [expected])
  const { rows, fields } = await source.query({ text: "TABLE kinds", rowMode: "array" })
  assert.deepEqual(raw.rows, [Object.fromEntries(fields.map(({ name }, index) => [name, rows[0]![index]]))])

  const values = [9007199254740993n, ["a,b", '{"}', "\\\n"], new Date("2024-02-28T12:00Z"), true]
  const where = "id = $1 AND words @> $2 AND day > $3::date AND flag = $4"
  const found = client.query({ table: "kinds", where, values, columns: ["id", 'a "b"'] })
  await found.ready
  assert.deepEqual(found.rows, [{ id: expected.id, 'a "b"': null }])
})

test("an app's own type is not taken for the built-in one of its name", async () => {
  await source.query(`
    CREATE TYPE public.bool AS ENUM ('t', 'maybe'); CREATE TYPE public.json AS (a int);
    CREATE TABLE namesakes (id int PRIMARY KEY, answers public.bool[], pair public.json);
    INSERT INTO namesakes VALUES (1, '{t,maybe}', ROW(1))`)
  const query = client.query({ table: "namesakes" })
  await query.ready
  assert.deepEqual(query.rows, [{ id: 1, answers: ["t", "maybe"], pair: "(1)" }])
})

const TEXTS = [
  "",
  " ",
  "a",
  "A",
  "a ",
  "ab",
  "á",
  "a\u0301",
  "Ä",
  "b",
  "B",
  "-b",
  "10",
  "9",
  "ß",
  "ss",
  "z",
  "\uffee",
  "😀",
]
const CHOICES: Record<string, string[]> = {
  plain: TEXTS,
  german: [...TEXTS, `${"long ".repeat(80)}a`, `${"long ".repeat(80)}A`],
  padded: TEXTS,
  exact: ["NaN", "-Infinity", "-10", "-9.5", "0", "0.00", "1e-30", "9", "10", "12345678901234567890.1"],
  real: ["NaN", "Infinity", "-0", "0", "-1e300", "1e-300", "2"],
  day: ["infinity", "-infinity", "0044-03-15 BC", "0001-01-01", "2024-02-29", "10000-01-01"],
  span: ["1 mon", "30 days", "-1 day", "25:00:00", "1 day", "1 year"],
  mood: ["sad", "fine", "glad"],
}
const ORDERS = [
  'plain COLLATE "C"',
  "plain DESC, exact",
  "german DESC NULLS LAST",
  'german NULLS FIRST, plain COLLATE "sv-x-icu" DESC',
  'padded COLLATE "C" DESC, real',
  "exact DESC",
  "real NULLS FIRST",
  "day, span DESC",
  "mood, german",
]

test("a window's rows are in Postgres's order after every commit, and after a reopening", async (t) => {
  await source.query(`
    CREATE TYPE mood AS ENUM ('sad', 'fine', 'glad');
    CREATE TABLE sorted (id int PRIMARY KEY, plain text, german text COLLATE "de-x-icu", padded char(3), exact numeric,
      real float8, day date, span interval, mood mood)`)
  const random = seeded(1)
  const cell = (name: string) => (random(8) ? `'${CHOICES[name]![random(CHOICES[name]!.length)]}'` : "NULL")
  const names = Object.keys(CHOICES)
  const put = (id: number) =>
    `DELETE FROM sorted WHERE id = ${id}; INSERT INTO sorted VALUES (${id}, ${names.map(cell)})`
  const oracle = new Oracle(
    Object.fromEntries(ORDERS.map((it) => [it, `SELECT * FROM sorted ORDER BY ${it}, id LIMIT 40`])),
  )
  await oracle.commit(Array.from({ length: 50 }, (_, id) => put(id)).join(";"))

  const store = new MemoryStore()
  async function follow(who: string) {
    const client = createClient({ ...options, store, raw: true })
    t.after(() => client.close())
    const windows = ORDERS.map((orderBy) => [orderBy, client.query({ table: "sorted", orderBy, limit: 40 })] as const)
    client.onCheckpoint(({ position }) => {
      const shown = windows.filter(([, { status }]) => status !== "loading")
      oracle.note(
        who,
        position,
        Array.from(shown, ([name, { rows }]) => [name, rows] as const),
      )
    })
    await Promise.all(windows.map(([, { ready }]) => ready))
    for (let commits = 0; commits < 40; commits++) {
      const name = names[random(names.length)]!
      await oracle.commit(
        commits % 2 ? put(random(60)) : `UPDATE sorted SET ${name} = ${cell(name)} WHERE id % 20 = ${random(20)}`,
      )
    }
    const behind = () => windows.filter(([name, { rows }]) => !oracle.isLatest(name, rows)).map(([name]) => name)
    await until(
      () => `${behind()} are current`,
      () => behind().length === 0,
    )
    await client.close()
  }
  await follow("at first")
  // The saved sort keys of its window no longer mean what new ones do.
  await oracle.commit("ALTER TYPE mood ADD VALUE 'lost' BEFORE 'sad'")
  CHOICES.mood!.push("lost")
  await oracle.commit("UPDATE sorted SET mood = 'sad' WHERE id % 7 = 0; UPDATE sorted SET mood = 'lost' WHERE id = 49")
  await follow("reopened")
  assert.equal(oracle.judge().size, 2)
})

test("sort keys have the bytes that stores have saved", async () => {
  await source.query(`
    CREATE TABLE pinned (id int PRIMARY KEY, plain text, exact numeric, real float8, day date, span interval);
    INSERT INTO pinned VALUES (1, 'Ärger 日本 😀', -9.5, 0.1, '2024-02-29', '1 mon 2 days')`)
  const orders = ['plain COLLATE "C" DESC, exact, real, day, span', "plain COLLATE sharedview.unicode"]
  const windows = orders.map((orderBy) => client.query({ table: "pinned", orderBy, limit: 1 }))
  await Promise.all(windows.map(({ ready }) => ready))
  const keys = windows.map(({ key }) => [...client.state().members.get(key)!.values()][0]!.replace(/^\w+\./, ""))
  // If a new library or encoding changes these, raise `SortKey::VERSION`, or old and new keys would be compared.
  assert.deepEqual(keys, [
    "TnlvXNWOXRwNO3cNMpDT1q/bTzxyzgNzmjy6DvaNaNaNaNe5/V7twAF..6M0Uvfg..0/.E",
    "U0hBBnBB/Dcm9DcojUEBH3k/FNMB.RkC..11V57bNL6UtdSZtdmg6D0Ta6..UE2",
  ])
})

test("a window whose collation has no exact sort keys is refused", async () => {
  await source.query(
    `CREATE TABLE names (id int PRIMARY KEY, name text COLLATE "vi-x-icu"); INSERT INTO names VALUES (1, 'a')`,
  )
  await assert.rejects(client.query({ table: "names", orderBy: "name", limit: 5 }).ready, /no exact sort keys.*COLLATE/)
})

test("a table whose schema is too long for Node's headers loads", async (t) => {
  const columns = Array.from({ length: 300 }, (_, at) => `customer_billing_field_${at} varchar(255)`)
  await source.query(`CREATE TABLE many_columns (id int PRIMARY KEY, ${columns}); INSERT INTO many_columns VALUES (7)`)
  const client = createClient({ url: setting.serves[0]!.url, secret: setting.secret })
  t.after(() => client.close())
  const query = client.query({ table: "many_columns" })
  await until("it has loaded", () => query.status === "live")
  assert.deepEqual([query.rows[0]!.id, Object.keys(query.rows[0]!).length], [7, 301])
})

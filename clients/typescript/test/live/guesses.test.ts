// Postgres is the judge of guesses: what a query shows before a write is sent must be what it has once that is confirmed.

import assert from "node:assert/strict"
import { after, type TestContext, test } from "node:test"
import { setTimeout as sleep } from "node:timers/promises"
import pg from "pg"
import WebSocket from "ws"
import type { LiveClient } from "../../src/client.js"
import { deviceStore } from "../../src/device.js"
import { type ClientOptions, createClient, type Row, type TableQuery } from "../../src/index.js"
import { applyWrite, type Connection, type Handler, Refusal, type SentWrite } from "../../src/server.js"
import { createWrites, type Tables } from "../../src/writes.js"
import { knownIssue, seeded } from "../helpers.js"
import { MemoryRecords } from "../model/records.js"
import { sendTo, WRITERS } from "./api.js"
import { setting, source, token, until } from "./support.js"

await source.query(`${WRITERS};
  CREATE TYPE mood AS ENUM ('glad', 'cross');
  CREATE TABLE things (
    id text, part int8, n int, name text, "Is it" bool, at timestamptz, mood mood, tags text[], data jsonb, cost numeric,
    PRIMARY KEY (part, id));
  CREATE TABLE flags (id int PRIMARY KEY, is_done bool);
  CREATE TABLE boards (id int PRIMARY KEY, owner text);
  CREATE TABLE cards (id int PRIMARY KEY, board int REFERENCES boards DEFERRABLE INITIALLY DEFERRED, title text);
  CREATE TABLE members (person text, team int, PRIMARY KEY (person, team));
  CREATE TABLE people (id text PRIMARY KEY, name text);
  CREATE TABLE issues (id int PRIMARY KEY, team int, assignee_id text, stage int);
  CREATE TABLE comments (id int PRIMARY KEY, issue int, author_id text, is_draft bool);
  INSERT INTO members VALUES ('ada', 1), ('ben', 1), ('cy', 1);
  INSERT INTO people SELECT person, initcap(person) FROM members;
  INSERT INTO issues VALUES (1, 1, 'ada', 0), (2, 1, NULL, 1);
  INSERT INTO comments VALUES (1, 1, 'ada', false), (2, 1, 'ada', false), (3, 2, 'cy', false);
  INSERT INTO boards VALUES (1, 'ada'), (2, 'ada')`)

const handlers: Record<string, Handler> = {
  async insert(database, { table, row }) {
    await database.query(`INSERT INTO ${table} SELECT * FROM jsonb_populate_record(NULL::${table}, $1)`, [row])
  },
  async update(database, { table, row }) {
    const { rows } = await database.query(`DELETE FROM ${table} t WHERE id = $1 RETURNING t`, [row.id])
    await database.query(`INSERT INTO ${table} SELECT * FROM jsonb_populate_record($2::${table}, $1)`, [
      row,
      rows[0]!.t,
    ])
  },
  delete: (database, { table, row }) => database.query(`DELETE FROM ${table} WHERE id = $1`, [row.id]),
}

type Change = { table: string; row: Row }
const errors: unknown[] = []
const { url, secret } = setting
const client = createClient({ url, secret, token: token("ada"), WebSocket, onError: (error) => errors.push(error) })
const writes = createWrites(client, {
  organizationClaims: [],
  send: sendTo(handlers),
  guesses: {
    insert(tables, { table, row }: Change) {
      tables.insert(table, row)
      if (table === "cards") tables.insert("board", row, { board: row.board as number })
    },
    update: (tables, { table, row }: Change) => tables.update(table, row),
    delete: (tables, { table, row }: Change) => tables.delete(table, row),
  },
})
after(() => client.close())

const PART = 2n ** 60n + 1n
const CHOICES = {
  n: [-1, 2, 10, 33],
  name: ["a", "B", "it's", "é", ""],
  "Is it": [true, false],
  at: [new Date(0), new Date(1_800_000_000_120), new Date(1_800_000_000_123)],
  mood: ["glad", "cross"],
  tags: [[], ["a"], ["b", "c d"], ["b", null]],
  data: ["text", { a: [1] }],
  cost: ["9.5", "10", "10.00"],
}
const FILTERED = { big: "count(*) FILTER (WHERE n > 2)", sum: `sum(n) FILTER (WHERE ("Is it"))` }
/** The client cannot put all their groups in order, so a new one may wait for the engine. */
const UNORDERED: Omit<TableQuery, "table">[] = [
  { groupBy: ["name"], select: FILTERED },
  { groupBy: ["mood"], select: { all: "count(*)" } },
]
const NARROWINGS: Omit<TableQuery, "table">[] = [
  {},
  { columns: ["id", "part", "name"] },
  { where: "n > $1", values: [2] },
  { where: `NOT (n <= -1 OR "Is it") AND name <> 'it''s'` },
  { where: `(N IS NULL) OR (mood = $1::mood AND at IS NOT NULL) OR "Is it" = false`, values: ["glad"] },
  { where: "n NOT IN (2, $1) OR name IN ('a', NULL)", values: [10] },
  { where: "name = ANY($1::text[]) OR NOT 'a' = ANY(tags)", values: [["é", ""]] },
  { where: "NOT (n = ANY($1))", values: [[]] },
  { where: "at >= $1 AND 10 = cost", values: [new Date(1_800_000_000_120)] },
  { orderBy: 'n DESC, id COLLATE "C"', limit: 100 },
  { orderBy: '"Is it" NULLS FIRST, name COLLATE "C" DESC NULLS LAST, id COLLATE "C"', limit: 100 },
  { where: "mood != 'cross'", orderBy: 'at, cost DESC, id COLLATE "C"', limit: 3 },
  { select: { all: "count(*)", named: "count(name)", sum: "sum(n)" } },
  { where: '"Is it"', groupBy: ["n", '"Is it"'], select: { "How many": "COUNT(*)", sum: "sum(part)" } },
  { groupBy: ['name COLLATE "C"'], select: FILTERED },
  ...UNORDERED,
]

test("random writes are guessed as Postgres then has them, through filters, orders and counts", async () => {
  const random = seeded(Number(process.env.SEED ?? 1))
  const queries = NARROWINGS.map((narrowing) => client.query({ table: "things", ...narrowing }))
  await Promise.all(queries.map(({ ready }) => ready))
  const look = () =>
    queries.map(({ rows, keys }, index) => {
      const pairs = rows.map((row, at) => ({ key: keys[at]!, row }))
      const { orderBy, groupBy } = NARROWINGS[index]!
      return orderBy || groupBy ? pairs : pairs.sort((a, b) => (a.key < b.key ? -1 : 1))
    })
  function write() {
    const key = { id: `a/"${random(8)}`, part: PART }
    const kind = !queries[0]!.rows.some(({ id }) => id === key.id) ? "insert" : random(5) ? "update" : "delete"
    const cells = Object.entries(CHOICES).filter(() => random(6) < (kind === "insert" ? 5 : 2))
    const values = cells.map(([name, choices]) => [name, choices[random(choices.length + 1)] ?? null])
    return writes.run(kind, { table: "things", row: { ...key, ...Object.fromEntries(values) } }).confirmed
  }
  for (let round = 0; round < 80; round++) {
    const before = look()
    const confirmed = Array.from({ length: 1 + random(3) }, write)
    const guessed = look()
    await Promise.all(confirmed)
    for (const [index, real] of look().entries()) {
      const isWaiting = (key: string) => [before, guessed].every((it) => it[index]!.every((row) => row.key !== key))
      if (UNORDERED.includes(NARROWINGS[index]!) && real.some(({ key }) => isWaiting(key))) continue
      // Only the engine knows which rows take the place of those that leave a full window.
      const known = NARROWINGS[index]!.limit === 3 ? Math.max(guessed[index]!.length, 3 - confirmed.length) : Infinity
      assert.deepEqual([NARROWINGS[index], guessed[index]], [NARROWINGS[index], real.slice(0, known)])
    }
  }
  assert.deepEqual(errors, [])
})

test("a guess with a value that no query could parse changes nothing", async () => {
  const things = client.query({ table: "things" })
  const [{ rows }, { confirmed }] = [things, writes.run("insert", { table: "things", row: { id: "b", part: 1.5 } })]
  assert.equal(things.rows, rows)
  assert.match(`${errors.splice(0)}`, /BigInt/)
  await assert.rejects(confirmed, /bigint/)
})

test("a count waits for the engine if no query says how to compare the values in its filter", async () => {
  const count = client.query({ table: "flags", where: "is_done <> $1", values: [true], select: { n: "count(*)" } })
  await count.ready
  const { confirmed } = writes.run("insert", { table: "flags", row: { id: 1, is_done: true } })
  assert.deepEqual(count.rows, [{ n: 0n }])
  await confirmed
})

test("a row enters only the queries that the client knows it to belong in", async () => {
  const queries = [
    client.query("cards"),
    client.query("board", { params: { board: 1 }, raw: true }),
    client.query("board", { params: { board: 2 } }),
    client.query("cards", { where: "lower(title) = 'new'" }),
    client.query("titles"),
  ]
  await Promise.all(queries.map(({ ready }) => ready))
  const titles = () => queries.map(({ rows }) => rows.map(({ title }) => title).join())
  const inserted = writes.run("insert", { table: "cards", row: { id: 1, board: 1, title: "New" } })
  assert.deepEqual([titles(), queries[1]!.rows[0]!.id], [["New", "New", "", "", ""], "1"])
  await inserted.confirmed
  const updated = writes.run("update", { table: "cards", row: { id: 1, title: "Old" } })
  assert.deepEqual(titles(), ["Old", "Old", "", "Old", "Old"])
  await updated.confirmed
  assert.deepEqual(titles(), ["Old", "Old", "", "", "Old"])
})

for (const [name, shape, row] of [
  ["filter", "board", { id: 1, board: 2 }],
  ["order", "first_cards", { id: 1, title: "z" }],
] as const) {
  test(`a guess heeds its named shape's own ${name}`, async (t) => {
    await source.query("INSERT INTO cards VALUES (2, 1, 'p') ON CONFLICT DO NOTHING")
    const query = client.query(shape, shape === "board" ? { params: { board: 1 } } : {})
    t.after(() => query.close())
    await until("it has both cards", () => query.rows.length === 2)
    const look = () => query.rows.map(({ id }) => id).join()
    const [{ confirmed }, guessed] = [writes.run("update", { table: "cards", row }), look()]
    await confirmed
    assert.equal(guessed, look(), `the guess showed ${guessed}, and the result is ${look()}`)
  })
}

test("a named shape's rule moves guessed rows between its queries, and has nothing that its user may not know", async (t) => {
  await source.query(`
    CREATE TABLE chits (id int PRIMARY KEY, desk int, state text, is_done bool, title text, hidden_flag bool);
    INSERT INTO chits SELECT n, 1, 'open_sesame', false, '', false FROM generate_series(1, 4) n`)
  for (const transport of ["websocket", "sse"] as const) {
    const own = createClient({ url, token: token("ada"), WebSocket, transport })
    t.after(() => own.close())
    const send = sendTo({
      update: (database, { id, ...cells }) =>
        database.query(`UPDATE chits SET ${Object.keys(cells)} = $2 WHERE id = $1`, [id, ...Object.values(cells)]),
    })
    const held = createWrites(own, {
      organizationClaims: [],
      async send(write, context) {
        await until("the earlier ones are confirmed", () => held.pending.length + write.number <= total + 1)
        return send(write, context)
      },
      guesses: { update: (tables, row: Row) => tables.update("chits", row) },
    })
    const queries = [1, 2].flatMap((desk) =>
      [{ orderBy: "id", limit: 9 }, { select: { n: "count(*)" } }].map((it) =>
        own.query("chits", { params: { desk }, ...it }),
      ),
    )
    await Promise.all(queries.map(({ ready }) => ready))
    assert.doesNotMatch(JSON.stringify([...own.state().queries]), /hidden|sesame|forbidden|members/)
    const look = () => queries.map(({ rows }) => rows.map(({ id, n }) => id ?? n).join("")).join(" ")
    let total = 0
    async function update(...rows: Row[]) {
      total += rows.length
      const made = rows.map((row) => held.run("update", row))
      const seen = [look()]
      for (const { confirmed } of made) seen.push(await confirmed.then(look))
      return [...new Set(seen)]
    }
    for (const [away, back] of [
      [{ desk: 2 }, { desk: 1 }],
      [{ is_done: true }, { is_done: false }],
      [{ is_done: null }, { is_done: false }],
      [{ state: "shut" }, { state: "open_sesame" }],
    ] as const) {
      assert.deepEqual(await update({ id: 2, ...away }, { id: 2, ...back }), ["1234 4  0"])
      assert.deepEqual(await update({ id: 3, ...away }), ["desk" in away ? "124 3 3 1" : "124 3  0"])
      await update({ id: 3, ...back })
    }
    // Only the engine knows that constant.
    assert.deepEqual(await update({ id: 4, title: "forbidden" }), ["1234 4  0", "123 3  0"])
    await update({ id: 4, title: "" })
  }
})

test("a related row that a guess takes out of its own shape leaves its parent", async (t) => {
  await source.query(
    "INSERT INTO issues VALUES (5, 1, 'ada', 5); INSERT INTO comments VALUES (5, 5, 'ben', false), (6, 5, 'ada', false)",
  )
  const query = client.query("issues", { where: "id = 5", include: { comments: true } })
  t.after(() => query.close())
  await query.ready
  const look = () => (query.rows[0]!.comments as Row[]).map(({ id }) => id)
  const made = [5, 6].map((id) => writes.run("update", { table: "comments", row: { id, is_draft: true } }))
  assert.deepEqual(look(), [6])
  await Promise.all(made.map(({ confirmed }) => confirmed))
  assert.deepEqual(look(), [6])
})

/** Gives the rows of some queries before an update, while it is pending, and once it is confirmed. */
async function aroundUpdate(table: string, narrowings: Omit<TableQuery, "table">[], row: Row): Promise<string[]> {
  const [all, ...queries] = [{}, ...narrowings].map((narrowing) => client.query({ table, ...narrowing }))
  await Promise.all([all!, ...queries].map(({ ready }) => ready))
  const look = () => queries.map(({ rows }) => rows.map(({ id, n }) => id ?? `n=${n}`).join()).join(" | ")
  const [before, { confirmed }, guessed] = [look(), writes.run("update", { table, row }), look()]
  await confirmed
  const states = [before, guessed, look()]
  for (const query of [all!, ...queries]) query.close()
  return states
}

test("text is put in order where its collation is known, and stays in its place elsewhere", async () => {
  await source.query(`
    CREATE TABLE words (id int PRIMARY KEY, bytes text COLLATE "C", english text, czech text COLLATE "cs-x-icu");
    INSERT INTO words VALUES (1, 'a1', 'b', 'b'), (2, 'a2', 'd', 'd'), (3, '\uff21', 'ee', 'f')`)
  const move = (orderBy: string, id: number, text: string) =>
    aroundUpdate("words", [{ orderBy, limit: 4 }], { id, [orderBy]: text })
  assert.deepEqual(await move("bytes", 2, "Zz"), ["1,2,3", "2,1,3", "2,1,3"])
  assert.deepEqual(await move("bytes", 2, "😀"), ["2,1,3", "1,3,2", "1,3,2"])
  assert.deepEqual(await move("english", 1, "Éz"), ["1,2,3", "2,3,1", "2,3,1"])
  assert.deepEqual((await move("english", 2, "e-z")).slice(0, 2), ["2,3,1", "2,3,1"])
  assert.deepEqual(await move("czech", 3, "ch"), ["1,2,3", "1,2,3", "1,2,3"])
})

test("a new group is put in its collation's order, or else the row stays in its former group", async () => {
  await source.query(`
    CREATE TABLE names (id int PRIMARY KEY, bytes text COLLATE "C", english text, czech text COLLATE "cs-x-icu");
    INSERT INTO names SELECT id, name, name, name FROM unnest('{adam,Zoe,Zoe,da}'::text[]) WITH ORDINALITY it(name, id)`)
  for (const [column, collate, name, isGuessed] of [
    ["english", " COLLATE sharedview.unicode", "bea", true],
    ["bytes", "", "bea", true],
    ["english", "", "Yan", false],
    ["czech", "", "chloe", false],
  ] as const) {
    const groups = client.query({ table: "names", groupBy: [column + collate], select: { n: "count(*)" } })
    await Promise.all([groups.ready, client.query({ table: "names" }).ready])
    const [before, { confirmed }] = [
      groups.rows,
      writes.run("update", { table: "names", row: { id: 2, [column]: name } }),
    ]
    const guessed = groups.rows
    await confirmed
    assert.deepEqual(guessed, isGuessed ? groups.rows : before)
  }
})

test("a new group of an enum needs a place only among the groups that stay", async () => {
  await source.query(`
    CREATE TYPE phase AS ENUM ('todo', 'doing', 'done');
    CREATE TABLE chores (id int PRIMARY KEY, phase phase);
    INSERT INTO chores VALUES (1, 'todo'), (2, 'todo')`)
  const groups = client.query({ table: "chores", groupBy: ["phase"], select: { n: "count(*)" } })
  await Promise.all([groups.ready, client.query({ table: "chores" }).ready])
  const look = () => groups.rows.map(({ phase, n }) => `${n} ${phase}`).join()
  async function move(...phases: string[]) {
    const made = phases.map((phase, at) => writes.run("update", { table: "chores", row: { id: at + 1, phase } }))
    const guessed = look()
    await Promise.all(made.map(({ confirmed }) => confirmed))
    return [guessed, look()]
  }
  assert.deepEqual(await move("done", "done"), ["2 done", "2 done"])
  assert.deepEqual(await move("todo", "doing"), ["2 done", "1 todo,1 doing"])
  assert.deepEqual(await move("done", "done"), ["2 done", "2 done"])
  assert.deepEqual(await move("todo"), ["2 done", "1 todo,1 done"])
})

test("a row that one write takes out of every query is still guessed by the next, unless it is gone", async (t) => {
  await source.query(`CREATE TABLE todos (id int PRIMARY KEY, title text, stage int CHECK (stage < 9));
    INSERT INTO todos VALUES (1, 'The logo', 0)`)
  const own = createClient({ url, secret, token: token("ada"), WebSocket })
  t.after(() => own.close())
  const send = sendTo({
    ...handlers,
    update: (database, { row }) =>
      row.stage === 2
        ? database.query("DELETE FROM todos WHERE id = $1", [row.id])
        : database.query("UPDATE todos SET stage = coalesce($2, stage) WHERE id = $1", [row.id, row.stage]),
  })
  let gate: Promise<unknown> = Promise.resolve()
  const held = createWrites(own, {
    organizationClaims: [],
    send: (write, context) => (write.number % 2 ? Promise.resolve() : gate).then(() => send(write, context)),
    guesses: {
      insert: (tables, { row }: Change) => tables.insert("todos", row),
      update: (tables, { row }: Change) => tables.update("todos", row),
    },
  })
  const queries = [
    { where: "stage = 0" },
    { where: "stage = 0 AND title ILIKE '%logo%'" },
    { where: "stage = 0", select: { n: "count(*)" } },
  ].map((narrowing) => own.query({ table: "todos", ...narrowing }))
  await Promise.all(queries.map(({ ready }) => ready))
  const look = () =>
    queries
      .map(({ rows }) =>
        rows
          .map(({ id, n }) => id ?? n)
          .sort()
          .join("+"),
      )
      .join(" ")
  /** Gives what is shown with both writes pending, with only the second, and with neither. */
  async function both(kind: "insert" | "update", first: Row, second: Row, meanwhile?: string) {
    let pass = () => {}
    gate = new Promise<void>((resolve) => {
      pass = resolve
    })
    const made = [held.run(kind, { table: "todos", row: first }), held.run("update", { table: "todos", row: second })]
    const seen = [look()]
    await made[0]!.confirmed.catch(() => {})
    if (meanwhile) await source.query(meanwhile).then(() => until("the row has gone", () => look() !== seen[0]))
    seen.push(look())
    pass()
    await made[1]!.confirmed.catch(() => {})
    return [...seen, look()]
  }
  assert.deepEqual(await both("update", { id: 1, stage: 1 }, { id: 1, stage: 0 }), Array(3).fill("1 1 1"))
  assert.deepEqual(await both("insert", { id: 2, stage: 1 }, { id: 2, stage: 0 }), Array(3).fill("1+2 1 2"))
  const gone = ["1+2+3 1 3", "1+2 1 2", "1+2 1 2"]
  assert.deepEqual(await both("insert", { id: 3, stage: 9 }, { id: 3, stage: 0 }), gone)
  assert.deepEqual(
    await both("insert", { id: 3, stage: 0 }, { id: 3, title: "" }, "DELETE FROM todos WHERE id = 3"),
    gone,
  )
  // The API deletes a row at stage 2. The list cannot tell that, but a count or a window of that stage can.
  for (const narrowing of [
    { where: "stage = 2", select: { n: "count(*)" } },
    { where: "stage = 2", groupBy: ["stage"], select: { n: "count(*)" } },
    { where: "stage > 1", orderBy: "stage", limit: 1 },
  ]) {
    await source.query("DELETE FROM todos; INSERT INTO todos VALUES (1, '', 0), (2, '', 3), (3, '', 4)")
    const other = own.query({ table: "todos", ...narrowing })
    await Promise.all([other.ready, until("it has the rows", () => look() === "1  1")])
    const seen = await both("update", { id: 1, stage: 2 }, { id: 1, stage: 0 })
    assert.deepEqual(seen, ["1  1", "  0", "  0"])
    other.close()
  }
})

test("a row that one write has moved out and the next moves back outlasts a reload", async (t) => {
  await source.query("CREATE TABLE errands (id int PRIMARY KEY, stage int); INSERT INTO errands VALUES (1, 0)")
  const [records, send] = [new MemoryRecords(), sendTo(handlers)]
  async function visit() {
    const own = createClient({ url, secret, token: token("ada"), WebSocket, store: deviceStore(records) })
    t.after(() => own.close())
    const held = createWrites(own, {
      organizationClaims: [],
      send: (write, context) => (write.number > 1 ? Promise.reject(new Error("down")) : send(write, context)),
      guesses: { update: (tables, { table, row }: Change) => tables.update(table, row) },
    })
    const query = own.query({ table: "errands", where: "stage = 0" })
    await until("it is live", () => query.status === "live")
    return { own, held, query }
  }
  const first = await visit()
  const made = [1, 0].map((stage) => first.held.run("update", { table: "errands", row: { id: 1, stage } }))
  const before = first.query.rows
  await Promise.all([made[0]!.confirmed, made[1]!.saved])
  assert.deepEqual(first.query.rows, before)
  await first.own.saved()
  await first.own.close()
  const { held, query } = await visit()
  await until("it has the second write", () => held.pending.length === 1)
  assert.deepEqual(query.rows, before, "the row has vanished")
})

test("an undo does not show a row that was deleted after it left every query", async (t) => {
  await source.query("CREATE TABLE duties (id int PRIMARY KEY, stage int); INSERT INTO duties VALUES (1, 0), (2, 0)")
  const [own, send] = [createClient({ url, secret, token: token("ada"), WebSocket }), sendTo(handlers)]
  t.after(() => own.close())
  const held = createWrites(own, {
    organizationClaims: [],
    send: (write, context) => (write.number > 1 ? Promise.reject(new Error("down")) : send(write, context)),
    guesses: { update: (tables, { table, row }: Change) => tables.update(table, row) },
  })
  const query = own.query({ table: "duties", where: "stage = 0" })
  await query.ready
  const made = [1, 0].map((stage) => held.run("update", { table: "duties", row: { id: 1, stage } }))
  assert.equal(query.rows.length, 2)
  await made[0]!.confirmed
  await source.query("DELETE FROM duties")
  await until("it has the deletion", () => query.rows.every(({ id }) => id !== 2))
  assert.deepEqual(query.rows, [], "a deleted row is shown")
})

/** A client of whose writes only the first gets through. */
async function withOneWrite(
  t: TestContext,
  table: string,
  narrowings: Omit<TableQuery, "table">[],
  options?: Partial<ClientOptions>,
) {
  const [own, send] = [createClient({ url, secret, token: token("ada"), WebSocket, ...options }), sendTo(handlers)]
  t.after(() => own.close())
  const held = createWrites(own, {
    organizationClaims: [],
    send: (write, context) => (write.number > 1 ? Promise.reject(new Error("down")) : send(write, context)),
    guesses: { update: (tables, { table, row }: Change) => tables.update(table, row) },
  })
  const queries = narrowings.map((narrowing) => own.query({ table, ...narrowing }))
  await Promise.all(queries.map(({ ready }) => ready))
  return {
    own,
    queries,
    update: (...rows: Row[]) => rows.map((row) => held.run("update", { table, row }))[0]!.confirmed,
  }
}

test("an undo shows its row although nothing read the query before", async (t) => {
  await source.query("CREATE TABLE jobs (id int PRIMARY KEY, stage int); INSERT INTO jobs VALUES (1, 0)")
  const { queries, update } = await withOneWrite(t, "jobs", [{ where: "stage = 0" }])
  await update({ id: 1, stage: 1 }, { id: 1, stage: 0 })
  assert.equal(queries[0]!.rows.length, 1, "the row has vanished")
})

test("a row that one write pushes out of a window is still guessed by the next", async (t) => {
  await source.query(
    "CREATE TABLE ranks (id int PRIMARY KEY, n int, stage int); INSERT INTO ranks VALUES (1, 5, 0), (2, 9, 2)",
  )
  const narrowings = [{ orderBy: "n", limit: 1 }, { where: "stage = 1" }, { where: "stage = 2" }]
  const { queries, update } = await withOneWrite(t, "ranks", narrowings)
  const confirmed = update({ id: 2, n: 1 }, { id: 1, stage: 1 })
  assert.equal(queries[1]!.rows.length, 1)
  await confirmed
  assert.equal(queries[1]!.rows.length, 1, "the row has lost its guess")
})

test("a group of an enum that one write empties and the next refills stays", async (t) => {
  await source.query(
    "CREATE TABLE faces (id int PRIMARY KEY, mood mood); INSERT INTO faces VALUES (1, 'glad'), (2, 'cross')",
  )
  const { queries, update } = await withOneWrite(t, "faces", [{ groupBy: ["mood"], select: { n: "count(*)" } }, {}])
  const look = () => queries[0]!.rows.map(({ mood, n }) => `${n} ${mood}`).join()
  const confirmed = update({ id: 1, mood: "cross" }, { id: 2, mood: "glad" })
  assert.equal(look(), "1 glad,1 cross")
  await confirmed
  assert.equal(look(), "1 glad,1 cross", "the count went back")
})

test("a row that is pushed out of a window by a write that is under way keeps the next write's guess", async (t) => {
  await source.query("CREATE TABLE places (LIKE ranks INCLUDING ALL); INSERT INTO places VALUES (1, 5, 0), (2, 9, 2)")
  const { own, queries, update } = await withOneWrite(
    t,
    "places",
    [{ orderBy: "n", limit: 1 }, { where: "stage = 1" }, { where: "stage = 2" }],
    {
      transport: "sse",
      fetch: (url, init) => (url.includes("pin") ? gate : Promise.resolve()).then(() => fetch(url, init)),
    },
  )
  let pass = () => {}
  const gate = new Promise<void>((resolve) => (pass = resolve))
  // The row's own query does not load, which must not keep the first write from being sent.
  await update({ id: 2, n: 1 }, { id: 1, stage: 1 })
  assert.deepEqual([queries[1]!.rows.length, own.state().queries.size], [1, 4])
  await source.query("DELETE FROM places WHERE id = 1")
  pass()
  await until("the deleted row has gone", () => queries[1]!.rows.length === 0)
})

test("a backlog of writes holds its rows with few queries, and a lone write with none", async (t) => {
  await source.query(`CREATE TABLE seats ("a ""row""" text, id int, stage int, PRIMARY KEY (id, "a ""row"""));
    INSERT INTO seats SELECT '{"x/' || n % 2, n, 0 FROM generate_series(1, 600) n`)
  const own = createClient({ url, secret, token: token("ada"), WebSocket })
  t.after(() => own.close())
  const held = createWrites(own, {
    organizationClaims: [],
    send: sendTo({ move: (it, { id, stage }) => it.query("UPDATE seats SET stage = $2 WHERE id = $1", [id, stage]) }),
    guesses: { move: (tables, row: Row) => tables.update("seats", { ...row, 'a "row"': `{"x/${Number(row.id) % 2}` }) },
  })
  const list = own.query({ table: "seats", where: "stage = 0" })
  await Promise.all([list.ready, until("it has the writers", () => own.state().queries.size === 2)])
  const [opened, sizes] = [new Set<string>(), new Set<number>()]
  own.onDelta(({ queries }) => queries.forEach((query, key) => void (query && key.includes("pin") && opened.add(key))))
  await held.run("move", { id: 1, stage: 0 }).confirmed
  assert.equal(opened.size, 0)
  const ids = Array.from({ length: 150 }, (_, at) => at + 1)
  const made = [1, 0].flatMap((stage) => ids.map((id) => held.run("move", { id, stage })))
  list.subscribe(({ rows }) => sizes.add(rows.length))
  await Promise.all(made.map(({ confirmed }) => confirmed))
  await until("only the app's queries are left", () => own.state().queries.size === 2)
  assert.deepEqual([[...sizes], opened.size > 1 && opened.size <= 8], [[600], true])
})

test("bursts of random writes show one result from their guesses to their last confirmation", async (t) => {
  await source.query(`CREATE TABLE pegs (id int PRIMARY KEY, n int, stage int);
    INSERT INTO pegs SELECT id, id, id % 3 FROM generate_series(1, 12) id`)
  const random = seeded(Number(process.env.SEED ?? 1))
  const own = createClient({ url, secret, token: token("ada"), WebSocket })
  t.after(() => own.close())
  const held = createWrites(own, {
    organizationClaims: [],
    send: sendTo(handlers),
    guesses: { update: (tables, { table, row }: Change) => tables.update(table, row) },
  })
  const [window, ...queries] = [
    { orderBy: "n", limit: 3 },
    { where: "stage = 0", orderBy: "id", limit: 20 },
    { where: "stage = 1 AND n < 8", orderBy: "n", limit: 20 },
    { where: "n < 10", groupBy: ["stage"], select: { all: "count(*)", sum: "sum(n)" } },
  ].map((narrowing) => own.query({ table: "pegs", ...narrowing }))
  await Promise.all([window!, ...queries].map(({ ready }) => ready))
  const look = () => queries.map(({ rows }) => rows.map((row) => Object.values(row).join(" ")).join()).join(" | ")
  const seen = new Set<string>()
  for (const query of queries) query.subscribe(() => seen.add(look()))
  for (let round = 0; round < 60; round++) {
    const ids = [window!, queries[0]!, queries[1]!].flatMap(({ rows }) => rows.map(({ id }) => id))
    const chosen = [0, 1].map(() => ids[random(ids.length)])
    const rows = Array.from({ length: 2 + random(3) }, () => ({
      id: chosen[random(2)],
      ...(random(2) ? { stage: random(3) } : { n: random(13) }),
    }))
    const made = rows.map((row) => held.run("update", { table: "pegs", row }).confirmed)
    seen.clear()
    seen.add(look())
    await Promise.all(made)
    assert.deepEqual([rows, [...seen]], [rows, [look()]])
  }
})

test("a page that is loaded offline keeps the saved query that holds a guessed row", async (t) => {
  await source.query("CREATE TABLE parcels (id int PRIMARY KEY, stage int); INSERT INTO parcels VALUES (1, 0), (2, 0)")
  const records = new MemoryRecords()
  const first = await withOneWrite(t, "parcels", [{ where: "stage = 0" }], { store: deviceStore(records) })
  await first.update({ id: 1, stage: 1 }, { id: 2, stage: 0 }, { id: 1, stage: 0 })
  await first.own.saved()
  await first.own.close()
  const fetch = () => Promise.reject(new TypeError("offline"))
  const next = await withOneWrite(t, "parcels", [{ where: "stage = 0" }], {
    store: deviceStore(records),
    transport: "sse",
    fetch,
  })
  const { core, open } = (next.own as LiveClient).parts()
  await until("it has opened every saved query", () => [...core.state.results.keys()].every((key) => open().has(key)))
  assert.deepEqual([next.queries[0]!.rows.length, open().size], [2, 3])
})

test("a value is never taken for another because of how it is spelt", async () => {
  const cases: [type: string, former: string, guess: string, where?: string][] = [
    ["citext", "kim", "Kim"],
    ["char(4)", "ab", "ab "],
    ["interval", "P1D", "24 hours"],
    ["uuid", "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11", "A0EEBC999C0B4EF8BB6D6BB9BD380A11"],
    ["time", "09:00:00", "9:00"],
    ["date", "2027-01-06", "2027-01-06T10:00:00Z"],
    ["timestamp", "2027-01-06 10:00:00", "2027-01-06T10:00:00+02:00"],
    ["timestamp", "2027-01-06 10:00:00", "2027-01-06 09:00:00", "v >= $1::date"],
    ["timestamptz", "2027-01-06 10:00:00.000001+00", "2027-01-06 10:00:00.000002+00"],
    ["numeric", "0.10000000000000000001", "0.10000000000000000002"],
  ]
  const tables = cases.map(
    ([type, former], at) =>
      `CREATE TABLE spelt${at} (id int PRIMARY KEY, v ${type}); INSERT INTO spelt${at} VALUES (1, '${former}'), (2, '${former}')`,
  )
  await source.query(`CREATE EXTENSION citext; ${tables.join(";")}`)
  for (const [at, [type, former, v, where = "v = $1"]] of cases.entries()) {
    const lists = [where, `NOT ${where}`].map((where) => ({ where, values: [former], orderBy: "id", limit: 3 }))
    const [, guessed, real] = await aroundUpdate(`spelt${at}`, lists, { id: 1, v })
    assert.deepEqual([type, guessed], [type, real])
  }
  const counts = { groupBy: ["v"], select: { n: "count(*)" } }
  assert.deepEqual(await aroundUpdate("spelt3", [counts], { id: 1, v: cases[3]![2] }), ["n=2", "n=2", "n=2"])
})

test("`= ANY` is false for an empty array even of NULL, and an array is read as Postgres reads it", async () => {
  await source.query("CREATE TABLE tagged (id int PRIMARY KEY, tag text); INSERT INTO tagged VALUES (1, 'a')")
  for (const [where, tag] of [
    ["tag = ANY('{{a},{b}}')", "b"],
    ["tag = ANY('{b, c}')", "c"],
    ["NOT (tag = ANY('{}'))", null],
  ] as const)
    assert.deepEqual([where, await aroundUpdate("tagged", [{ where }], { id: 1, tag })], [where, ["1", "1", "1"]])
})

test("a row stays in its former group if the new one has a value that only the engine can tell", async () => {
  await source.query(
    "CREATE TABLE lanes (id int PRIMARY KEY, lane int, cost numeric); INSERT INTO lanes VALUES (1, 0, 0.5), (2, 0, 0.5)",
  )
  for (const [at, other] of ["max(id)", "avg(id)", "sum(cost)"].entries()) {
    await source.query("UPDATE lanes SET lane = 0")
    const board = { groupBy: ["lane"], select: { n: "count(*)", other } }
    const all = client.query({ table: "lanes" })
    await until("both are in one lane", () => all.rows.filter(({ lane }) => lane === 0).length === 2)
    assert.deepEqual(await aroundUpdate("lanes", [board], { id: 1, lane: at + 1 }), ["n=2", "n=2", "n=1,n=1"])
    all.close()
  }
})

test("a guessed value comes back from the app's parser as it was given, or else the guess fails", async (t) => {
  await source.query(`CREATE TABLE bills (id int PRIMARY KEY, due timestamptz, paid timestamp, cost numeric, place point, rate float8);
    INSERT INTO bills VALUES (1, NULL, NULL, 1, NULL, NULL)`)
  const failures: unknown[] = []
  const parsers: ClientOptions["parsers"] = {
    timestamptz: Date.parse,
    timestamp: (text) => Date.parse(`${text}Z`) / 1000,
    numeric: (text) => Number(text) * 100,
    point: (text) => ({ x: Number.parseFloat(text.slice(1)) }),
    float8: (text) => Math.round(Number(text)),
  }
  const own = createClient({
    url,
    secret,
    token: token("bills"),
    WebSocket,
    parsers,
    onError: (it) => failures.push(it),
  })
  t.after(() => own.close())
  const guesses = { set: (tables: Tables, row: Row) => tables.update("bills", { id: 1, ...row }) }
  const unsent = createWrites(own, { organizationClaims: [], guesses, send: () => new Promise(() => {}) })
  const bills = own.query({ table: "bills" })
  await bills.ready
  for (const [name, given, shown, fails] of [
    ["due", 1_800_000_000_123, 1_800_000_000_123, false],
    ["paid", 1_800_000_000, null, true],
    ["cost", 100, 100, false],
    ["cost", 250, 100, true],
    ["cost", "2.5", 250, false],
    ["place", { x: 1 }, null, true],
    ["rate", 1.2, 1, false],
  ] as const) {
    unsent.run("set", { [name]: given })
    assert.deepEqual([name, bills.rows[0]![name], /would change/.test(`${failures.splice(0)}`)], [name, shown, fails])
  }
})

test("a row that is moved during a search stays found, unless the searched text changes", async () => {
  await source.query(`CREATE TABLE notes (id int PRIMARY KEY, title text, stage int);
    INSERT INTO notes VALUES (1, 'The logo', 0), (2, 'Another', 0)`)
  const lists = [0, 1].map((stage) => ({ where: "title ILIKE $1 AND stage = $2", values: ["%LOGO%", stage] }))
  const update = (row: Row) => aroundUpdate("notes", [...lists, { ...lists[1], select: { n: "count(*)" } }], row)
  const [left, right] = ["1 |  | n=0", " | 1 | n=1"]
  assert.deepEqual(await update({ id: 1, stage: 1 }), [left, right, right])
  assert.deepEqual(await update({ id: 2, stage: 1 }), [right, right, right])
  assert.deepEqual(await update({ id: 1, stage: 0, title: "Gone" }), [right, " |  | n=0", " |  | n=0"])
})

test("no guess puts a row in a list that is filtered by its related rows", async () => {
  await source.query(`INSERT INTO issues VALUES (30, 1, NULL, 30); INSERT INTO comments VALUES (30, 30, 'ada', false)`)
  const lists = [
    "stage = 30 AND id IN (SELECT issue FROM comments WHERE author_id = 'ada')",
    "stage = 31 AND id IN (SELECT issue FROM comments WHERE author_id = 'ada')",
    "stage = 31 AND NOT EXISTS (SELECT 1 FROM comments c WHERE c.issue = issues.id)",
  ].map((where) => client.query("issues", { where }))
  await Promise.all(lists.map(({ ready }) => ready))
  const look = () => lists.map(({ rows }) => rows.map(({ id }) => id).join()).join("|")
  const row = { id: 30, stage: 31 }
  const [before, { confirmed }, guessed] = [look(), writes.run("update", { table: "issues", row }), look()]
  await confirmed
  assert.deepEqual([before, guessed, look()], ["30||", "||", "|30|"])
  for (const list of lists) list.close()
})

test("related rows are guessed as Postgres then has them, also from other queries' rows", async () => {
  const include = { assignee: true, comments: { orderBy: "id DESC", limit: 2, include: { author: true } } }
  const queries = [0, 1].map((stage) =>
    client.query("issues", { where: `stage = ${stage}`, orderBy: "id", limit: 9, include }),
  )
  await Promise.all([...queries, client.query("people")].map(({ ready }) => ready))
  const look = () => queries.map(({ rows }) => rows)
  for (const [kind, table, row] of [
    ["update", "issues", { id: 1, assignee_id: "ben" }],
    ["insert", "comments", { id: 4, issue: 1, author_id: "ben", is_draft: false }],
    ["update", "people", { id: "ben", name: "Benjamin" }],
    ["update", "issues", { id: 2, stage: 0 }],
    ["update", "comments", { id: 3, issue: 1 }],
    ["insert", "issues", { id: 0, team: 1, assignee_id: "cy", stage: 1 }],
    ["delete", "people", { id: "cy" }],
  ] as const) {
    const [before, { confirmed }, guessed] = [look(), writes.run(kind, { table, row }), look()]
    await confirmed
    assert.notDeepEqual(guessed, before)
    assert.deepEqual([row, guessed], [row, look()])
  }
})

test("a row that one write moves out of a list and the next moves back keeps its related rows", async (t) => {
  await source.query(`INSERT INTO issues VALUES (7, 1, 'ada', 7); INSERT INTO comments VALUES (7, 7, 'ada', false)`)
  const own = createClient({ url, secret, token: token("ada"), WebSocket })
  t.after(() => own.close())
  const send = sendTo(handlers)
  const held = createWrites(own, {
    organizationClaims: [],
    async send(write, context) {
      await until("the earlier ones are confirmed", () => held.pending.length + write.number <= 4)
      return send(write, context)
    },
    guesses: { update: (tables, { table, row }: Change) => tables.update(table, row) },
  })
  const include = { assignee: true, comments: { include: { author: true } } }
  const query = own.query("issues", { where: "stage = 7", include })
  await query.ready
  const before = query.rows
  const made = [8, 9, 7].map((stage) => held.run("update", { table: "issues", row: { id: 7, stage } }))
  const seen = [query.rows]
  for (const { confirmed } of made) seen.push(await confirmed.then(() => query.rows))
  assert.deepEqual(seen, Array(4).fill(before))
})

test("the API applies a write once, in order, and records a refusal in its place", async () => {
  const card = (id: number, board = 2) => ({ table: "cards", row: { id, board } })
  const all = {
    ...handlers,
    refuse: () => Promise.reject(new Refusal("no \0\ud800")),
    die: (database: Connection) => database.query("SELECT pg_terminate_backend(pg_backend_pid())"),
    fail: () => Promise.reject(new Error("down")),
  }
  const apply = (number: number, more: Partial<SentWrite>, user = "ben") =>
    applyWrite(source, user, { writer: "w", number, after: number - 1, name: "insert", ...more }, all)
  await assert.rejects(apply(2, { args: card(12) }), /before write 1/)
  await assert.rejects(apply(1, { args: card(12), user: "ada" }), /made by "ada"/)
  await Promise.all([11, 21, 31].map((id) => apply(1, { args: card(id) })))
  await apply(1, { refusal: "too late" })
  await apply(1, { refusal: "another user's" }, "cy")
  await apply(2, { args: card(12, 404) })
  await apply(2, { args: card(12) })
  await apply(3, { name: "refuse" })
  for (const name of ["fail", "die", "toString"]) await assert.rejects(apply(4, { name }), /down|terminat|no handler/)
  await assert.rejects(applyWrite(source, "ben", undefined as never, all), /not a write/)
  const { rows } = await source.query(
    "SELECT number, refusals, (SELECT count(*) FROM cards WHERE id > 10) FROM writers WHERE user_id = 'ben'",
  )
  assert.deepEqual([rows[0].number, rows[0].count], ["3", "1"])
  assert.match(rows[0].refusals, /^{"2": ".*foreign key.*", "3": "no ��", "failing": {"4": "there is no handler.*"}}$/)
})

/** Applies a new writer's first write, and returns its refusal, if any, and what it has left in the table `effects`. */
async function outcomeOf(handler: Handler, args?: unknown): Promise<[string | null, number[]]> {
  const writer = crypto.randomUUID()
  await source.query("CREATE TABLE IF NOT EXISTS effects (id int PRIMARY KEY); DELETE FROM effects")
  await applyWrite(source, "dev", { writer, number: 1, after: 0, name: "it", args }, { it: handler })
  const [row] = (await source.query("SELECT number, refusals->>'1' AS reason FROM writers WHERE writer = $1", [writer]))
    .rows
  assert.equal(row.number, "1")
  return [row.reason, (await source.query("TABLE effects ORDER BY id")).rows.map(({ id }) => Number(id))]
}

const [TWICE, DUPLICATE] = [
  "INSERT INTO effects VALUES (1), (1)",
  'duplicate key value violates unique constraint "effects_pkey"',
]

async function checkAndInsert(database: Connection, id: number) {
  await database.query("SELECT")
  if (id === 0) throw new Refusal("no")
  await database.query("INSERT INTO effects VALUES ($1)", [id])
}

test("all of a handler's statements are in its transaction, or else none is", async () => {
  let branches: Promise<void>[] = []
  const start = (database: Connection, ids: number[]) => {
    branches = ids.map((id) => checkAndInsert(database, id))
    return Promise.all(branches)
  }
  assert.deepEqual(await outcomeOf((database) => start(database, [0, 1])), ["no", []])
  await assert.rejects(branches[1]!, /transaction has ended/)
  assert.deepEqual(await outcomeOf((database) => void start(database, [1, 2])), [null, [1, 2]])
  assert.match(`${await outcomeOf((database) => start(database, [1, 1]).catch(() => {}))}`, /^duplicate key.*",$/)
})

test("a handler's own transaction is a part of the write's, which it cannot end", async () => {
  const insert = (id: number) => `INSERT INTO effects VALUES (${id})`
  const run = (texts: string[], error?: Error) =>
    outcomeOf(async (database) => {
      // Query builders pass an object.
      for (const text of texts) await database.query({ text } as never, [])
      if (error) throw error
    })
  assert.deepEqual(await run(["begin", insert(1), "begin", "commit", insert(2), "commit"], new Refusal("no")), [
    "no",
    [],
  ])
  assert.deepEqual(await run([`BEGIN; ${insert(1)}; /* done */ END WORK;`], new Refusal("no")), ["no", []])
  assert.deepEqual(await run([insert(1), "START TRANSACTION", insert(2), "rollback", insert(3)]), [null, [1, 3]])
  assert.deepEqual(await run(["begin", "savepoint a", insert(1), "rollback to savepoint a", "commit"]), [null, []])
  const quoted = String.raw`SELECT '; commit', E'\\\'; commit' AS "; commit", $a$ $$; commit $a$ /* /* */; commit */ -- ; commit`
  assert.deepEqual(await run([quoted, "DO $$ BEGIN PERFORM 1; END $$", insert(1)]), [null, [1]])
  for (const end of ["COMMIT", "SELECT 'a\\'; abort", "COMMIT AND CHAIN", "PREPARE TRANSACTION 'a'"]) {
    await assert.rejects(run([insert(1), end]), /savepoint|must not end/)
    assert.equal((await source.query("TABLE effects")).rowCount, 0)
  }
})

test("a handler's ROLLBACK neither undoes another of its transactions in silence, nor hides why it gave up", async () => {
  async function transaction(database: Connection, id: number, isBegun = true) {
    try {
      if (isBegun) await database.query("BEGIN")
      await checkAndInsert(database, id)
      if (id < 0) throw new Refusal("no")
      await database.query("COMMIT")
    } catch (error) {
      await database.query("ROLLBACK")
      throw error
    }
  }
  const together = (ids: number[]) => (database: Connection) =>
    Promise.allSettled(ids.map((id) => transaction(database, id)))
  for (const ids of [
    [1, -1],
    [-1, 1],
  ]) {
    await assert.rejects(outcomeOf(together(ids)), /one at a time/)
  }
  const inTurn = (database: Connection) => together([-1])(database).then(() => together([1, 2])(database))
  assert.deepEqual(await outcomeOf(inTurn), [null, [1, 2]])
  assert.deepEqual(await outcomeOf((it) => Promise.all([1, -1].map((id) => transaction(it, id)))), ["no", []])
  assert.deepEqual(await outcomeOf((database) => transaction(database, -1, false)), ["no", []])
  await assert.rejects(
    outcomeOf((database) => transaction(database, -1, false).catch(() => {})),
    /savepoint/,
  )
})

test("a write is not confirmed if a ROLLBACK may have undone a statement from beside its transaction", async () => {
  const insert = (database: Connection, id: number) => database.query("INSERT INTO effects VALUES ($1)", [id])
  async function undone(database: Connection, meanwhile?: () => unknown) {
    await database.query("BEGIN")
    await insert(database, 1)
    await meanwhile?.()
    await database.query("ROLLBACK")
  }
  const handlers: Handler[] = [
    (it) => Promise.all([undone(it), insert(it, 2)]),
    (it) => Promise.all([checkAndInsert(it, 2), undone(it)]),
    // Nothing else is running when this one comes.
    (it) => {
      const beside = () => sleep(1).then(() => insert(it, 2))
      return undone(it, () => beside().then(() => sleep(1)))
    },
  ]
  for (const handler of handlers) await assert.rejects(outcomeOf(handler), /one at a time/)
  const inTurn = async (it: Connection) => {
    await Promise.all([insert(it, 2), insert(it, 3)])
    await undone(it, () => sleep(1))
    await sleep(1).then(() => insert(it, 4))
  }
  // Knex passes a callback.
  const withCallbacks = (it: Connection): Connection => ({
    query: (...given) =>
      new Promise((resolve, reject) => {
        const end = (error: unknown, result: never) => (error ? reject(error) : resolve(result))
        ;(it.query as (...given: unknown[]) => void)(...given, end)
      }),
  })
  assert.deepEqual(await outcomeOf(inTurn), [null, [2, 3, 4]])
  assert.deepEqual(await outcomeOf((it) => inTurn(withCallbacks(it))), [null, [2, 3, 4]])
  const swallowed = (it: Connection) => insert(it, 1).then(() => insert(withCallbacks(it), 1).catch(() => {}))
  assert.match(`${await outcomeOf(swallowed)}`, /^duplicate key.*",$/)
})

test("a handler cannot give its connection to another request, or end it", async () => {
  const outcome = await outcomeOf(async (database) => {
    const idle = source.idleCount
    ;(database as pg.PoolClient).release()
    assert.equal(source.idleCount, idle, "the pool has the connection")
    await (database as pg.Client).end()
    await checkAndInsert(database, 1)
  })
  assert.deepEqual(outcome, [null, [1]])
})

test("a write is not acknowledged if its COMMIT has rolled back", async () => {
  const unseen = (database: Connection) =>
    new Promise((resolve) => (database as pg.Client).query(new pg.Query("SELECT 1 / 0")).on("error", resolve))
  await assert.rejects(outcomeOf(unseen), /rolled back/)
})

test("a write runs at the isolation level that its handler asks for, or at the strictest of several", async () => {
  for (const [begins, level] of [
    [["BEGIN ISOLATION LEVEL SERIALIZABLE;"], "serializable"],
    [["start transaction read write, isolation level repeatable read not deferrable"], "repeatable read"],
    [["BEGIN; SET TRANSACTION ISOLATION LEVEL SERIALIZABLE"], "serializable"],
    [["REPEATABLE READ", "SERIALIZABLE", "READ COMMITTED"].map((it) => `BEGIN ISOLATION LEVEL ${it}`), "serializable"],
  ] as const) {
    let found: unknown
    const outcome = await outcomeOf(async (database) => {
      for (const [id, begin] of begins.entries()) {
        try {
          await database.query(begin)
          found = (await database.query("SHOW transaction_isolation")).rows[0]!.transaction_isolation
          await database.query(`INSERT INTO effects VALUES (${id})`)
        } catch {
          await database.query("ROLLBACK").catch(() => {})
        }
      }
      for (const _ of begins) await database.query("COMMIT").catch(() => {})
    })
    assert.deepEqual([found, outcome], [level, [null, [...begins.keys()]]])
  }
})

test("a handler's transaction that names no level keeps the default, although another asks for less", async (t) => {
  const options = "-c default_transaction_isolation=serializable"
  const pool = new pg.Pool({ connectionString: setting.databaseUrl, options })
  t.after(() => pool.end())
  const LOWER = "BEGIN ISOLATION LEVEL READ COMMITTED"
  for (const [begins, level] of [
    [[LOWER], "read committed"],
    [["BEGIN", LOWER], "serializable"],
    [[LOWER, "BEGIN READ WRITE"], "serializable"],
  ] as const) {
    let found: unknown
    const it: Handler = async (database) => {
      for (const begin of begins) await database.query(`${begin}; ROLLBACK`)
      found = (await database.query("SHOW transaction_isolation")).rows[0]!.transaction_isolation
    }
    await applyWrite(pool, "dev", { writer: crypto.randomUUID(), number: 1, after: 0, name: "it" }, { it })
    assert.equal(found, level)
  }
})

test("a handler that runs again for an isolation level gets its arguments as they were sent", async () => {
  const handler: Handler = async (database, { ids }) => {
    const id = ids.shift()
    await database.query(`BEGIN ISOLATION LEVEL REPEATABLE READ; INSERT INTO effects VALUES (${id})`)
    await database.query(`BEGIN ISOLATION LEVEL SERIALIZABLE; INSERT INTO effects VALUES (${ids.shift()}); COMMIT`)
    await database.query("COMMIT")
  }
  assert.deepEqual(await outcomeOf(handler, { ids: [1, 2, 3, 4, 5] }), [null, [1, 2]])
})

test("a handler goes on after its own COMMIT, without that transaction's local settings", async () => {
  await source.query(`CREATE ROLE actor; CREATE TABLE marks (seen text);
    CREATE FUNCTION act_as(name text) RETURNS text RETURN set_config('app.actor', name, true)`)
  const insert = `INSERT INTO marks SELECT concat(current_setting('app.actor', true), current_setting('app.team', true), nullif(current_user, session_user))`
  const BY_PARAMETERS = "SELECT set_config($1, $2, true)"
  for (const [texts, seen] of [
    [["BEGIN; SELECT act_as('ben')", insert, "COMMIT", insert], "ben,"],
    [["BEGIN", "SET LOCAL app.team = 'red'", `END; /* late */ ${insert}`], ""],
    [["BEGIN", BY_PARAMETERS, "COMMIT AND CHAIN", insert, "COMMIT"], ""],
    [["BEGIN", "SET LOCAL ROLE actor", "COMMIT", "BEGIN", insert, "COMMIT"], ""],
    [["SET LOCAL app.team = 'blue'", "BEGIN", BY_PARAMETERS, "BEGIN", "COMMIT", insert, "COMMIT", insert], "red,blue"],
    [["BEGIN; SELECT act_as('ben'); COMMIT; BEGIN", BY_PARAMETERS, insert, "COMMIT; -- done", ";", insert], "red,"],
    [["BEGIN; SELECT act_as('ben'); ROLLBACK", insert], ""],
  ] as const) {
    const outcome = await outcomeOf(async (database) => {
      for (const text of texts) await database.query(text, text === BY_PARAMETERS ? ["app.team", "red"] : [])
    })
    const { rows } = await source.query("DELETE FROM marks RETURNING seen")
    assert.deepEqual([texts, outcome[0], rows.map((row) => row.seen).join()], [texts, null, seen])
  }
})

test("what a handler sets for the session outlasts its COMMIT, and does not become the former request's", async () => {
  await source.query(`CREATE FUNCTION enter(name text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
      PERFORM set_config('app.shop', coalesce(name, current_setting('app.default', true)), false);
      PERFORM set_config('app.hidden', 'false', true);
      SET LOCAL app.desk = 'front';
    END $$`)
  const SEEN = `SELECT concat_ws(',', current_setting('app.shop'), current_setting('app.hidden'), current_setting('app.desk')) AS seen`
  for (const [sql, expected] of [
    ["SELECT enter('new')", "new,,"],
    ["SELECT enter('new'), set_config('app.hidden', 'kept', false)", "new,kept,"],
    ["SELECT enter('new'); SET app.desk = 'kept'; SET SESSION app.hidden TO 'kept'", "new,kept,kept"],
    ["SET LOCAL app.shop = 'brief'; UPDATE effects SET id = id", "former,,"],
  ] as const) {
    let seen: unknown
    await outcomeOf(async (database) => {
      await database.query("SET app.shop = 'former'; SET app.hidden = ''; SET app.desk = ''")
      for (const text of ["BEGIN", sql, "COMMIT"]) await database.query(text)
      seen = (await database.query(SEEN)).rows[0]!.seen
    })
    assert.deepEqual([sql, seen], [sql, expected])
  }
})

test("a handler's transactions are all applied, or none is", async () => {
  const twice = (ids: number[]) => async (database: Connection) => {
    for (const id of ids) {
      await database.query("BEGIN")
      await checkAndInsert(database, id)
      await database.query("COMMIT")
    }
  }
  assert.deepEqual(await outcomeOf(twice([1, 2])), [null, [1, 2]])
  assert.deepEqual(await outcomeOf(twice([1, 0])), ["no", []])
})

test("a handler's `catch` may roll back, whether or not its COMMIT was reached", async () => {
  const run = (ids: string, afterwards: (database: Connection) => unknown) =>
    outcomeOf(async (database) => {
      try {
        await database.query(`BEGIN; INSERT INTO effects VALUES ${ids}; COMMIT`)
        throw new Error("the mail was not sent")
      } catch {
        await database.query("ROLLBACK")
        await afterwards(database)
      }
    })
  const insert = (database: Connection) => database.query("INSERT INTO effects VALUES (2)")
  assert.deepEqual(await run("(1)", () => Promise.reject(new Refusal("no"))), ["no", []])
  assert.deepEqual(await run("(1), (1)", insert), [null, [2]])
  await assert.rejects(run("(1)", insert), /savepoint/)
})

test("a deferred trigger has the local settings of the handler's transaction", async () => {
  await source.query(`CREATE TABLE deeds (id int); CREATE TABLE audits (actor text);
    CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS
      $$ BEGIN INSERT INTO audits VALUES (current_setting('app.doer')); RETURN NULL; END $$;
    CREATE CONSTRAINT TRIGGER audit AFTER INSERT ON deeds INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION audit()`)
  const act = (database: Connection) =>
    database.query("BEGIN; SET LOCAL app.doer = 'ada'; INSERT INTO deeds VALUES (1); COMMIT")
  await outcomeOf(act)
  await outcomeOf(async (database) => {
    await act(database)
    // The trigger is deferred again, so it has the later setting.
    await database.query("BEGIN; INSERT INTO deeds VALUES (2); SET LOCAL app.doer = 'ben'; COMMIT")
    await database.query("SELECT")
  })
  assert.equal((await source.query("TABLE audits")).rows.map(({ actor }) => actor).join(), "ada,ada,ben")
})

/** Rolls back a transaction of these steps, of which a number is an insertion, and goes on. */
const afterRollback = (...steps: (number | "wait")[]) =>
  outcomeOf(async (database) => {
    await database.query("INSERT INTO effects VALUES (2)")
    await database.query("BEGIN")
    for (const step of steps)
      await (step === "wait" ? sleep(1) : database.query("INSERT INTO effects VALUES ($1)", [step]).catch(() => {}))
    await database.query("ROLLBACK")
    await database.query("INSERT INTO effects VALUES (3)")
  })

test("a handler can go on after it rolls back a transaction that has waited", async () => {
  assert.deepEqual(await afterRollback("wait", 1), [null, [2, 3]])
  assert.deepEqual(await afterRollback(0, "wait", 1, 2), [null, [2, 3]])
})

knownIssue("a handler can go on after it rolls back a transaction that has waited twice", /one at a time/, async () => {
  assert.deepEqual(await afterRollback("wait", 1, "wait"), [null, [2, 3]])
})

test("a serialization failure ends the write's attempt, although its handler would try again", async () => {
  let attempts = 0
  const outcome = outcomeOf(async (database) => {
    await database.query("BEGIN ISOLATION LEVEL SERIALIZABLE")
    await source.query("INSERT INTO effects VALUES (1)")
    while (++attempts < 9) {
      const conflict = "INSERT INTO effects VALUES (1) ON CONFLICT DO NOTHING"
      if ((await database.query(conflict).catch((error) => error)).code !== "40001") return
      await database.query("ROLLBACK; BEGIN")
    }
  })
  await assert.rejects(outcome, /could not serialize/)
  assert.equal(attempts, 1)
})

test("a write's number is recorded although its handler takes a role that could not do that", async () => {
  await source.query(
    `CREATE ROLE signed_in; GRANT ALL ON writers TO signed_in; ALTER TABLE writers ENABLE ROW LEVEL SECURITY`,
  )
  assert.deepEqual(await outcomeOf((database) => database.query("SET LOCAL ROLE signed_in")), [null, []])
  await source.query("ALTER TABLE writers DISABLE ROW LEVEL SECURITY")
})

test("a refusal has Postgres's message, and not the SQL and values that a query builder adds", async () => {
  for (const keep of [(cause: unknown) => ({ cause }), () => ({ code: "23505" })]) {
    const wrap = (cause: unknown) => Promise.reject(Object.assign(new Error("params: secret"), keep(cause)))
    const outcome = await outcomeOf((database) => database.query(TWICE).catch(wrap))
    assert.deepEqual(outcome, [DUPLICATE, []])
  }
})

test("a constraint refuses a write wherever a library's error has it, and an error of the handler's own does not", async () => {
  const wrapped = (wrap: (error: Error) => unknown) =>
    outcomeOf((database) => database.query(TWICE).catch((error) => Promise.reject(wrap(error))))
  for (const wrap of [
    (nativeError: Error) => Object.assign(new Error("failed"), { nativeError }),
    (cause: Error) => new Error("failed", { cause: new AggregateError([cause]) }),
    ({ message }: Error) => new Error(`secret: ${message}`),
    (error: Error) => Object.assign(error, { message: `secret - ${error.message}` }),
  ])
    assert.deepEqual(await wrapped(wrap), [DUPLICATE, []])
  assert.deepEqual(await wrapped(({ message }) => new Refusal(`no ${message}`)), [`no ${DUPLICATE}`, []])
  await assert.rejects(
    wrapped(() => new Error("later")),
    /later/,
  )
})

test("Postgres ends the transaction of a frozen server, and another applies the write", async (t) => {
  t.mock.timers.enable({ apis: ["setInterval"] })
  const database = await source.connect()
  const hasten: Connection["query"] = (sql, values) =>
    database.query(
      sql,
      values?.map((it) => (it === "30s" ? "1s" : it)),
    )
  const hasty = new Proxy(database, { get: (target, name) => (name === "query" ? hasten : Reflect.get(target, name)) })
  const write = { writer: "stalled", number: 1, after: 0, name: "it" }
  const repeat = () => applyWrite(source, "dev", write, { it() {} })
  await assert.rejects(applyWrite({ connect: async () => hasty }, "dev", write, { it: repeat }), /^(?!.*lock timeout)/)
  assert.equal((await source.query("SELECT number FROM writers WHERE writer = 'stalled'")).rows[0].number, "1")
})

test("a handler that waits keeps its transaction alive, unless the app has set a limit of its own", async (t) => {
  t.mock.timers.enable({ apis: ["setInterval"] })
  for (const [own, limit, last] of [
    ["0", "30s", ";"],
    ["1h", "1h", "SHOW idle_in_transaction_session_timeout"],
  ]) {
    const options = `-c idle_in_transaction_session_timeout=${own} -c application_name=waits${own}`
    const pool = new pg.Pool({ connectionString: setting.databaseUrl, options })
    t.after(() => pool.end())
    async function it(database: Connection) {
      const { rows } = await database.query("SHOW idle_in_transaction_session_timeout")
      assert.equal(rows[0]!.idle_in_transaction_session_timeout, limit)
      await new Promise(setImmediate)
      t.mock.timers.tick(10_000)
      const activity = `SELECT query FROM pg_stat_activity WHERE application_name = 'waits${own}'`
      await until("Postgres has heard", async () => (await source.query(activity)).rows[0].query === last)
    }
    await applyWrite(pool, "dev", { writer: `waits${own}`, number: 1, after: 0, name: "it" }, { it })
  }
})

test("a handler that hangs is given up after ten minutes, so that its write can be cancelled", async (t) => {
  t.mock.timers.enable({ apis: ["setInterval"] })
  const write = { writer: "hung", number: 1, after: 0, name: "it" }
  const database = await source.connect()
  const sent = t.mock.method(database, "query")
  async function it(lent: Connection) {
    const wait = async (seconds: number) => {
      for (let passed = 0; passed < seconds; passed += 5) {
        t.mock.timers.tick(5000)
        await sent.mock.calls.at(-1)!.result
        await new Promise(setImmediate)
      }
    }
    await wait(595)
    await lent.query("SELECT")
    await wait(595)
    await lent.query("SELECT")
    hasWaited = true
    await wait(605)
  }
  let hasWaited = false
  await assert.rejects(applyWrite({ connect: async () => database }, "dev", write, { it }), /has hung/)
  assert(hasWaited, "it was given up although it went on")
  sent.mock.restore()
  await applyWrite(source, "dev", { ...write, refusal: "cancelled" }, {})
  const { rows } = await source.query("SELECT refusals->>'1' AS reason FROM writers WHERE writer = 'hung'")
  assert.equal(rows[0].reason, "cancelled")
})

test("a repeat does not wait for ever behind a frozen request, and commits so that it waits for a standby", async () => {
  const write = { writer: "frozen", number: 1, after: 0, name: "it" }
  const repeat = () => applyWrite(source, "dev", write, { it: () => assert.fail("it was applied twice") })
  await applyWrite(source, "dev", write, {
    async it(database) {
      assert.equal((await database.query("SHOW lock_timeout")).rows[0]!.lock_timeout, "0")
      await assert.rejects(repeat(), /lock timeout/)
    },
  })
  const version = async () => (await source.query("SELECT xmin FROM writers WHERE writer = 'frozen'")).rows[0].xmin
  assert.notEqual(await version(), await repeat().then(version))
})

test("a write names its user as the API reads the token, or else as `author` does", async (t) => {
  for (const author of [undefined, () => 7]) {
    const other = createClient({ url, token: token("zoë 100%") })
    t.after(() => other.close())
    const { user } = await new Promise<SentWrite>((resolve) => {
      const send = (write: SentWrite) => new Promise<never>(() => resolve(write))
      createWrites(other, { organizationClaims: [], send, author, guesses: { it() {} } }).run("it")
    })
    assert.equal(user, author ? "7" : "zoë 100%")
  }
})

test("a missing query of the writers is reported, and loses no write", async (t) => {
  const reported = new Promise((onError) => {
    const other = createClient({ url, token: token("ada"), onError })
    t.after(() => other.close())
    const lost = createWrites(other, {
      organizationClaims: [],
      send: assert.fail as never,
      writers: "writres",
      guesses: { it() {} },
    })
    lost.run("it")
    t.after(() => assert.deepEqual([lost.pending.length, lost.error?.name], [1, "QueryError"]))
  })
  assert.match(`${await reported}`, /^QueryError: 40/)
})

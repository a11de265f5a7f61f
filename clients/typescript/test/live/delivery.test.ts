// Which failures refuse a write, and what `applyWrite` keeps in the table of writers beside a write's number.

import assert from "node:assert/strict"
import { test } from "node:test"
import { applyWrite, type Handler, type SentWrite } from "../../src/server.js"
import { WRITERS } from "./api.js"
import { source } from "./support.js"

await source.query(`${WRITERS}; CREATE TABLE notes (id int PRIMARY KEY); CREATE ROLE viewer;
  CREATE EXTENSION ltree; CREATE TYPE stage AS ENUM ('open'); CREATE DOMAIN given AS text NOT NULL;
  CREATE TABLE tasks (
    id serial PRIMARY KEY, note int REFERENCES notes, title varchar(5) NOT NULL DEFAULT '', size int CHECK (size > 0),
    stage stage, path ltree, code int UNIQUE, price numeric(6, 2), doc jsonb, owner given DEFAULT '');
  INSERT INTO tasks (id, code) VALUES (1000, 1);
  CREATE TABLE events (at int) PARTITION BY RANGE (at)`)

const handlers: Record<string, Handler> = {
  add: (database, id: number) => database.query("INSERT INTO notes VALUES ($1)", [id]),
}

const apply = (user: string, write: Partial<SentWrite>) =>
  applyWrite(source, user, { writer: "w", number: 1, after: 0, name: "add", ...write }, handlers)

/** Applies a new writer's first write, and returns what its row then says. */
async function outcomeOf(handler: Handler, args?: unknown, writer: string = crypto.randomUUID()): Promise<string> {
  const write = { writer, number: 1, after: 0, name: "it", args }
  const isAcknowledged = await applyWrite(source, "dev", write, { it: handler }).then(
    () => true,
    () => false,
  )
  const { rows } = await source.query("SELECT number, refusals FROM writers WHERE writer = $1", [writer])
  const { 1: refusal, failing } = JSON.parse(rows[0].refusals)
  assert.deepEqual([rows[0].number, failing === undefined], [isAcknowledged ? "1" : "0", isAcknowledged])
  return failing ? `kept: ${failing[1]}` : refusal ? `refused: ${refusal}` : "applied"
}

const setting =
  (column: string): Handler =>
  (database, { value }) =>
    database.query(`INSERT INTO tasks (${column}) VALUES ($1)`, [value])
const running =
  (sql: string): Handler =>
  (database) =>
    database.query(sql)
const block = (text: string) => running(`DO $$ DECLARE n int; BEGIN ${text}; END $$`)
const throwing =
  (error: unknown): Handler =>
  () =>
    Promise.reject(error)

test("a write is refused by a constraint's verdict on its own values", async () => {
  for (const [column, value, reason] of [
    ["note", 404, /foreign key/],
    ["size", 0, /check constraint/],
    ["code", 1, /duplicate key/],
    ["id", 1000, /duplicate key/],
    ["title", null, /null value/],
    ["title", "too long", /too long/],
    ["title", "\0", /invalid byte/],
    ["size", "many", /invalid input/],
    ["path", "my folder", /syntax error/],
    ["price", 123456, /overflow/],
    ["price", "-9999.996", /overflow/],
    ["owner", null, /null values/],
  ] as const)
    assert.match(await outcomeOf(setting(column), { value }), RegExp(`^refused: .*${reason.source}`))
  assert.equal(await outcomeOf(block("RAISE check_violation USING MESSAGE = 'closed'")), "refused: closed")
})

test("a write is refused for a character that Postgres cannot store, wherever its handler has put it", async () => {
  for (const value of ["\0", "😀".slice(0, 1)]) {
    const inJson: Handler = (database, _, user) => setting("doc")(database, { value: { value } }, user)
    assert.match(await outcomeOf(inJson, { text: value }), /^refused: /)
    assert.match(await outcomeOf(inJson, { text: "😀" }), /^kept: /)
  }
  const trimmed: Handler = (database, text, user) => setting("title")(database, { value: text.trim() }, user)
  assert.match(await outcomeOf(trimmed, "\0 "), /^refused: invalid byte/)
})

test("a write is refused by a `Refusal` from any copy of the package", async () => {
  const { Refusal } = await import(`../../src/writes/api.js?${"copy"}`)
  assert.equal(await outcomeOf(throwing(new Refusal("no"))), "refused: no")
})

test("any other failure keeps a write, and its row says why", async () => {
  const after =
    (sql: string, next: Handler): Handler =>
    async (database, ...given) => {
      await database.query(sql)
      await next(database, ...given)
    }
  const wrap = (cause: unknown) => Promise.reject(new Error("params: secret", { cause }))
  const cases: [Handler, unknown, RegExp][] = [
    [after("SET LOCAL ROLE viewer", running("INSERT INTO notes VALUES (1)")), null, /permission denied/],
    [running("INSERT INTO events VALUES (1)"), null, /no partition/],
    [after("TRUNCATE tasks; ALTER TABLE tasks ADD team int NOT NULL", setting("size")), { value: null }, /null value/],
    [setting("title"), { old: "title", other: null }, /null value/],
    [setting("stage"), { value: "done" }, /enum/],
    [after("ALTER SEQUENCE tasks_id_seq RESTART 1000", setting("size")), { value: 1000 }, /duplicate key/],
    [
      after("CREATE SEQUENCE two MAXVALUE 2", running("SELECT nextval('two') FROM generate_series(1, 3)")),
      3,
      /maximum/,
    ],
    [after("SET LOCAL statement_timeout = 1", running("SELECT pg_sleep(9)")), null, /timeout/],
    [running("INSERT INTO tasks (title) VALUES ('the API has added this')"), "short", /too long/],
    [(database) => database.query("INSERT INTO tasks (price) VALUES ($1 + 9999)", [1]), [1, 123456], /overflow/],
    [(database) => database.query("SELECT $1::int", ["a mistake of the API's"]), 1, /invalid input/],
    [block("RAISE 'closed for maintenance'"), null, /maintenance/],
    [block("SELECT id INTO STRICT n FROM notes WHERE id < 0"), null, /no rows/],
    [(database) => database.query("TABLE missing").catch(wrap), null, /^kept: relation "missing" does not exist$/],
    [(_, args) => args.tags.length, {}, /TypeError: Cannot read/],
    [throwing(Object.assign(new Error("unavailable"), { code: "23505" })), null, /^kept: unavailable$/],
  ]
  for (const [handler, args, reason] of cases) {
    const writer = crypto.randomUUID()
    const outcome = await outcomeOf(handler, args, writer)
    assert.match(outcome, /^kept: /)
    assert.match(outcome, reason)
    assert.equal(await outcomeOf(() => {}, args, writer), "applied")
  }
})

test("a write waits if its client cannot see that another writer has passed it", async () => {
  const [before, later] = [Date.now() - 3_600_000, Date.now() + 3_600_000]
  await apply("cy", { writer: "overtaking-x", refusal: "no write" })
  await assert.rejects(apply("cy", { args: 2, madeAt: before }), /have passed this one/)
  const checked = { after: 1, afterIfChecked: 0, madeAt: before }
  await assert.rejects(apply("cy", { args: 2, ...checked }), /have passed this one/)
  await assert.rejects(apply("cy", { args: 2, ...checked, madeAt: undefined }), /before write 1/)
  await apply("cy", { writer: "x", args: 3, ...checked })
  await apply("cy", { writer: "y", args: 4, madeAt: later })
  await apply("di", { args: 5, madeAt: before })
  await apply("cy", { args: 6 })
  const { rows } = await source.query("SELECT string_agg(id::text, ' ' ORDER BY id) AS ids FROM notes WHERE id > 1")
  assert.equal(rows[0].ids, "3 4 5 6")
})

// What is particular to each adapter, against the engine.

import assert from "node:assert/strict"
import { before, describe, type TestContext, test } from "node:test"
import { setImmediate } from "node:timers/promises"
import { PGlite } from "@electric-sql/pglite"
import { createElement } from "react"
import { renderToString } from "react-dom/server"
import type { Client, ClientOptions, Row } from "../../src/index.js"
import { pgliteStore } from "../../src/pglite.js"
import { ClientProvider, useQuery } from "../../src/react.js"
import { Link, mount, tanstacks } from "./adapter-support.js"
import { setting, source, token, until } from "./support.js"

before(() =>
  source.query(`
    CREATE TABLE boards (id int PRIMARY KEY, owner int, title text);
    CREATE TABLE cards (id int PRIMARY KEY, board int, title text);
    INSERT INTO boards SELECT n, n % 2 + 1, '' FROM generate_series(0, 3) n;
    INSERT INTO cards SELECT n, n % 4, '' FROM generate_series(0, 7) n`),
)

function connect(t: TestContext, options?: Partial<ClientOptions>) {
  const link = new Link()
  const client = link.connect(options)
  t.after(() => client.close())
  return { link, client }
}

const ids = (rows: readonly Row[]) => `${rows.map(({ id }) => id).sort()}`
const openQueries = (client: Client) => client.state().queries.size

describe("React", () => {
  const renders: string[] = []
  function Board({ board }: { board: number | bigint | null }) {
    const { status, rows } = useQuery(board === null ? null : "board", { params: { board: board ?? 0 } })
    renders.push(`${board} ${status} ${ids(rows)}`)
    return renders.at(-1)
  }
  const board = (board: number | bigint | null, key = "") => createElement(Board, { board, key })

  test("a query is fetched once, is open while it is mounted, and never shows another's rows", async (t) => {
    const { client, link } = connect(t)
    const page = mount(client)
    const shows = (text: string) => until(`it shows ${text}`, () => page.element.textContent === text)
    page.render(board(0))
    await shows("0 live 0,4")

    renders.length = 0
    page.render(board(0, "in its place"), board(0, "beside it"))
    await shows("0 live 0,40 live 0,4")
    assert.deepEqual([link.firstSyncs, new Set(renders)], [1, new Set(["0 live 0,4"])])

    renders.length = 0
    page.render(board(2n, "in its place"))
    await shows("2 live 2,6")
    assert.deepEqual([openQueries(client), new Set(renders)], [1, new Set(["2 loading ", "2 live 2,6"])])

    page.render(board(null, "in its place"))
    await until("it is closed", () => openQueries(client) === 0)
    assert.deepEqual([page.element.textContent, link.firstSyncs], ["null loading ", 2])
    page.unmount()
  })

  test("the rows go when the client is closed", async (t) => {
    const { client } = connect(t)
    const page = mount(client)
    page.render(board(0))
    await until("it has them", () => page.element.textContent === "0 live 0,4")
    await client.close()
    await setImmediate()
    assert.equal(page.element.textContent, "0 error ")
    page.unmount()
  })

  test("a refusal is shown, a server fetches nothing, and a missing provider is named", async (t) => {
    const { client, link } = connect(t)
    assert.equal(renderToString(createElement(ClientProvider, { client }, board(0))), "0 loading ")
    assert.equal(link.firstSyncs, 0)
    assert.throws(() => renderToString(board(0)), /<ClientProvider/)
    const page = mount(client)
    page.render(createElement(() => useQuery("no_such_shape").error?.name))
    await until("it shows the error", () => page.element.textContent === "QueryError")
    page.unmount()
  })
})

/** As docs/writes.md has it. */
function reached(client: Client, position: bigint) {
  return new Promise<void>((resolve) => {
    const check = () => {
      if (client.position === undefined || client.position < position) return
      stop()
      resolve()
    }
    const stop = client.onCheckpoint(check)
    check()
  })
}

for (const [version, db] of Object.entries(tanstacks)) {
  type Config = Parameters<typeof db.sharedviewCollectionOptions<Row, number>>[0]
  const collection = (client: Client, query: Config["query"], more?: Partial<Config>) =>
    db.createCollection(db.sharedviewCollectionOptions({ client, query, getKey: (row) => row.id as number, ...more }))
  let edits = 0
  const retitle = () =>
    source.query(`UPDATE boards SET title = '${version}${++edits}'; UPDATE cards SET title = '${version}${edits}'`)

  describe(version, () => {
    test("a join is never torn, even while a write is in flight, and a guess stays until its row has come", async (t) => {
      const { client } = connect(t)
      let proceed = () => {}
      const cards = collection(client, "cards", {
        async onInsert() {
          await new Promise<void>((resolve) => {
            proceed = resolve
          })
          await source.query("INSERT INTO cards SELECT 50, id, title FROM boards WHERE id = 0")
          const { rows } = await source.query("SELECT pg_current_wal_lsn() - '0/0' - 1 AS position")
          await reached(client, BigInt(rows[0].position))
        },
      })
      const boards = collection(client, "boards")
      const joined = db.createLiveQueryCollection((q) =>
        q
          .from({ card: cards })
          .innerJoin({ board: boards }, ({ card, board }) => db.eq(card.board, board.id))
          .select(({ card, board }) => ({ id: card.id, card: card.title, board: board.title })),
      )
      await joined.preload()
      const [torn, guesses] = [[] as object[], [] as unknown[]]
      joined.subscribeChanges(() => {
        torn.push(...joined.toArray.filter(({ card, board }) => card !== board && card !== "guess"))
        guesses.push(joined.toArray.find(({ id }) => id === 50)?.card)
      })
      const follow = async () => {
        await retitle()
        await until("it has come", () => joined.toArray.some(({ card }) => card === `${version}${edits}`))
      }
      await follow()
      guesses.length = 0
      const write = cards.insert({ id: 50, board: 0, title: "guess" })
      await follow()
      await follow()
      proceed()
      await write.isPersisted.promise
      assert.deepEqual([torn, [...new Set(guesses)]], [[], ["guess", `${version}${edits}`]])
      await source.query("DELETE FROM cards WHERE id = 50")
      await until("it has gone", () => !cards.has(50))
    })

    test("a write that a listener makes reaches its handler", async (t) => {
      let saved: unknown
      const boards = collection(connect(t).client, "boards", {
        onInsert: async ({ transaction }) => {
          saved = transaction.mutations[0].key
        },
      })
      await boards.preload()
      const subscription = boards.subscribeChanges(() => {
        subscription.unsubscribe()
        boards.insert({ id: 60 })
      })
      await retitle()
      await until("it is saved", () => saved === 60)
    })

    test("rows go at once if the user changes or is refused, and never look like a result", async (t) => {
      let user: string | undefined = "1"
      const { client, link } = connect(t, { token: () => user && token(user) })
      const boards = collection(client, "boards")
      const query = db.createLiveQueryCollection((q) => q.from({ boards }))
      query.subscribeChanges(() => {})
      const is = (state: string) => {
        const now = () => [boards, query].map((it) => `${it.status} ${ids(it.toArray)}`)
        return until(
          () => `${now()} are ${state}`,
          () => now().every((it) => it === state),
        )
      }
      await is("ready 0,2")
      const release = link.hold()
      user = "2"
      await client.refresh()
      await is("loading ")
      release()
      await is("ready 1,3")
      user = undefined
      await client.refresh()
      await is("error ")
      user = "1"
      await client.refresh()
      await is("ready 0,2")
    })

    test("the rows go when the client is closed", async (t) => {
      const { client } = connect(t)
      const boards = collection(client, "boards")
      await boards.preload()
      await client.close()
      assert.deepEqual([boards.status, boards.size], ["error", 0])
    })

    test("a collection that is cleaned up, while it loads or after a refusal, holds up no other", async (t) => {
      const { client, link } = connect(t)
      const boards = collection(client, "boards")
      await boards.preload()
      const refused = collection(client, "all_boards")
      await assert.rejects(refused.preload(), { status: 403 })
      const release = link.hold()
      const cards = collection(client, "cards", { startSync: true })
      await Promise.all([cards.cleanup(), refused.cleanup()])
      release()
      await retitle()
      await until("the other goes on", () => boards.get(0)?.title === `${version}${edits}`)
      assert.equal(openQueries(client), 1)
      await cards.preload()
      assert.equal(ids(cards.toArray), "0,2,4,6")
    })

    test("progressive mode, and a key that is not unique, are refused", async (t) => {
      const { client } = connect(t)
      assert.throws(
        () => collection(client, "cards", { syncMode: "progressive" as "eager" }),
        /not supported.*on-demand/,
      )
      const cards = collection(client, "cards", { getKey: (row) => row.board as number })
      await assert.rejects(cards.preload(), /two rows one key/)
    })
  })
}

test("PGlite holds every common type as Postgres does", async (t) => {
  const values: [type: string, text: string][] = [
    ["bool", "true"],
    ["int2", "-32768"],
    ["int8", "9223372036854775807"],
    ["numeric(40, 10)", "123456789012345678901234567890.0123456789"],
    ["numeric", "NaN"],
    ["float4", "-Infinity"],
    ["float8", "0.1234567890123456"],
    ["money", "-1234.56"],
    ["text", "\ufeff \"a\" \\ 'b'\r\n\t{,} é 😀"],
    ["text", "NULL"],
    ["text", ""],
    ["varchar(5)", "abc"],
    ["char(5)", "ab"],
    ["bytea", "\\x00ff5c"],
    ["uuid", "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11"],
    ["date", "0044-03-15 BC"],
    ["timetz", "04:05:06.789012+05:30"],
    ["timestamp", "infinity"],
    ["timestamptz", "2026-03-29 01:30:00.123456+02"],
    ["interval", "-1 year 2 mons -3 days 04:05:06.7"],
    ["json", '{"b": 1,  "b": 12345678901234567890.10}'],
    ["jsonb", '"a string"'],
    ["jsonb", "null"],
    ["inet", "192.168.0.1/24"],
    ["bit(5)", "10110"],
    ["tsvector", "a:1 cat:2"],
    ["int4range", "[1,5)"],
    ["mood", "so so"],
    ["pair", '(1,"a,b")'],
    ["positive", "7"],
    ["int[]", "[0:1][2:2]={{1},{NULL}}"],
    ["text[]", '{"a,b","NULL",NULL,"\\"\\\\"}'],
    ["jsonb[]", '{"{\\"a\\": 1}"}'],
    ["mood[]", '{"so so"}'],
    ["box[]", "{(2,2),(0,0);(9,9),(3,3)}"],
  ]
  const schema = `CREATE SCHEMA "An App"; CREATE TYPE mood AS ENUM ('so so'); CREATE TYPE pair AS (n int, t text);
    CREATE DOMAIN positive AS int CHECK (VALUE > 0);
    CREATE TABLE "An App"."a.b" ("Key" text, id int8, ${values.map(([type], at) => `c${at} ${type}`)}, PRIMARY KEY (id, "Key"))`
  const db = await PGlite.create()
  await Promise.all([source.query(schema), db.exec(`${schema}; SET TimeZone = UTC`)])
  const table = '"An App"."a.b"'
  const insert = (key: string) =>
    source.query(
      `INSERT INTO ${table} VALUES ('${key}', 1, ${values.map((_, at) => `$${at + 1}`)})`,
      values.map(([, text]) => text),
    )
  await insert('a/"b')
  await source.query(`INSERT INTO ${table} VALUES ('nulls', 1)`)
  const session = await source.connect()
  t.after(() => session.release())
  await session.query("SET TimeZone = UTC; SET IntervalStyle = postgres")
  const link = new Link()
  const client = link.connect({ token: undefined, secret: setting.secret, store: pgliteStore(db) })
  t.after(() => client.close().finally(() => db.close()))
  const query = client.query({ table })
  const agrees = async (count: number) => {
    await until(`it has ${count} rows`, () => query.rows.length === count)
    await client.saved()
    const sql = `SELECT t::text FROM ${table} t ORDER BY "Key" COLLATE "C"`
    assert.deepEqual((await db.query(sql)).rows, (await session.query(sql)).rows)
  }
  await agrees(2)
  await source.query(`UPDATE ${table} SET c0 = NOT c0, c1 = 1; UPDATE ${table} SET id = 2 WHERE "Key" = 'nulls'`)
  await insert("later")
  await agrees(3)
  query.close()
  await client.saved()
  assert.deepEqual([(await db.query(`TABLE ${table}`)).rows, link.errors], [[], []])

  // An app that waits for its tables must not take those of a store that could not be opened for current.
  await client.close()
  await db.exec("UPDATE sharedview.state SET format = 2")
  const later = link.connect({ store: pgliteStore(db) })
  t.after(() => later.close())
  await assert.rejects(later.saved(), /format 2/)
})

for (const user of [undefined, () => "1"]) {
  test(`the app's own columns in PGlite outlast their rows' absence, ${user ? "with" : "without"} \`user\``, async (t) => {
    const db = await PGlite.create()
    t.after(() => db.close())
    await db.exec("CREATE TABLE boards (id int PRIMARY KEY, owner int, title text, note text)")
    const connect = (sid: string, seconds = 3600) =>
      new Link().connect({ user, token: token("1", seconds, { sid }), store: pgliteStore(db) })
    async function visit(sid: string, sql = "SELECT note FROM boards", closesQuery = false) {
      const client = connect(sid)
      const boards = client.query("boards")
      await until("it is live", () => boards.status === "live")
      await client.saved()
      const { rows } = await db.query(sql)
      if (closesQuery) boards.close()
      await client.close()
      return rows
    }
    const isEmpty = async () => (await db.query("TABLE boards")).rows.length === 0
    const written = await visit("first", "UPDATE boards SET note = 'mine' RETURNING note")
    assert(written.length > 0)
    assert.deepEqual(await visit("second", undefined, true), written, "it is lost in a new session")
    assert(await isEmpty())
    assert.deepEqual(await visit("second"), written, "it is lost when its query closes")

    const expired = connect("second", -3600)
    const refused = expired.query("boards")
    await until("the token is refused", () => refused.error).finally(() => expired.close())
    assert(!(await isEmpty()), "an expired token has erased the rows")
    assert.deepEqual(await visit("second"), written, "it is lost when a token expires")

    await connect("second").close({ erase: true })
    assert.deepEqual(
      await visit("second"),
      written.map(() => ({ note: null })),
    )
  })
}

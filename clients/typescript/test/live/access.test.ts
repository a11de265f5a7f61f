// Tokens, tickets and the secret, against the engine.

import assert from "node:assert/strict"
import { before, type TestContext, test } from "node:test"
import { type ClientOptions, createClient, type Query } from "../../src/index.js"
import { MemoryStore } from "../helpers.js"
import { reportingPages } from "./frames.js"
import { setting, source, startProxy, token, until } from "./support.js"

before(() =>
  source.query(`
    CREATE TABLE boards (id int PRIMARY KEY, owner int, title text);
    CREATE TABLE cards (id int PRIMARY KEY, board int, title text);
    INSERT INTO boards SELECT n, n % 2 + 1, '' FROM generate_series(0, 9) n;
    INSERT INTO cards SELECT n, n % 10, md5(n::text) FROM generate_series(0, 99) n`),
)

const owners = (query: Query) => [...new Set(query.rows.map(({ owner }) => owner))]
let edits = 0

/** Changes every board, and waits until the query shows that. */
async function follows(query: Query) {
  const title = `edit ${++edits}`
  await source.query(`UPDATE boards SET title = '${title}'`)
  const isShown = () =>
    query.rows.length > 0 &&
    query.rows.every(
      (row) => `${row.title}`.startsWith("edit") && Number(`${row.title}`.slice(5)) >= Number(title.slice(5)),
    )
  await until(() => `a query that is ${query.status} (${query.error}) has ${title}`, isShown)
}

const concurrency = true

for (const transport of ["websocket", "sse"] as const) {
  function connect(t: TestContext, options: Partial<ClientOptions>) {
    let firstSyncs = 0
    const WebSocket = reportingPages(() => firstSyncs++)
    const counted = (url: string, init: RequestInit) => {
      firstSyncs += Number(url.includes("offset=-1"))
      return fetch(url, init)
    }
    const client = createClient({ url: setting.url, transport, WebSocket, fetch: counted, ...options })
    t.after(() => client.close())
    return { client, firstSyncs: () => firstSyncs }
  }

  test(`over ${transport}`, { concurrency }, (t) =>
    Promise.all([
      t.test("a token is renewed in place", async (t) => {
        const { client, firstSyncs } = connect(t, { token: async () => token("1", 3) })
        const [boards, end] = [client.query("boards"), Date.now() + 5000]
        await boards.ready
        const syncs = firstSyncs()
        boards.subscribe(({ status }) => assert.notEqual(status, "loading"))
        await until("the first token has expired", () => Date.now() > end)
        await follows(boards)
        assert.equal(firstSyncs(), syncs)
      }),

      t.test("a user whose token is not renewed keeps the rows, is told, and resumes after signing in", async (t) => {
        let current = token("1", 4)
        const store = new MemoryStore()
        const { client, firstSyncs } = connect(t, { token: () => current, store })
        const boards = client.query("boards")
        await boards.ready
        const syncs = firstSyncs()
        await until("it is told", () => boards.error)
        await client.saved()
        assert.match(`${boards.status} ${boards.error}`, /^behind .*401/)
        assert.deepEqual([boards.rows.length, store.saved?.rows.size], [5, 5])
        current = token("1")
        await client.refresh()
        await follows(boards)
        assert.equal(firstSyncs(), syncs)
      }),

      t.test("another user is given none of the former's changes", async (t) => {
        let user = "1"
        const { client } = connect(t, { token: () => token(user) })
        const [boards, seen] = [client.query("boards"), new Set<string>()]
        boards.subscribe(() => seen.add(`${user}: ${owners(boards)}`))
        await follows(boards)
        user = "2"
        await follows(boards)
        assert.deepEqual(
          [...seen].filter((it) => it !== "1: "),
          ["1: 1", "2: ", "2: 2"],
        )
      }),

      t.test("losing a claim ends only the query that needs it", async (t) => {
        let claims = { role: "admin" }
        const { client } = connect(t, { token: async () => token("1", 3600, claims) })
        const [all, own] = [client.query("all_boards"), client.query("boards")]
        await Promise.all([all.ready, own.ready])
        claims = { role: "guest" }
        await client.refresh()
        await until("it fails", () => all.status === "error")
        await assert.rejects(all.ready, { status: 403 })
        assert.deepEqual([all.rows, client.state().rows.size], [[], 5])
        await follows(own)
      }),

      t.test("a proxy's tickets are renewed until it refuses, and its other query goes on", async (t) => {
        let [isRevoked, tickets] = [false, 0]
        const proxy = await startProxy(({ pathname }) => {
          tickets++
          return isRevoked && pathname === "/cards" ? 403 : { table: pathname.slice(1), ticket_for: "7" }
        })
        const { client, firstSyncs } = connect(t, {})
        const [boards, cards] = [client.query({ url: `${proxy}/boards` }), client.query({ url: `${proxy}/cards` })]
        await Promise.all([boards.ready, cards.ready])
        const [syncs, earlier] = [firstSyncs(), tickets]
        await until("the first tickets have expired", () => tickets >= earlier + 4)
        isRevoked = true
        await until("it fails", () => cards.status === "error")
        assert.deepEqual(cards.rows, [])
        await follows(boards)
        assert.equal(firstSyncs(), syncs)
      }),

      t.test("a proxy that is away for longer than a ticket lasts only delays its query", async (t) => {
        let isDown = false
        const proxy = await startProxy(() => (isDown ? 502 : { table: "boards", ticket_for: "8" }))
        const { client, firstSyncs } = connect(t, {})
        const boards = client.query({ url: proxy })
        await follows(boards)
        const syncs = firstSyncs()
        isDown = true
        await until("the ticket has expired", () => boards.status === "behind")
        assert.equal(boards.rows.length, 10)
        isDown = false
        await follows(boards)
        assert.equal(firstSyncs(), syncs)
      }),

      t.test("a proxy that has another user withdraws the former's rows before it shows any", async (t) => {
        let user = "1"
        const proxy = await startProxy(() => ({ table: "boards", where: `owner = ${user}`, ticket_for: user }))
        const { client } = connect(t, { patience: Infinity })
        const [boards, seen] = [client.query({ url: proxy }), new Set<string>()]
        await boards.ready
        boards.subscribe(() => seen.add(`${owners(boards)}`))
        user = "2"
        await client.refresh()
        await until("it has the other's rows", () => seen.has("2"))
        assert.deepEqual([...seen].slice(-2), ["", "2"])
      }),
    ]).then(() => {}),
  )
}

test("a proxied query whose ticket is too long for Node's headers loads, and follows", async (t) => {
  const proxy = await startProxy(() => ({
    table: "boards",
    where: `title <> '${"x".repeat(20_000)}'`,
    ticket_for: "9",
  }))
  const client = createClient({ url: setting.url })
  t.after(() => client.close())
  await follows(client.query({ url: proxy }))
})

test("a query that is refused says why, and the others go on", async (t) => {
  const client = createClient({ url: setting.url, secret: setting.secret, token: token("1") })
  t.after(() => client.close())
  const board = client.query("board", { params: { board: 2 } })
  const noTickets = await startProxy(() => ({ table: "boards" }))
  await assert.rejects(client.query("absent").ready, { status: 404 })
  await assert.rejects(client.query("board").ready, /400.*board/)
  await assert.rejects(client.query({ table: "boards", where: "colour = 1" }).ready, /400.*colour/)
  await assert.rejects(client.query({ url: noTickets }).ready, /ticket_for/)
  await board.ready
  assert.equal(board.rows.length, 10)
  await follows(client.query({ table: "boards", where: "id = ANY($1)", values: [[1, 2]] }))

  const stranger = createClient({ url: setting.url })
  t.after(() => stranger.close())
  await assert.rejects(stranger.query({ table: "boards" }).ready, { status: 401 })
  await assert.rejects(stranger.query("boards").ready, { status: 401 })
})

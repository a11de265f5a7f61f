// Every state that React renders, that TanStack DB joins and that PGlite saves is Postgres's at the client's position,
// through moves, cut connections, a busy database, reopenings, killed nodes and a slow refetch.

import assert from "node:assert/strict"
import { test } from "node:test"
import { setTimeout as sleep } from "node:timers/promises"
import { PGlite } from "@electric-sql/pglite"
import { createElement, useLayoutEffect } from "react"
import type { Client, Row, Store } from "../../src/index.js"
import { pgliteStore } from "../../src/pglite.js"
import { useQuery } from "../../src/react.js"
import { seeded } from "../helpers.js"
import { intercepted } from "../pglite-support.js"
import { Link, mount, type TanStack, tanstacks } from "./adapter-support.js"
import { Oracle, setting, source, until } from "./support.js"

const MINE = "board IN (SELECT id FROM boards WHERE owner = 1)"
const TABLES = `
  CREATE TABLE boards (id int PRIMARY KEY, owner int, title text);
  CREATE TABLE cards (id int PRIMARY KEY, board int REFERENCES boards ON DELETE CASCADE, title text);`
const oracle = new Oracle({
  boards: "SELECT * FROM boards WHERE owner = 1",
  cards: `SELECT * FROM cards WHERE ${MINE}`,
  first_cards: `SELECT * FROM cards WHERE ${MINE} ORDER BY title COLLATE "C" DESC NULLS LAST, board, id LIMIT 7`,
  joined:
    "SELECT cards.id, cards.title, boards.title AS board FROM cards JOIN boards ON boards.id = board WHERE owner = 1",
})
const random = seeded(1)

/** What somebody shows now, by the name of the query. */
type Results = [string, readonly object[]][]

interface Follower {
  name: string
  link: Link
  shown: Results
  close(): Promise<unknown>
}

function show(follower: Follower, position: bigint, results: Results) {
  follower.shown = results
  oracle.note(follower.name, position, results)
}

/** Each query has a component of its own, and whichever of them is drawn looks at all that is on the page. */
function followInReact(): Follower {
  const link = new Link()
  const client = link.connect()
  const follower: Follower = { name: "React", link, shown: [], close: () => client.close() }
  const page = mount(client)
  function List({ name }: { name: string }) {
    const { status, rows } = useQuery(name)
    useLayoutEffect(() => {
      const lists = [...page.element.querySelectorAll("p")]
      const results = lists.map((list): Results[0] => [list.id, JSON.parse(list.textContent)])
      if (lists.length > 0) show(follower, client.position!, results)
    })
    return status === "loading" ? null : createElement("p", { id: name }, JSON.stringify(rows))
  }
  page.render(...["boards", "cards", "first_cards"].map((name) => createElement(List, { name })))
  follower.close = () => {
    page.unmount()
    return client.close()
  }
  return follower
}

/** The join is a left one, so that a card without its board would show. */
function followInTanStack(name: string, db: TanStack): Follower {
  const link = new Link()
  const client = link.connect({ patience: 50 })
  const [boards, cards] = ["boards", "cards"].map((query) =>
    db.createCollection(db.sharedviewCollectionOptions({ client, query, getKey: (row: Row) => row.id as number })),
  )
  const joined = db.createLiveQueryCollection((q) =>
    q
      .from({ card: cards! })
      .leftJoin({ board: boards! }, ({ card, board }) => db.eq(card.board, board.id))
      .select(({ card, board }) => ({ id: card.id, title: card.title, board: board.title })),
  )
  const close = () => joined.cleanup().then(() => client.close())
  const follower: Follower = { name, link, shown: [], close }
  const look = () => {
    if (joined.status === "loading") return
    const rows = joined.toArray.map(({ id, title, board }) => ({ id, title, board }))
    show(follower, client.position!, [["joined", rows]])
  }
  joined.subscribeChanges(look)
  joined.on("status:change", look)
  return follower
}

async function followInPGlite() {
  const [db, link] = [await PGlite.create(), new Link()]
  await db.exec(`${TABLES} CREATE UNIQUE INDEX ON cards (title)`)
  const counts = { reopenings: 0, interrupted: 0, writes: 0, deltas: 0 }
  let client: Client
  let statementsLeft = Infinity
  let names = new Map<string, string>()
  const hasHeld = new Set<string>()
  let busySince: number | undefined

  /** The store says so when it has waited long for the app's transaction, which lasts as long as the cluster makes it. */
  function onError(error: unknown) {
    const waited = Number(/^Error: (?:Error: )?PGlite has not answered for (\d+) s$/.exec(`${error}`)?.[1])
    const isTrue = busySince !== undefined && Math.round((performance.now() - busySince) / 100) >= waited * 10
    if (!isTrue) link.errors.push(error)
  }

  async function look() {
    const saved = await pgliteStore(db).load()
    for (const key of saved?.queries.keys() ?? []) hasHeld.add(names.get(key)!)
    // Once a table has been filled, SQL takes whatever it holds for the result.
    const results: Results = []
    for (const name of hasHeld) results.push([name, (await db.query<object>(`TABLE ${name}`)).rows])
    if (results.length > 0) show(follower, BigInt(saved!.resume.cursor!), results)
  }

  function open() {
    const store = pgliteStore(intercepted(db, () => assert(statementsLeft-- > 0, "the page has closed")))
    const watched: Store = {
      ...store,
      async write(delta) {
        await store.write(delta).catch((error) => {
          counts.interrupted++
          throw error
        })
        counts.writes++
        await look()
      },
      replace: (next) => store.replace!(next).then(look),
    }
    client = link.connect({ store: watched, onError })
    client.onDelta(() => counts.deltas++)
    names = new Map(["boards", "cards"].map((name) => [client.query(name).key, name]))
  }

  const follower = {
    name: "PGlite",
    link,
    shown: [] as Results,
    counts,
    close: () => client.close().finally(() => db.close()),
    /** Returns the function that ends the app's transaction. */
    keepBusy: () =>
      new Promise<() => void>((begun) => {
        busySince = performance.now()
        void db.transaction(() => new Promise<void>(begun)).then(() => (busySince = undefined))
      }),
    /** Nothing is written after so many more statements, as if the page had closed then. */
    async reopen(statements: number, meanwhile: () => unknown) {
      await client.saved()
      statementsLeft = statements
      await meanwhile()
      await client.close().catch(() => {})
      statementsLeft = Infinity
      await look()
      counts.reopenings++
      open()
    },
  }
  open()
  return follower
}

async function write(transactions: number) {
  for (; transactions > 0; transactions--, await sleep(10)) {
    const [board, card] = [random(10), random(130)]
    const statements = [
      `UPDATE boards SET owner = 3 - owner WHERE id = ${1 + random(9)}`,
      `UPDATE boards SET title = md5(random()::text) WHERE id = ${board};
       UPDATE cards SET title = md5(random()::text) WHERE board = ${board}`,
      `INSERT INTO cards VALUES (${card}, ${board}, md5(random()::text)) ON CONFLICT (id) DO UPDATE SET board = ${board}`,
      `UPDATE cards SET title = other.title FROM cards other WHERE (cards.id, other.id) IN ((${card}, 0), (0, ${card}))`,
      `DELETE FROM cards WHERE id = ${1 + random(130)}`,
    ]
    await oracle.commit(statements.filter(() => random(2) === 0).join(";"))
  }
}

test("each adapter shows only what Postgres had", async (t) => {
  await source.query(`${TABLES}
    INSERT INTO boards SELECT n, n % 2 + 1, '' FROM generate_series(0, 9) n;
    INSERT INTO cards SELECT n, n % 10, md5(n::text) FROM generate_series(0, 99) n`)
  await oracle.commit("")
  const pglite = await followInPGlite()
  const inTanStack = Object.entries(tanstacks).map(([name, db]) => followInTanStack(name, db))
  const [react, others] = [followInReact(), [pglite, ...inTanStack]]
  const followers = [react, ...others]
  t.after(() => Promise.all(followers.map((follower) => follower.close())))
  const isCurrent = ({ name, shown }: Follower) =>
    shown.length === ({ React: 3, PGlite: 2 }[name] ?? 1) &&
    shown.every(([query, rows]) => oracle.isLatest(query, rows))
  const catchUp = async (who = followers) => {
    const isJudged = () => oracle.judge() && who.every(isCurrent)
    await until(() => `${who.filter((it) => !isCurrent(it)).map(({ name }) => name)} catch up`, isJudged)
  }
  const cut = () => {
    for (const { link } of followers) link.cut()
  }

  cut()
  await write(40)
  await catchUp()
  const firstSyncs = followers.map(({ link }) => link.firstSyncs)
  for (let round = 0; round < 12; round++) {
    await pglite.reopen(random(40), () => write(8))
    if (round % 3 === 0) cut()
  }
  await catchUp()

  // The client goes on while the database is busy, and all that it has missed goes in one write.
  let release = await pglite.keepBusy()
  const { writes, deltas } = pglite.counts
  await until("ten deltas wait", () => write(1).then(() => pglite.counts.deltas > deltas + 10))
  await catchUp([react])
  release()
  await catchUp()
  assert(pglite.counts.writes - writes < pglite.counts.deltas - deltas - 5, "the deltas did not merge")

  for (const { pid } of [setting.serves[0]!, setting.stores[0]!, setting.serves[1]!]) {
    await Promise.all([write(30), sleep(100).then(() => process.kill(pid, "SIGKILL"))])
    await pglite.reopen(random(40), () => write(3))
    await catchUp()
  }
  assert.deepEqual(
    followers.map(({ link }) => link.firstSyncs),
    firstSyncs,
    "somebody has refetched",
  )

  // A refetch comes while changes wait for the database. It outlasts the usual patience, and the page closes during it.
  const refill =
    "CREATE TEMP TABLE kept ON COMMIT DROP AS TABLE cards; TRUNCATE cards; INSERT INTO cards SELECT * FROM kept"
  for (const closes of [false, true]) {
    const [gates, before] = [followers.map(({ link }) => link.hold()), followers.map(({ link }) => link.firstSyncs)]
    release = await pglite.keepBusy()
    await write(5)
    await oracle.commit(`${refill} WHERE id % 7 <> ${closes ? 1 : 2}`)
    await until("all refetch", () => followers.every(({ link }, index) => link.firstSyncs > before[index]!))
    await write(5)
    await until("React's cards are loading", () => react.shown.length === 1)
    await sleep(200)
    release()
    if (closes) await pglite.reopen(Infinity, () => {})
    cut()
    for (const open of gates) open()
    await write(10)
    await catchUp()
  }

  const counts = oracle.judge()
  console.log(counts, pglite.counts)
  for (const { name } of followers) assert(counts.get(name)! > 20, `${name} showed too few states`)
  assert(pglite.counts.interrupted > 3, "too few writes were interrupted")
  const unexpected = followers.flatMap(({ link }) => link.errors).filter((error) => !/page has closed/.test(`${error}`))
  assert.deepEqual(unexpected, [])
})

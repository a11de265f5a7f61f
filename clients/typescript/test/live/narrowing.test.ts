// Queries that narrow a named shape, by themselves and behind TanStack DB's on-demand collections.

import assert from "node:assert/strict"
import { before, test } from "node:test"
import { deviceStore } from "../../src/device.js"
import type { Narrowing, Query } from "../../src/index.js"
import { MemoryRecords } from "../model/records.js"
import { tanstacks } from "./adapter-support.js"
import { connect } from "./counting.js"
import { Oracle, setting, source, until } from "./support.js"

const MINE = "SELECT * FROM cards WHERE board IN (SELECT id FROM boards WHERE owner = '1')"

before(() =>
  source.query(`
    CREATE TABLE boards (id int PRIMARY KEY, owner text); CREATE INDEX ON boards (owner);
    CREATE TABLE cards (id int PRIMARY KEY, board int, title text, rank int, at timestamptz, links int[] DEFAULT '{1005,NULL}');
    CREATE INDEX ON cards (board);
    INSERT INTO boards SELECT n, n % 2 FROM generate_series(0, 9) n;
    INSERT INTO cards SELECT n, n % 10, md5(n::text), n * 7919 % 2003, to_timestamp(n * 7919 % 2003 / 4.0)
      FROM generate_series(0, 1999) n; ANALYZE`),
)

const ids = (rows: readonly object[]) => rows.map((row) => (row as { id: unknown }).id).join()
const idsOf = async (sql: string) => ids((await source.query(`${MINE} ${sql}`)).rows)

test("a small query opens on the channel, and a window grows by its new rows alone", async (t) => {
  const { client, seen } = connect(t, false)
  await client.query("boards").ready
  Object.assign(seen, { requests: 0, rows: 0 })
  // They must fit in one page, which has 2,000 bytes here.
  const list = client.query("cards", { where: "rank > $1", values: [100], orderBy: "rank DESC", limit: 10 })
  await list.ready
  assert.deepEqual([seen.requests, seen.rows], [0, 10])
  const [lengths, first] = [[] as number[], list.rows[0]]
  list.subscribe(({ rows }) => lengths.push(rows.length))
  await list.grow(80)
  await list.grow(600)
  assert.deepEqual([seen.rows, lengths, list.rows[0] === first], [600, [80, 600], true])
  await assert.rejects(list.grow(1_000_000), /max-window-rows/)
  await assert.rejects(list.grow(10), /new limit/)
  assert.equal(ids(list.rows), await idsOf("AND rank > 100 ORDER BY rank DESC LIMIT 600"))
  assert.equal(client.state().queries.size, 2)

  const all = client.query("cards")
  await all.ready
  assert.equal(all.rows.length, 1000)
  await assert.rejects(client.query("titles", { where: "rank = 1" }).ready, /does not exist/)
})

test("a window of several pages is sent each row once, as it opens and as it grows", async (t) => {
  const { client, seen } = connect(t, false)
  await client.query("boards").ready
  seen.rows = 0
  const list = client.query("cards", { where: "rank > $1", values: [100], orderBy: "rank DESC", limit: 50 })
  await list.ready
  assert.equal(seen.rows, 50)
  await list.grow(80)
  assert.equal(seen.rows, 80)
  assert.equal(ids(list.rows), await idsOf("AND rank > 100 ORDER BY rank DESC LIMIT 80"))
})

for (const [version, db] of Object.entries(tanstacks)) {
  test(`an on-demand collection has the rows that its live queries ask for, in ${version}`, async (t) => {
    const { client, seen } = connect(t, false)
    type Card = { id: number; board: number; title: string; rank: number; at: string }
    const getKey = (card: Card) => card.id
    const cards = db.createCollection(
      db.sharedviewCollectionOptions<Card, number>({ client, query: "cards", syncMode: "on-demand", getKey }),
    )
    const found = db.createLiveQueryCollection((q) =>
      q
        .from({ card: cards })
        .where(({ card }) => db.and(db.inArray(card.board, [2, 3]), db.like(card.title, "a%"), db.gt(card.title, "a4")))
        .orderBy(({ card }) => card.id),
    )
    const newest = db.createLiveQueryCollection((q) =>
      q
        .from({ card: cards })
        .orderBy(({ card }) => card.at, "desc")
        .limit(10),
    )
    await Promise.all([found.preload(), newest.preload()])
    assert.equal(ids(found.toArray), await idsOf(`AND board = 3 AND title ~ '^a[4-9a-f]' ORDER BY id`))
    assert.equal(ids(newest.toArray), await idsOf("ORDER BY at DESC LIMIT 10"))
    await newest.utils.setWindow({ offset: 0, limit: 20 })
    assert.equal(ids(newest.toArray), await idsOf("ORDER BY at DESC LIMIT 20"))
    assert(seen.rows <= found.size + 25, `${seen.rows} rows were sent`)

    await source.query(`DELETE FROM cards WHERE id = ${newest.toArray[3]!.id}`)
    await until("the next row has come", async () => ids(newest.toArray) === (await idsOf("ORDER BY at DESC LIMIT 20")))
    await newest.utils.setWindow({ offset: 0, limit: 30 })
    assert.equal(ids(newest.toArray), await idsOf("ORDER BY at DESC LIMIT 30"))
    // The oldest version answers a deletion from a list by asking for all its rows.
    if (version === "@tanstack/db") assert(seen.rows <= found.size + 45, `${seen.rows} rows were sent`)
    await Promise.all([found.cleanup(), newest.cleanup()])
    await until("the rows have been let go", () => cards.size === 0)
    await cards.cleanup()
  })

  test(`an on-demand collection treats NULL as an eager one does, in ${version}`, async (t) => {
    await source.query("UPDATE cards SET rank = NULL WHERE id IN (1001, 1003)")
    type Card = { id: number; rank: number; links: number[] }
    const found: string[][] = []
    for (const syncMode of ["eager", "on-demand"] as const) {
      const [{ client }, getKey] = [connect(t, false), (card: Card) => card.id]
      const cards = db.createCollection(
        db.sharedviewCollectionOptions<Card, number>({ client, query: "cards", syncMode, getKey }),
      )
      const late = new db.Query().from({ card: cards }).where(({ card }) => db.gt(card.id, 1000))
      const lists = [
        late.where(({ card }) => db.lt(db.add(card.rank, 5), 30)),
        late.where(({ card }) => db.eq(db.multiply(card.rank, card.id), 0)),
        late.where(({ card }) => db.not(db.inArray(card.rank, [7, null]))),
        late.where(({ card }) => db.not(db.inArray(card.rank, []))),
        late.where(({ card }) => db.not(db.inArray(card.id, card.links))),
      ].map((query) => db.createLiveQueryCollection(() => query.orderBy(({ card }) => card.id).limit(3)))
      found.push([])
      // Each is alone, so that it cannot use the rows that another has loaded.
      for (const list of lists) {
        await list.preload()
        found.at(-1)!.push(ids(list.toArray))
        await list.cleanup()
      }
      await cards.cleanup()
    }
    assert.deepEqual(found[1], found[0])
  })
}

test("a window that was grown and saved resumes, and grows from its saved position", async (t) => {
  const store = deviceStore(new MemoryRecords())
  const narrowing = { where: "rank > $1", values: [100], orderBy: "rank DESC", limit: 10 }
  const first = connect(t, false, { store }).client
  const list = first.query("cards", narrowing)
  await list.ready
  await list.grow(20)
  const saved = list.rows
  await first.close()
  await source.query(`DELETE FROM cards WHERE id = ${saved[2]!.id}`)

  const { client, seen } = connect(t, false, { store })
  const again = client.query("cards", narrowing)
  await again.ready
  await again.grow(20)
  assert.deepEqual([again.status, again.rows], ["behind", saved])
  await again.grow(30)
  const expected = await idsOf("AND rank > 100 ORDER BY rank DESC LIMIT 30")
  await until("it is current", () => ids(again.rows) === expected)
  assert(seen.rows <= 16, `${seen.rows} rows were sent`)
})

test("every state is Postgres's while queries open and grow, rows move, links break and a node dies", async (t) => {
  const narrowings: Record<string, Narrowing> = {
    one: { where: "id IN (3, 4, 5)" },
    board: { where: "board = 3 AND id < 200" },
    nulls: { where: "rank IS NULL OR rank < 20" },
  }
  const limits = [3, 6, 9, 12]
  const oracle = new Oracle({
    ...Object.fromEntries(Object.entries(narrowings).map(([name, { where }]) => [name, `${MINE} AND (${where})`])),
    ...Object.fromEntries(limits.map((limit) => [limit, `${MINE} AND id < 60 ORDER BY rank, id LIMIT ${limit}`])),
  })
  await oracle.commit("UPDATE cards SET rank = 1 WHERE id = 1")
  const users = [0, 1, 2].map((who) => {
    const user = { ...connect(t, true), queries: new Map<string, Query>() }
    user.client.onCheckpoint(({ position }) => {
      const shown = [...user.queries].filter(([, { status }]) => status !== "loading")
      const results = shown.map(([name, { key, rows }]) => [/limit=(\d+)/.exec(key)?.[1] ?? name, rows] as const)
      oracle.note(`${who}`, position, results)
    })
    return user
  })
  const growths: Promise<void>[] = []
  for (let step = 0; step < 80; step++) {
    for (const [who, { client, queries, seen }] of users.entries()) {
      const open = (name: string, narrowing: Narrowing) => {
        // Closing a query that is being refetched publishes the checkpoint that it has held back.
        const former = queries.get(name)
        queries.delete(name)
        former?.close()
        queries.set(name, client.query("cards", narrowing))
      }
      const limit = limits[step % 4]!
      open(...Object.entries(narrowings)[(step + who) % 3]!)
      if (step % 4 === 0) open("list", { where: "id < 60", orderBy: "rank", limit })
      else growths.push(queries.get("list")!.grow(limit))
      if (step % 13 === 5 + who) seen.sockets.at(-1)?.terminate()
    }
    if (step === 30) await oracle.commit("ALTER TABLE cards ADD note text DEFAULT 'new'")
    if (step === 50) process.kill(setting.serves[0]!.pid, "SIGKILL")
    await oracle.commit(
      `UPDATE cards SET rank = nullif((id * ${step} * 31) % 97, 0) WHERE id % 7 = ${step % 7} AND id < 60`,
    )
    await oracle.commit(`UPDATE boards SET owner = 1 - owner::int WHERE id = ${2 + (step % 4)}`)
    if (step % 2 === 1) await Promise.all(growths.splice(0))
  }
  const isLatest = ([name, { rows }]: [string, Query]) => oracle.isLatest(name === "list" ? "12" : name, rows)
  await until("all are current", () => users.every(({ queries }) => [...queries].every(isLatest)))
  const counts = [...oracle.judge().values()]
  assert(counts.length === 3 && counts.every((count) => count >= 20), `${counts} states were judged`)
})

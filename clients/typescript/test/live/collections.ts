// A live query of TanStack DB that is ready has the present user's rows, as Postgres had them after one commit.

import assert from "node:assert/strict"
import { before, describe, type TestContext, test } from "node:test"
import { setImmediate } from "node:timers/promises"
import type { ClientOptions } from "../../src/index.js"
import { createWrites } from "../../src/writes.js"
import { seeded } from "../helpers.js"
import { Link, tanstacks } from "./adapter-support.js"
import { WRITERS } from "./api.js"
import { testForms } from "./collection-forms.js"
import { source, token, until } from "./support.js"

// Users 1 and 2 have a few cards each, user 3 has many, and the boards of user 4 come and go.
before(() =>
  source.query(`${WRITERS}; CREATE EXTENSION IF NOT EXISTS citext;
    CREATE TABLE boards (id int PRIMARY KEY, owner int, title text, code text DEFAULT ''); CREATE INDEX ON boards (owner);
    CREATE TABLE cards (
      id int PRIMARY KEY, board int, title text COLLATE "C", code text, at timestamptz, big int8, price numeric(8, 2),
      due date, name citext, rank int, hours real, cost float8, meta jsonb, pad char(4), grid int[]);
    CREATE INDEX ON cards (board);
    INSERT INTO boards VALUES (1, 1, 'one'), (2, 2, 'two');
    INSERT INTO cards VALUES (1, 1, 'a', '', '2027-01-05 10:00+00', 9, 1), (2, 1, 'Élan', '', '2027-01-06 10:00+00', 10, 10.5),
      (3, 1, 'ΟΔΟΣ straße', '', '2027-01-08 10:00+00', 11, 3), (4, 2, 'd', '', NULL, NULL, NULL);
    UPDATE cards SET due = at, name = title;
    INSERT INTO boards SELECT n, 3, '', md5(n::text) || md5('x' || n) FROM generate_series(1001, 2200) n;
    INSERT INTO cards SELECT id, id, '', code FROM boards WHERE owner = 3; ANALYZE`),
)

type Item = {
  id: number
  board?: number
  title?: string
  code?: string
  at?: unknown
  big?: unknown
  price?: unknown
  due?: unknown
  name?: string
}
type Live = { status: string; toArray: readonly object[] }

const shown = ({ status, toArray }: Live) =>
  `${status} ${(toArray as Partial<Item>[]).map(({ id, board }) => id ?? `board ${board}`).sort()}`
const shows = (live: Live, text: string) =>
  until(
    () => `"${shown(live)}" is "${text}"`,
    () => shown(live) === text,
  )

function fail(message: string): never {
  throw new Error(message)
}

export const REFILL =
  "CREATE TEMP TABLE kept ON COMMIT DROP AS TABLE cards; TRUNCATE cards; INSERT INTO cards TABLE kept"

/** Collects the ready states that a listener finds, and that React would render in a microtask after each event. */
function rendered(
  live: Live & {
    subscribeChanges(listener: () => void, options: { includeInitialState: true }): unknown
    on(event: "status:change", listener: () => void): unknown
  },
): Set<string> {
  const states = new Set<string>()
  const note = () => live.status === "ready" && states.add(shown(live))
  const look = () => {
    note()
    queueMicrotask(note)
  }
  live.subscribeChanges(look, { includeInitialState: true })
  live.on("status:change", look)
  return states
}

/** Each version has a file of tests, and so a cluster, to itself. */
export function testCollections(version: string): void {
  const db = tanstacks[version]!
  type Config = Parameters<typeof db.sharedviewCollectionOptions<Item, number>>[0]
  const INDEXED = { autoIndex: "eager", defaultIndexType: db.BTreeIndex } as const

  function app(
    t: TestContext,
    first: string | undefined,
    config: Partial<Config> = INDEXED,
    options?: Partial<ClientOptions>,
  ) {
    let user = first
    const link = new Link()
    const client = link.connect({ token: () => user && token(user), patience: Number.POSITIVE_INFINITY, ...options })
    t.after(() => client.close())
    const collection = (query: string) =>
      db.createCollection(
        db.sharedviewCollectionOptions<Item, number>({
          client,
          query,
          syncMode: "on-demand",
          getKey: ({ id }) => id,
          ...config,
        }),
      )
    const [boards, cards] = [collection("boards"), collection("cards")]
    const follow = <Made extends { subscribeChanges(listener: () => void): unknown }>(live: Made) => {
      live.subscribeChanges(() => {})
      return live
    }
    const all = new db.Query().from({ card: cards })
    return {
      client,
      link,
      boards,
      cards,
      all,
      collection,
      list: (limit: number) =>
        follow(db.createLiveQueryCollection(() => all.orderBy(({ card }) => card.id).limit(limit))),
      found: (filter: Parameters<typeof all.where>[0]) => follow(db.createLiveQueryCollection(() => all.where(filter))),
      join: (byCode = false) =>
        follow(
          db.createLiveQueryCollection((q) =>
            q
              .from({ board: boards })
              .leftJoin({ card: cards }, ({ board, card }) =>
                byCode ? db.eq(board.code, card.code) : db.eq(board.id, card.board),
              )
              .select(({ board, card }) => ({ id: card.id, board: board.id })),
          ),
        ),
      signIn(next: string | undefined) {
        user = next
        return client.refresh()
      },
    }
  }

  const addBoard = (id: number, owner = 4) =>
    source.query(`INSERT INTO boards VALUES (${id}, ${owner}); INSERT INTO cards VALUES (${id}, ${id})`)
  const removeBoards = () => source.query("DELETE FROM boards WHERE id >= 5000; DELETE FROM cards WHERE id >= 5000")

  /** A node that is behind may still have the card 5000 of an earlier test. */
  async function catchUp(cards: { get(id: number): Item | undefined }) {
    const title = crypto.randomUUID()
    await source.query("UPDATE cards SET title = $1 WHERE id = 5000", [title])
    await until("it has caught up", () => cards.get(5000)?.title === title)
  }

  testForms(version)

  describe(version, () => {
    for (const [kind, config] of Object.entries({ "with an index": INDEXED, "with no index": {} })) {
      test(`lists and joins follow the user, ${kind}`, async (t) => {
        const { client, signIn, list, join } = app(t, undefined, config)
        const [top, joined] = [list(2), join()]
        const are = (...texts: string[]) => Promise.all([shows(top, texts[0]!), shows(joined, texts.at(-1)!)])
        await are("error ")
        for (const between of [undefined, "1"]) {
          await signIn("1")
          await are("ready 1,2", "ready 1,2,3")
          await signIn(between)
          if (!between) await are("error ")
          await signIn("2")
          await setImmediate()
          for (const live of [top, joined])
            assert.match(shown(live), RegExp(`^(${between ? "loading" : "error"} (board 2|4)?|ready 4)$`))
          await are("ready 4")
        }
        await client.close()
        await are("error ")
      })

      test(`nothing is ready and empty, or lacks its partners, between two users, ${kind}`, async (t) => {
        const { signIn, list, join } = app(t, "1", config)
        const [top, joined] = [list(2), join()]
        await Promise.all([top.preload(), joined.preload()])
        const states = [rendered(top), rendered(joined)]
        await signIn("2")
        await Promise.all([shows(top, "ready 4"), shows(joined, "ready 4")])
        assert.deepEqual(states, [new Set(["ready 1,2", "ready 4"]), new Set(["ready 1,2,3", "ready 4"])])
      })

      test(`a list goes on beyond the largest window, ${kind}`, async (t) => {
        const top = app(t, "3", config).list(990)
        await top.preload()
        await top.utils.setWindow({ offset: 0, limit: 1020 })
        assert.equal(top.size, 1020)
        await source.query("UPDATE cards SET title = $1 WHERE id = 1001", [version + kind])
        await until("it has changed", () => top.toArray[0]!.title === version + kind)
      })
    }

    test("a list that waits for a further page loses its rows with its user", async (t) => {
      const { link, signIn, list } = app(t, "1", INDEXED, { transport: "sse" })
      const top = list(1)
      await top.preload()
      const release = link.hold()
      const grown = Promise.resolve(top.utils.setWindow({ offset: 0, limit: 2 }))
      await signIn("2")
      await shows(top, "loading ")
      release()
      await Promise.all([grown, shows(top, "ready 4")])
    })

    test("a join shows whole transactions, and keeps few queries, however its keys arrive", async (t) => {
      t.after(removeBoards)
      const { client, cards, join } = app(t, "4")
      const [joined, torn] = [join(), [] as object[]]
      await joined.preload()
      joined.subscribeChanges(() => torn.push(...joined.toArray.filter(({ id }) => id === undefined)))
      let count = 0
      while (count < 32) {
        await addBoard(5000 + count++)
        await until("it has come", () => cards.size === count && joined.size === count)
      }
      assert.deepEqual(torn, [])
      await until("the keys share a query", () => client.state().queries.size === 4)
      while (count < 200) await addBoard(5000 + count++)
      await until("all have come", () => joined.size === count)
      await source.query(
        "DELETE FROM boards WHERE id = 5000; INSERT INTO boards VALUES (6000, 4); INSERT INTO cards VALUES (6000, 6000)",
      )
      await until("it has come", () => joined.toArray.some(({ id }) => id === 6000))
      assert.deepEqual([torn, joined.size], [[], count])
    })

    test("joins of lists, joins of joins and subqueries are whole through random commits and cut connections", async (t) => {
      t.after(removeBoards)
      const { link, boards, cards, collection, signIn } = app(t, "4")
      const [random, owners, from] = [
        seeded(Number(process.env.SEED ?? 1)),
        collection("boards"),
        new db.Query().from({ board: boards }),
      ]
      const joined = from.leftJoin({ card: cards }, ({ board, card }) => db.eq(board.id, card.board))
      const lives: (Live & {
        preload(): Promise<void>
        subscribeChanges(listener: () => void): { unsubscribe(): void }
      })[] = [
        db.createLiveQueryCollection(() =>
          joined
            .orderBy(({ board }) => board.id)
            .limit(3)
            .select(({ board, card }) => ({ board: board.id, id: card.id })),
        ),
        db.createLiveQueryCollection(() =>
          joined
            .leftJoin({ owner: owners }, ({ card, owner }) => db.eq(card.id, owner.id))
            .select(({ board, owner }) => ({ board: board.id, id: owner.id })),
        ),
        db.createLiveQueryCollection((q) =>
          from.select(({ board }) => ({
            board: board.id,
            id: db.toArray(
              q
                .from({ card: cards })
                .where(({ card }) => db.eq(card.board, board.id))
                .select(({ card }) => card.id),
            ),
          })),
        ),
      ]
      await Promise.all(lives.map((live) => live.preload()))
      const present = new Set<number>()
      const expected = (at: number) => `ready ${[...present].sort().slice(0, at === 0 ? 3 : undefined)}`
      const [real, unreal] = [lives.map((_, at) => new Set([expected(at)])), [] as string[]]
      const subscriptions = lives.map((live, at) =>
        live.subscribeChanges(() => real[at]!.has(shown(live)) || unreal.push(`${at}: ${shown(live)}`)),
      )
      for (let step = 1; step <= 60; step++) {
        const id = 5000 + random(12)
        const isNew = !present.delete(id) && present.add(id)
        for (const [at, states] of real.entries()) states.add(expected(at))
        await (isNew
          ? addBoard(id)
          : source.query(`DELETE FROM boards WHERE id = ${id}; DELETE FROM cards WHERE id = ${id}`))
        if (step % 25 === 0) link.cut()
        if (step === 60 || random(2) === 0) await Promise.all(lives.map((live, at) => shows(live, expected(at))))
      }
      assert.deepEqual(unreal, [])
      await signIn(undefined)
      await Promise.all(lives.map((live) => shows(live, "error ")))
      for (const subscription of subscriptions) subscription.unsubscribe()
    })

    test("a join publishes although each answer brings another key", async (t) => {
      let [count, hasEnded] = [0, false]
      const additions: Promise<unknown>[] = []
      // A request that outlasts the test must leave no board behind, and must not go on waiting.
      t.after(() => {
        hasEnded = true
        return Promise.all(additions).then(removeBoards)
      })
      const { boards, join } = app(t, "4", INDEXED, {
        transport: "sse",
        async fetch(url, init) {
          if (!hasEnded && url.includes("ANY") && url.includes("offset=-1")) {
            const id = 5000 + ++count
            additions.push(addBoard(id))
            await additions.at(-1)
            await until("the next key is known", () => hasEnded || joined.size > 0 || boards.has(id))
          }
          return fetch(url, init)
        },
      })
      const joined = join()
      await joined.preload()
      await addBoard(5000)
      await until("it has published", () => joined.size > 0)
      assert(joined.toArray.every(({ id, board }) => id === board))
    })

    test("a join that cannot load its rows within the patience is loading, until it has them", async (t) => {
      t.after(removeBoards)
      await addBoard(5000)
      const { link, join } = app(t, "4", { ...INDEXED, patience: 50 }, { transport: "sse" })
      const joined = join()
      await shows(joined, "ready 5000")
      const release = link.hold()
      await addBoard(5001)
      await until("it is loading", () => joined.status === "loading")
      release()
      await shows(joined, "ready 5000,5001")
    })

    // A list that must wait has a user of its own, since one that loses an earlier test's row may load every row.
    test("a list whose next page outlasts the patience hides no revocation", async (t) => {
      t.after(removeBoards)
      await Promise.all([addBoard(5000, 6), addBoard(5001, 6)])
      const { link, cards, list } = app(t, "6", { ...INDEXED, patience: 50 }, { transport: "sse" })
      const top = list(1)
      await top.preload()
      await catchUp(cards)
      await shows(top, "ready 5000")
      const release = link.hold()
      const grown = top.utils.setWindow({ offset: 0, limit: 4 })
      await source.query("DELETE FROM boards WHERE id = 5000")
      await until("it has gone", () => !top.has(5000))
      assert.equal(top.status, "loading")
      release()
      await Promise.all([grown, shows(top, "ready 5001")])
    })

    test("a list that keeps changes back leaves no timer when its client closes", async (t) => {
      t.after(removeBoards)
      await Promise.all([addBoard(5000, 7), addBoard(5001, 7)])
      const patience = 1_234_567
      const { client, link, cards, list } = app(t, "7", { ...INDEXED, patience }, { transport: "sse" })
      const top = list(1)
      await top.preload()
      await catchUp(cards)
      await shows(top, "ready 5000")
      const [set, clear] = [t.mock.method(globalThis, "setTimeout"), t.mock.method(globalThis, "clearTimeout")]
      t.after(link.hold())
      Promise.resolve(top.utils.setWindow({ offset: 0, limit: 4 })).catch(() => {})
      await source.query("DELETE FROM boards WHERE id = 5000")
      await until("it has come", () => !cards.has(5000))
      await client.close()
      await shows(top, "error ")
      const timers = set.mock.calls.filter((call) => call.arguments[1] === patience).map(({ result }) => result)
      const left = timers.filter((timer) => !clear.mock.calls.some((call) => call.arguments[0] === timer))
      for (const timer of left) clearTimeout(timer)
      assert(timers.length > 0, "it kept nothing back")
      assert.equal(left.length, 0, "a timer keeps the process alive")
    })

    async function joinOfList(t: TestContext, user: string, options?: Partial<ClientOptions>) {
      const { link, boards, cards, signIn } = app(t, user, INDEXED, { transport: "sse", ...options })
      const top = db.createLiveQueryCollection((q) =>
        q
          .from({ board: boards })
          .orderBy(({ board }) => board.id)
          .limit(1),
      )
      const joined = db.createLiveQueryCollection((q) =>
        q
          .from({ board: top })
          .leftJoin({ card: cards }, ({ board, card }) => db.eq(board.id, card.board))
          .select(({ board, card }) => ({ id: card.id, board: board.id })),
      )
      await joined.preload()
      return { link, boards, cards, signIn, top, joined }
    }

    /** Another board takes the only place in the list, which then waits for any that tie with it. */
    async function replaceFirst(t: TestContext) {
      t.after(removeBoards)
      await Promise.all([addBoard(5000), addBoard(5001)])
      const made = await joinOfList(t, "4")
      await catchUp(made.cards)
      await shows(made.joined, "ready 5000")
      const states = rendered(made.joined)
      const release = made.link.hold()
      t.after(release)
      await source.query("DELETE FROM boards WHERE id = 5000; DELETE FROM cards WHERE id = 5000")
      await until("it has come", () => made.boards.has(5001))
      return { ...made, states, release }
    }

    test("a list that waits after a commit loses its rows with its user", async (t) => {
      const { signIn, top, joined } = await replaceFirst(t)
      await signIn("2")
      await setImmediate()
      assert.deepEqual([shown(top), shown(joined)], ["loading ", "loading "])
    })

    test("a join of a separate list is whole while that waits", async (t) => {
      const { joined, states, release } = await replaceFirst(t)
      assert.deepEqual([...states], ["ready 5000"])
      release()
      await shows(joined, "ready 5001")
      assert.deepEqual([...states], ["ready 5000", "ready 5001"])
    })

    test("joins of a separate list take no commit while that waits for its next page", async (t) => {
      t.after(removeBoards)
      await Promise.all([addBoard(5000), addBoard(5001)])
      const { link, boards, cards, top, joined } = await joinOfList(t, "4")
      const again = db.createLiveQueryCollection((q) =>
        q
          .from({ row: joined })
          .leftJoin({ board: boards }, ({ row, board }) => db.eq(row.board, board.id))
          .select(({ row, board }) => ({ id: board.id, board: row.board })),
      )
      await Promise.all([catchUp(cards), again.preload()])
      await shows(again, "ready 5000")
      const [states, release] = [[joined, again].map(rendered), link.hold()]
      const grown = top.utils.setWindow({ offset: 0, limit: 4 })
      await source.query("DELETE FROM boards WHERE id = 5000; DELETE FROM cards WHERE id = 5000")
      await until("it has come", () => !cards.has(5000))
      release()
      await Promise.all([grown, shows(again, "ready 5001")])
      for (const seen of states) assert.deepEqual([...seen], ["ready 5000", "ready 5001"])
    })

    test("a join of a separate list goes on when that has waited and found nothing new", async (t) => {
      t.after(removeBoards)
      // With no card, the answer to the join changes no collection, so the list does not run while it waits.
      await source.query("INSERT INTO boards VALUES (5001, 8)").then(() => addBoard(5000, 8))
      let waiting: (() => void)[] | undefined
      const { boards, cards, joined } = await joinOfList(t, "8", {
        async fetch(url, init) {
          if (waiting && /boards.*offset=-1/.test(url)) await new Promise<void>((go) => waiting!.push(go))
          return fetch(url, init)
        },
      })
      await catchUp(cards)
      await shows(joined, "ready 5000")
      waiting = []
      await source.query("DELETE FROM boards WHERE id = 5000")
      await until("only the list waits", () => waiting!.length > 0 && boards.has(5001) && !cards.isLoadingSubset)
      for (const go of waiting) go()
      waiting = undefined
      await shows(joined, "ready board 5001")
    })

    test("the next page of a list is joined only once its partners have loaded", async (t) => {
      const { top, joined } = await joinOfList(t, "3")
      const states = rendered(joined)
      await top.utils.setWindow({ offset: 0, limit: 3 })
      await shows(joined, "ready 1001,1002,1003")
      assert.deepEqual([...states], ["ready 1001", "ready 1001,1002,1003"])
    })

    /** What an effect hears, and what listeners find ready, through a refetch that outlasts a patience of 0. */
    async function throughRefetch(t: TestContext, config: Partial<Config>) {
      t.after(removeBoards)
      await addBoard(5000)
      const { link, boards, cards, all, found, list, join } = app(
        t,
        "4",
        { syncMode: "eager", ...config },
        { transport: "sse", patience: 0 },
      )
      const lives = [found(({ card }) => db.gt(card.id, 0)), list(5), join()]
      const second = db.createLiveQueryCollection((q) => q.from({ card: lives[0]! }))
      const parents = db.createLiveQueryCollection((q) =>
        q.from({ board: boards }).select(({ board }) => ({
          id: board.id,
          cards: q.from({ card: cards }).where(({ card }) => db.eq(card.board, board.id)),
        })),
      )
      await Promise.all([catchUp(cards), second.preload(), parents.preload()])
      const everybody = [cards, second, ...lives]
      await Promise.all(everybody.map((live) => shows(live, "ready 5000")))
      const child = parents.toArray[0]!.cards as unknown as typeof cards
      const [seen, seenByChild, heard] = [everybody.map(rendered), rendered(child), [] as string[]]
      const effect = db.createEffect({
        query: () => all,
        onEnter: ({ key }) => void heard.push(`+${key}`),
        onExit: ({ key }) => void heard.push(`-${key}`),
      })
      const [release, { firstSyncs }] = [link.hold(), link]
      await source.query(REFILL)
      await until("it waits", () => (config.patience === 0 ? !cards.isReady() : link.firstSyncs > firstSyncs))
      const awaited = [cards, second].map((live) => live.toArrayWhenReady())
      release()
      for (const rows of await Promise.all(awaited)) assert.equal(rows.length, 1, "it did not wait for its rows")
      await Promise.all(everybody.map((live) => shows(live, "ready 5000")))
      await addBoard(5001)
      await Promise.all(everybody.map((live) => shows(live, "ready 5000,5001")))
      await effect.dispose()
      for (const states of seen) assert.deepEqual([...states], ["ready 5000", "ready 5000,5001"])
      assert.deepEqual([shown(child), ...seenByChild], ["ready 5000", "ready 5000"])
      return heard
    }

    test("a refetch that outlasts only the client's patience disturbs no effect and no listener", async (t) => {
      assert.deepEqual(await throughRefetch(t, {}), ["+5000", "+5001"])
    })

    for (const syncMode of ["eager", "on-demand"] as const) {
      test(`a longer refetch ends no effect, and nothing is ready and empty, when ${syncMode}`, async (t) => {
        const heard = await throughRefetch(t, { ...INDEXED, syncMode, patience: 0 })
        // With no patience, a join's wait for the new board's cards may withdraw them once more.
        assert.deepEqual([...heard.slice(0, 3), heard.at(-1)], ["+5000", "-5000", "+5000", "+5001"])
      })
    }

    test("a collection that loses its rows during TanStack DB's own write is not ready", async (t) => {
      const { link, cards, found, signIn } = app(
        t,
        "1",
        { syncMode: "eager", onDelete: () => new Promise(() => {}) },
        { transport: "sse" },
      )
      const live = found(({ card }) => db.gt(card.id, 0))
      await live.preload()
      cards.delete(3)
      const [states, release] = [[cards, live].map(rendered), link.hold()]
      await signIn("2")
      await Promise.all([shows(cards, "loading "), shows(live, "loading ")])
      release()
      await shows(live, "ready 4")
      for (const seen of states) assert.deepEqual([...seen], ["ready 1,2", "ready 4"])
    })

    /** The rows that an effect has after these users, each of whom has been served or refused. */
    async function effectThrough(t: TestContext, users: (string | undefined)[]) {
      const { all, found, signIn } = app(t, "1")
      const [live, rows] = [found(({ card }) => db.gt(card.id, 0)), new Set<unknown>()]
      const effect = db.createEffect({
        query: () => all,
        onEnter: ({ key }) => void rows.add(key),
        onExit: ({ key }) => void rows.delete(key),
      })
      await until("it has its rows", () => rows.size === 3)
      for (const user of users) {
        await signIn(user)
        await shows(live, user ? "ready 4" : "error ")
      }
      await effect.dispose()
      return [...rows]
    }

    test("an effect follows the user", async (t) => {
      assert.deepEqual(await effectThrough(t, ["2"]), [4])
    })

    test("an effect loses its rows at a sign-out", async (t) => {
      assert.deepEqual(await effectThrough(t, [undefined]), [])
    })

    test("an effect goes on after a sign-out", async (t) => {
      assert.deepEqual(await effectThrough(t, [undefined, "2"]), [4], "the effect has ended")
    })

    test("an effect is told if its collection has never been served", async (t) => {
      const [missing, errors] = [app(t, "1").collection("missing"), [] as unknown[]]
      const effect = db.createEffect({
        query: (q) => q.from({ missing }),
        onSourceError: (error) => errors.push(error),
      })
      await until("it has ended", () => effect.disposed)
      assert.equal(errors.length, 1)
    })

    test("an effect is told if the engine refuses the filter of its join", async (t) => {
      const [{ boards, all }, errors] = [app(t, "1"), [] as unknown[]]
      const card = all.where(({ card }) => db.eq(card.id, 2 ** 40))
      const effect = db.createEffect({
        query: (q) => q.from({ board: boards }).leftJoin({ card }, ({ board, card }) => db.eq(board.id, card.board)),
        onSourceError: (error) => errors.push(error),
      })
      await until("it has ended", () => effect.disposed)
      assert.equal(errors.length, 1)
    })

    /** What an effect on a join hears, when one commit adds a board with its card and the next deletes both. */
    async function effectOnJoin(t: TestContext, syncMode: Config["syncMode"], isDirect: boolean) {
      t.after(removeBoards)
      await addBoard(5000)
      const { boards, cards } = app(t, "4", { ...INDEXED, syncMode })
      const query = new db.Query()
        .from({ board: boards })
        .leftJoin({ card: cards }, ({ board, card }) => db.eq(board.id, card.board))
        .select(({ board, card }) => ({ id: card.id, board: board.id }))
      const [joined, heard] = [db.createLiveQueryCollection(() => query), [] as string[]]
      await Promise.all([joined.preload(), catchUp(cards)])
      await shows(joined, "ready 5000")
      const effect = db.createEffect<Partial<Item>>({
        query: (q) => (isDirect ? query : q.from({ joined })),
        onBatch: (events) => void heard.push(...events.map(({ type, value }) => `${type} ${value.id}`)),
      })
      await addBoard(5001)
      await shows(joined, "ready 5000,5001")
      await source.query("DELETE FROM boards WHERE id = 5001; DELETE FROM cards WHERE id = 5001")
      await shows(joined, "ready 5000")
      await effect.dispose()
      assert.deepEqual(heard, ["enter 5000", "enter 5001", "exit 5001"], `it has heard ${heard}`)
    }

    for (const syncMode of ["eager", "on-demand"] as const) {
      test(`an effect on the live query of a join hears whole commits, when ${syncMode}`, (t) =>
        effectOnJoin(t, syncMode, false))
      test(`an effect that joins hears whole commits, when ${syncMode}`, (t) => effectOnJoin(t, syncMode, true))

      for (const kind of ["left join", "full join", "window", "live query"] as const) {
        test(`an effect with a ${kind} follows commits, refetches and users, when ${syncMode}`, async (t) => {
          t.after(removeBoards)
          await addBoard(5000)
          const { client, boards, cards, found, signIn } = app(t, "4", { ...INDEXED, syncMode })
          const card = kind === "live query" ? (found((it) => db.gt(it.card.id, 0)) as unknown as typeof cards) : cards
          const [rows, states] = [new Map<unknown, Item>(), new Set<string>()]
          const state = () =>
            `${Array.from(rows.values(), ({ id, board, title }) => `${board}/${id}${title ?? ""}`).sort()}`
          const joined = new db.Query()
            .from({ board: boards })
            .join({ card }, ({ board, card }) => db.eq(board.id, card.board), kind === "full join" ? "full" : "left")
            .select(({ board, card }) => ({ id: card.id, board: board.id, title: card.title }))
          const effect = db.createEffect<Item>({
            query: () => (kind === "window" ? joined.orderBy(({ board }) => board.id).limit(2) : joined),
            onBatch(events) {
              for (const { type, key, value } of events) {
                if (rows.has(key) === (type === "enter")) states.add(`a needless ${type}`)
                if (type === "exit") rows.delete(key)
                else rows.set(key, value)
              }
              states.add(state())
            },
          })
          const expected = new Set([""])
          async function hears(text: string, change?: Promise<unknown>) {
            await change
            await until(
              () => `"${state()}" is "${text}"`,
              () => state() === text,
            )
            expected.add(text)
          }
          await hears("5000/5000")
          await hears("5000/5000,5001/5001", addBoard(5001))
          const edit = "UPDATE boards SET title = 'x' WHERE id = 5001; UPDATE cards SET title = 'y' WHERE id = 5001"
          await hears("5000/5000,5001/5001y", source.query(edit))
          await hears(
            "5001/5001y",
            source.query(`${REFILL}; DELETE FROM boards WHERE id = 5000; DELETE FROM cards WHERE id = 5000`),
          )
          await hears("", signIn(undefined))
          await until("it is refused", () => [boards, cards].every(({ status }) => status === "error"))
          await hears("2/4d", signIn("2"))
          assert.deepEqual(
            [...states].filter((it) => !expected.has(it)),
            [],
          )
          await client.close()
          await until("it has ended", () => effect.disposed)
        })
      }

      test(`an effect that joins can skip its first rows, when ${syncMode}`, async (t) => {
        t.after(removeBoards)
        await addBoard(5000)
        const [{ boards, cards, join }, heard] = [app(t, "4", { ...INDEXED, syncMode }), [] as unknown[]]
        // The oldest version skips nothing that is loaded on demand.
        const isLoaded = syncMode === "on-demand" && version !== "@tanstack/db"
        if (isLoaded) await shows(join(), "ready 5000")
        const effect = db.createEffect<Item>({
          query: (q) =>
            q
              .from({ board: boards })
              .leftJoin({ card: cards }, ({ board, card }) => db.eq(board.id, card.board))
              .select(({ card }) => ({ id: card.id })),
          skipInitial: true,
          onBatch: (events) => void heard.push(...events.map(({ value }) => value.id)),
        })
        await shows(join(), "ready 5000")
        await addBoard(5001)
        await until("it has heard of a row", () => heard.length > 0)
        await effect.dispose()
        assert.deepEqual(heard, [5001])
      })
    }

    test("a join has more keys than a URL can", async (t) => {
      const joined = app(t, "3").join(true)
      await joined.preload()
      assert.equal(joined.toArray.filter(({ id, board }) => id === board).length, 1200)
    })

    test("a slow refetch hides no revocation, and a join that waits for it still loses its rows", async (t) => {
      t.after(removeBoards)
      await Promise.all([addBoard(5000), addBoard(5001)])
      const { link, boards, cards, join, signIn } = app(
        t,
        "4",
        { syncMode: "eager", patience: 50 },
        { transport: "sse" },
      )
      const joined = join()
      await shows(joined, "ready 5000,5001")
      const release = link.hold()
      await source.query(`${REFILL}; DELETE FROM boards WHERE id = 5001`)
      await Promise.all([shows(boards, "ready 5000"), shows(cards, "loading ")])
      await signIn("2")
      await shows(joined, "loading ")
      assert.equal(joined.size, 0)
      release()
      await shows(joined, "ready 4")
    })

    test("a guess is shown at once, in a row that two queries hold and in a join", async (t) => {
      const { client, link, list, found, join } = app(t, "1", INDEXED, { transport: "sse" })
      const writes = createWrites(client, {
        organizationClaims: [],
        send: () => new Promise<never>(() => {}),
        guesses: {
          edit(tables) {
            tables.update("cards", { id: 2, title: "guess" })
            tables.insert("boards", { id: 7 })
          },
        },
      })
      const [top, one, joined] = [list(2), found(({ card }) => db.eq(card.id, 2)), join()]
      await Promise.all([top.preload(), one.preload(), joined.preload()])
      await setImmediate()
      link.hold()
      writes.run("edit")
      await until("it is shown", () => joined.size === 4)
      assert.deepEqual([shown(top), top.get(2)?.title, one.get(2)?.title], ["ready 1,2", "guess", "guess"])
    })

    test("a list shows guesses after one has removed its last row, while nothing can be loaded", async (t) => {
      const { client, link, all } = app(t, "1", INDEXED, { transport: "sse" })
      const writes = createWrites(client, {
        organizationClaims: [],
        send: () => new Promise<never>(() => {}),
        guesses: {
          remove: (tables) => tables.delete("cards", { id: 3 }),
          rename: (tables) => tables.update("cards", { id: 2, title: "b" }),
        },
      })
      const top = db.createLiveQueryCollection(() => all.orderBy(({ card }) => card.title).limit(3))
      top.subscribeChanges(() => {})
      await shows(top, "ready 1,2,3")
      const [release, held] = [link.hold(), new Set(client.state().queries.keys())]
      for (const name of ["remove", "rename"] as const) {
        writes.run(name)
        await setImmediate()
        assert.equal(shown(top), "ready 1,2")
      }
      assert.equal(top.get(2)?.title, "b")
      release()
      await until("more has loaded", () => [...client.state().queries.keys()].some((key) => !held.has(key)))
      assert.equal(shown(top), "ready 1,2")
    })

    /** An app whose writes never end. */
    function writingApp(t: TestContext, user: string) {
      const made = app(t, user)
      const writes = createWrites(made.client, {
        organizationClaims: [],
        send: () => new Promise<never>(() => {}),
        guesses: { rename: (tables, id: number) => tables.update("cards", { id, title: "guess" }) },
      })
      return { ...made, rename: (id: number) => void writes.run("rename", id) }
    }

    test("a list that is waiting for its next page shows guesses", async (t) => {
      const { link, list, rename } = writingApp(t, "3")
      const top = list(2)
      await top.preload()
      const [states, goOnline] = [rendered(top), link.goOffline()]
      const grown = top.utils.setWindow({ offset: 0, limit: 5 })
      await setImmediate()
      rename(1001)
      await until("it is shown", () => top.get(1001)?.title === "guess")
      goOnline()
      await Promise.all([grown, shows(top, "ready 1001,1002,1003,1004,1005")])
      assert.deepEqual([...states], ["ready 1001,1002", "ready 1001,1002,1003,1004,1005"])
    })

    test("offline, a list shows guesses on a page that has not loaded, and is not ready", async (t) => {
      const { link, list, found, rename } = writingApp(t, "3")
      const top = list(2)
      await Promise.all([top.preload(), found(({ card }) => db.eq(card.id, 2000)).preload()])
      const [states, goOnline] = [rendered(top), link.goOffline()]
      const turned = top.utils.setWindow({ offset: 1, limit: 4 })
      await setImmediate()
      rename(1002)
      await until("it is shown", () => top.get(1002)?.title === "guess")
      assert.equal(top.status, "loading")
      goOnline()
      await Promise.all([turned, shows(top, "ready 1002,1003,1004,1005")])
      assert.deepEqual([...states], ["ready 1001,1002", "ready 1002,1003,1004,1005"])
    })

    test("offline, a join that was waiting for partners shows guesses, and is not ready", async (t) => {
      t.after(removeBoards)
      await addBoard(5000)
      const { link, boards, cards, rename } = writingApp(t, "4")
      const joined = db.createLiveQueryCollection((q) =>
        q
          .from({ board: boards })
          .leftJoin({ card: cards }, ({ board, card }) => db.eq(board.id, card.board))
          .select(({ board, card }) => ({ id: card.id, board: board.id, title: card.title })),
      )
      await joined.preload()
      await catchUp(cards)
      await shows(joined, "ready 5000")
      let goOnline: (() => void) | undefined
      boards.subscribeChanges(() => {
        goOnline ??= link.goOffline()
      })
      const states = rendered(joined)
      await addBoard(5001)
      await until("it is offline", () => goOnline)
      rename(5000)
      await until("it is shown", () => joined.toArray.some(({ title }) => title === "guess"))
      assert.equal(shown(joined), "loading 5000,board 5001")
      goOnline!()
      await shows(joined, "ready 5000,5001")
      assert.deepEqual([...states], ["ready 5000", "ready 5000,5001"])
    })

    for (const syncMode of ["eager", "on-demand"] as const) {
      test(`the guess of TanStack DB's own write gives way to the real row, when ${syncMode}`, async (t) => {
        t.after(removeBoards)
        await addBoard(5000)
        const { client, cards, list } = app(t, "4", {
          syncMode,
          async onUpdate() {
            await source.query("UPDATE cards SET title = 'real' WHERE id = 5000")
            await until("it has come", () => real.rows[0]?.title === "real")
          },
        })
        const [real, top] = [client.query("cards"), list(2)]
        await top.preload()
        // The second write changes nothing in Postgres.
        for (const title of ["guess", "another"]) {
          await cards.update(5000, (card) => Object.assign(card, { title })).isPersisted.promise
          await until("the guess has gone", () => top.status === "ready" && top.get(5000)?.title === "real")
        }
      })
    }

    test("a finished insert gives way to the real row while an action is under way", async (t) => {
      t.after(removeBoards)
      await addBoard(5000)
      const { cards, list } = app(t, "4", {
        syncMode: "eager",
        async onInsert() {
          await source.query("INSERT INTO cards VALUES (5001, 5000)")
          await until("it has come", () => cards.has(5001))
        },
      })
      const top = list(5)
      await Promise.all([top.preload(), catchUp(cards)])
      const insert = cards.insert({ id: -1 })
      const action = db.createOptimisticAction({
        onMutate: () => void cards.update(5000, (card) => Object.assign(card, { title: "guess" })),
        async mutationFn() {
          await insert.isPersisted.promise
          await source.query("UPDATE cards SET title = 'real' WHERE id = 5001")
          await until("it has come", () => cards.get(5001)?.title === "real")
        },
      })
      await action(undefined).isPersisted.promise
      await setImmediate()
      assert.equal(shown(top), "ready 5000,5001")
    })

    test("a collection of another copy of TanStack DB is refused", async (t) => {
      const other = Object.values(tanstacks).find((it) => it !== db)!
      const { client } = app(t, "1")
      const options = db.sharedviewCollectionOptions<Item, number>({ client, query: "cards", getKey: ({ id }) => id })
      await assert.rejects(async () => other.createCollection(options).preload(), /two copies of @tanstack\/db/)
    })

    for (const syncMode of ["eager", "on-demand"] as const) {
      test(`a live query or an effect that throws ends alone, and keeps no rows, when ${syncMode}`, async (t) => {
        t.mock.method(console, "error", () => {})
        t.after(removeBoards)
        await Promise.all([addBoard(5000), addBoard(5001)])
        const { all, boards, cards, found, join, signIn } = app(t, "4", { ...INDEXED, syncMode })
        const check = ({ id, code }: Item) => (code === "bad" ? fail("the app's own mistake") : id)
        const selecting = db.createLiveQueryCollection(() => all.fn.select(({ card }) => ({ id: check(card) })))
        const keyed = db.createLiveQueryCollection({ query: () => all, getKey: check })
        const parents = db.createLiveQueryCollection((q) =>
          all.fn
            .where(({ card }) => check(card) > 0)
            .select(({ card }) => ({
              id: card.id,
              boards: q.from({ board: boards }).where(({ board }) => db.eq(board.id, card.board)),
            })),
        )
        const second = db.createLiveQueryCollection((q) => q.from({ selecting }))
        await Promise.all([selecting.preload(), keyed.preload(), parents.preload(), second.preload(), catchUp(cards)])
        await shows(parents, "ready 5000,5001")
        const child = parents.toArray[0]!.boards as unknown as typeof boards
        const ofChild = db.createLiveQueryCollection((q) => q.from({ child }))
        const errors: Error[] = []
        const effect = db.createEffect({
          query: () => all.fn.select(({ card }) => ({ id: check(card) })),
          onSourceError: (error) => errors.push(error),
        })
        const some = found(({ card }) => db.gt(card.id, 0))
        const others = [some, join()]
        await Promise.all([ofChild.preload(), ...others.map((live) => shows(live, "ready 5000,5001"))])
        some.subscribeChanges(() => fail("a listener's mistake"))

        await source.query("UPDATE cards SET code = 'bad' WHERE id = 5000; DELETE FROM boards WHERE id = 5001")
        await until("it has come", () => !boards.has(5001))
        await setImmediate()
        const failed = [selecting, keyed, parents, second, ofChild]
        assert.deepEqual(others.map(shown), ["ready 5000", "ready 5000"])
        assert.deepEqual([...failed.map(shown), child.size], [...failed.map(() => "error "), 0])
        assert.deepEqual([effect.disposed, `${errors.map(({ message }) => message)}`], [true, "the app's own mistake"])

        await signIn(undefined)
        await Promise.all(others.map((live) => shows(live, "error ")))
        await signIn("2")
        await Promise.all(others.map((live) => shows(live, "ready 4")))
        assert.deepEqual(new Set(failed.map(shown)), new Set(["error "]))
      })

      test(`a value that cannot be parsed fails only its collection, until it has gone, when ${syncMode}`, async (t) => {
        t.mock.method(console, "error", () => {})
        t.after(removeBoards)
        await Promise.all([addBoard(5000), addBoard(5001)])
        const parsers = { timestamptz: (text: string) => new Date(text).toISOString() }
        const { boards, cards, found } = app(t, "4", { ...INDEXED, syncMode }, { parsers })
        const [mine, others] = [
          found(({ card }) => db.gt(card.id, 0)),
          db.createLiveQueryCollection((q) => q.from({ boards })),
        ]
        await Promise.all([others.preload(), catchUp(cards), shows(mine, "ready 5000,5001")])
        await source.query("UPDATE cards SET at = 'infinity' WHERE id = 5000")
        await Promise.all([shows(cards, "error "), shows(mine, "error ")])
        await source.query("DELETE FROM boards WHERE id = 5001")
        await shows(others, "ready 5000")
        await source.query("UPDATE cards SET at = NULL WHERE id = 5000")
        await shows(mine, "ready 5000")
      })
    }

    test("a filter gives Postgres's rows, or is refused", async (t) => {
      const { found } = app(t, "1")
      const filters: [Parameters<typeof found>[0], string | RegExp][] = [
        [({ card }) => db.gte(card.at, "2027-01-06T00:00:00.000Z"), /such as "2000-01-02 09:00:00.5\+00"/],
        [({ card }) => db.gte(card.at, new Date(0)), /write it as the rows do/],
        [({ card }) => db.lte(card.at, "2027-01-06"), /write it as the rows do/],
        [({ card }) => db.and(db.gte(card.at, "2027-01-06"), db.lt(card.at, "2027-01-07 00:00:00+00")), "2"],
        [({ card }) => db.gte(card.at, "2027-01-06 10:00"), "2,3"],
        [({ card }) => db.gt("2027-01-06 10:00:00", card.at), "1"],
        [({ card }) => db.gt(card.at, "2027-01-06 10:00:00"), /write it as the rows do/],
        [({ card }) => db.gt(card.at, "2027-01-06 10:00:00.000+00"), "3"],
        [({ card }) => db.gte(card.at, "2027-01-06 10:00:00.000+00"), /write it as the rows do/],
        [({ card }) => db.ilike(card.name, "éL%"), "2"],
        [({ card }) => db.eq(db.upper(card.name), "A"), "1"],
        [({ card }) => db.eq(card.big, 10), /such as 10n/],
        [({ card }) => db.inArray(card.big, [10]), /such as 10n/],
        [({ card }) => db.eq(card.big, 10n), "2"],
        [({ card }) => db.gt(card.big, 9), "2,3"],
        [({ card }) => db.lte(card.big, 10), "1,2"],
        [({ card }) => db.eq(card.price, 10.5), /such as "2.00"/],
        [({ card }) => db.eq(card.price, "10.5"), /such as "2.00"/],
        [({ card }) => db.eq(card.price, "10.50"), "2"],
        [({ card }) => db.ilike(card.title, "éL%"), "2"],
        [({ card }) => db.not(db.eq(db.lower(card.title), "élan")), "1,3"],
        [({ card }) => db.like(db.upper(card.title), "%STRASSE"), "3"],
        [({ card }) => db.ilike(card.title, "οδος%"), "3"],
      ]
      // At first each is alone, and then the collection has every row already.
      for (const isAlone of [true, false]) {
        if (!isAlone) await found(({ card }) => db.gt(card.id, 0)).preload()
        for (const [filter, expected] of filters) {
          const live = found(filter)
          const outcome = await live.preload().then(() => shown(live), String)
          assert.match(
            outcome,
            typeof expected === "string" ? RegExp(`^ready ${expected}$`) : expected,
            `${filter}: ${outcome}`,
          )
          await live.cleanup()
          await setImmediate()
        }
      }
    })

    test("a join of a number with a bigint is refused, and the collection goes on once it has ended", async (t) => {
      const { boards, cards, list } = app(t, "1")
      const top = list(2)
      await top.preload()
      const joined = db.createLiveQueryCollection((q) =>
        q.from({ board: boards }).leftJoin({ card: cards }, ({ board, card }) => db.eq(board.id, card.big)),
      )
      await assert.rejects(joined.preload())
      await assert.rejects(cards.preload(), /such as 10n/)
      await joined.cleanup()
      await shows(top, "ready 1,2")
    })

    test("days that are parsed as Dates can be ordered, and compared with any instant", async (t) => {
      const { all, found } = app(t, "1", INDEXED, { parsers: { date: (text) => new Date(text) } })
      const noon = new Date("2027-01-06T12:00Z")
      for (const [compare, ids] of [
        [db.lt, "1,2"],
        [db.gte, "3"],
      ] as const) {
        const live = found(({ card }) => compare(card.due, noon))
        await live.preload()
        assert.equal(shown(live), `ready ${ids}`)
      }
      const top = db.createLiveQueryCollection(() => all.orderBy(({ card }) => card.due).limit(2))
      await top.preload()
      await setImmediate()
      assert.equal(shown(top), "ready 1,2")
    })

    test("a time whose microseconds the parser drops is found by its millisecond", async (t) => {
      await source.query("UPDATE cards SET at = at + '0.0004 s' WHERE id = 2")
      t.after(() => source.query("UPDATE cards SET at = date_trunc('second', at) WHERE id = 2"))
      const times = Array.from({ length: 30 }, (_, n) => new Date(Date.UTC(2027, 0, 6, 10, n)))
      const time = times[0]!
      const filters: [(at: never) => never, string][] = [
        [(at) => db.lte(at, time) as never, "1,2"],
        [(at) => db.not(db.gt(at, time)) as never, "1,2"],
        [(at) => db.eq(at, time) as never, "2"],
        [(at) => db.not(db.eq(at, time)) as never, "1,3"],
        [(at) => db.inArray(at, times.slice(0, 2)) as never, "2"],
        [(at) => db.inArray(at, times) as never, "2"],
      ]
      for (const [filter, ids] of filters) {
        const { found } = app(t, "1", INDEXED, { parsers: { timestamptz: (text) => new Date(text) } })
        const live = found(({ card }) => filter(card.at as never))
        await live.preload()
        assert.equal(shown(live), `ready ${ids}`, `${filter}: ${shown(live)}`)
      }
    })

    // In the oldest version such a join ends in an error.
    if (version === "@tanstack/db")
      test("a join by a Date has its partners", async (t) => {
        await source.query("UPDATE cards SET at = at + '0.0004 s' WHERE id = 2")
        t.after(() => source.query("UPDATE cards SET at = date_trunc('second', at) WHERE id = 2"))
        const { all, collection } = app(t, "1", INDEXED, { parsers: { timestamptz: (text) => new Date(text) } })
        const twins = collection("cards")
        const joined = db.createLiveQueryCollection(() =>
          all
            .leftJoin({ twin: twins }, ({ card, twin }) => db.eq(card.at, twin.at))
            .select(({ card, twin }) => ({ id: twin.id, board: card.board })),
        )
        await joined.preload()
        assert.equal(shown(joined), "ready 1,2,3", `it shows '${shown(joined)}'`)
      })

    test("times that are parsed as ISO's text are compared in that spelling", async (t) => {
      const { found } = app(t, "1", INDEXED, { parsers: { timestamptz: (text) => new Date(text).toISOString() } })
      const live = found(({ card }) => db.gte(card.at, "2027-01-06T10:00:00.000Z"))
      await live.preload()
      assert.equal(shown(live), "ready 2,3")
      await assert.rejects(found(({ card }) => db.gte(card.at, "2027-01-06T10:00:00Z")).preload(), /as the rows do/)
    })

    test("parsers decide what can be ordered and compared", async (t) => {
      const { all, found } = app(t, "1", INDEXED, { parsers: { int8: String, timestamptz: (text) => new Date(text) } })
      const top = (name: "big" | "at") =>
        db.createLiveQueryCollection(() => all.orderBy(({ card }) => card[name]).limit(2))
      await assert.rejects(top("big").preload(), /order "big" differently/)
      assert.deepEqual(
        (await top("at").toArrayWhenReady()).map(({ id }) => id),
        [1, 2],
      )
      await shows(
        found(({ card }) => db.and(db.eq(card.big, "10"), db.gt(card.at, new Date(0)))),
        "ready 2",
      )
    })
  })
}

// An on-demand live query has the rows that TanStack DB finds when it has them all, whatever else has been loaded.

import assert from "node:assert/strict"
import { describe, type TestContext, test } from "node:test"
import { setImmediate } from "node:timers/promises"
import { deviceStore } from "../../src/device.js"
import type { ClientOptions } from "../../src/index.js"
import { knownIssue, seeded } from "../helpers.js"
import { MemoryRecords } from "../model/records.js"
import { Link, tanstacks } from "./adapter-support.js"
import { source, token, until } from "./support.js"

type Item = { id: number; board: number; title: string; rank: number; cost: number; hours: number } & Record<
  "big" | "price" | "due" | "at" | "meta" | "pad" | "grid",
  never
>
interface Live {
  status: string
  toArray: readonly object[]
  preload(): Promise<void>
  cleanup(): Promise<void>
  subscribeChanges(listener: () => void): unknown
}

const nth = (values: string) => `(ARRAY[${values}])[1 + n % cardinality(ARRAY[${values}])]`

/** User 9 has these. One board in five is rare, and JavaScript and Postgres order the titles differently. */
const FILL = `DELETE FROM boards WHERE owner = 9; DELETE FROM cards WHERE id BETWEEN 3000 AND 3999;
  INSERT INTO boards SELECT n, 9, ${nth("'rare', 'a', 'b', 'c', 'd'")} FROM generate_series(3000, 3019) n;
  INSERT INTO cards (id, board, title, rank, hours, cost, big, price, due, at, meta, pad, grid)
  SELECT n, 3000 + n * 7 % 20, ${nth("'a', 'ab', '🐛', '🚀 b', '（c', '！', 'ab  '")}, nullif(n * 5 % 9, 0),
    ${nth("0.1, 0.2, 0.3")}, ${nth("0.1, 0.3")}, n % 4, ${nth("0.1, 0.2, 0.7")}, '2027-01-06', '2027-01-06 00:00+00',
    ${nth("NULL, 'null', '{}'")}::jsonb, 'ab', ${nth("'{1,2}', '{{1,2}}', '{3}'")}::int[]
  FROM generate_series(3000, 3059) n`

const shown = ({ status, toArray }: Live) =>
  `${status} ${JSON.stringify(toArray, (name, value) => (name.startsWith("$") ? undefined : value))}`

export function testForms(version: string): void {
  const db = tanstacks[version]!
  const INDEXED = { autoIndex: "eager", defaultIndexType: db.BTreeIndex }

  function app(t: TestContext, config: object, options?: Partial<ClientOptions>, link = new Link()) {
    const client = link.connect({ token: () => token("9"), parsers: { numeric: Number }, ...options })
    t.after(() => client.close())
    const [boards, cards] = ["boards", "cards"].map((query) =>
      db.createCollection(
        db.sharedviewCollectionOptions<Item, number>({
          client,
          query,
          syncMode: "on-demand",
          getKey: ({ id }) => id,
          defaultStringCollation: { stringSort: "lexical" },
          ...config,
        }),
      ),
    )
    const all = new db.Query().from({ card: cards! })
    const joined = all.leftJoin({ board: boards! }, ({ card, board }) => db.eq(card.board, board.id))
    return { client, boards: boards!, cards: cards!, all, joined }
  }
  type App = ReturnType<typeof app>
  type Form = (app: App) => unknown

  /** It starts before it has a subscriber, as in React. */
  function open(form: Form, on: App): Live {
    const live: Live = db.createLiveQueryCollection({ query: () => form(on) as App["all"], startSync: true })
    live.subscribeChanges(() => {})
    return live
  }

  /** Returns a function that waits until a live query has what its form finds in eager collections that have no index. */
  async function judge(t: TestContext) {
    await source.query(FILL)
    t.mock.method(console, "warn", () => {})
    t.mock.method(console, "error", () => {})
    const eager = app(t, { syncMode: "eager" })
    await Promise.all([eager.boards, eager.cards].map((it) => open(() => new db.Query().from({ it }), eager).preload()))
    async function commit(sql: string) {
      const code = crypto.randomUUID()
      await source.query(`${sql}; UPDATE boards SET code = '${code}' WHERE id = 3000`)
      await until("it has come", () => (eager.boards.get(3000) as { code?: string })?.code === code)
    }
    async function agrees(live: Live, form: Form, name: string) {
      const whole = open(form, eager)
      await whole.preload()
      const wanted = shown(whole)
      await whole.cleanup()
      await until(
        () => `${name} is ${wanted}, and not ${shown(live)}`,
        () => shown(live) === wanted,
      )
    }
    await commit("")
    return { commit, agrees }
  }

  const titlesOf = (boards: App["boards"], id: unknown) =>
    db.toArray(
      new db.Query()
        .from({ board: boards })
        .where(({ board }) => db.eq(board.id, id))
        .select(({ board }) => board.title),
    )

  function randomList(random: (count: number) => number): { form: Form; name: string } {
    const column = (["id", "rank", "title", "board"] as const)[random(4)]!
    const order = { direction: random(2) ? "asc" : "desc", nulls: random(2) ? "first" : "last" } as const
    const [kind, limit, offset] = [random(4), 1 + random(5), random(3) === 0 ? random(5) : 0]
    const form: Form = ({ all, joined, boards }) => {
      const from = (kind > 1 ? joined.where(({ board }) => db.eq(board.title, "rare")) : all) as App["all"]
      const sorted = from.orderBy(({ card }) => card[column], order)
      const list = (column === "id" ? sorted : sorted.orderBy(({ card }) => card.id)).limit(limit).offset(offset)
      if (kind !== 1) return list.select(({ card }) => ({ id: card.id }))
      return list.select(({ card }) => ({
        id: card.id,
        boards: titlesOf(boards, card.board),
      }))
    }
    return { form, name: JSON.stringify({ kind, column, ...order, limit, offset }) }
  }

  describe(`forms of query in ${version}`, () => {
    for (const isHeld of [false, true]) {
      test(`random lists are right through commits, ${isHeld ? "beside a screen with all cards" : "alone"}`, async (t) => {
        const [{ commit, agrees }, random] = [await judge(t), seeded(Number(process.env.SEED ?? 1))]
        for (let round = 0; round < 25; round++) {
          const on = app(t, random(4) ? INDEXED : {})
          if (isHeld) await open(({ all }) => all, on).preload()
          const { form, name } = randomList(random)
          const live = open(form, on)
          await agrees(live, form, name)
          const { id } = (live.toArray[random(live.toArray.length)] ?? { id: 3000 }) as Item
          const change = ["title = '！' || title", "title = '🐛'", "rank = 9 - rank", `board = ${3000 + random(20)}`]
          await commit(`UPDATE cards SET ${change[random(4)]} WHERE id = ${id}`)
          await agrees(live, form, `after a commit, ${name}`)
          await on.client.close()
        }
      })
    }

    const firstRare: Form = ({ joined }) =>
      joined
        .where(({ board }) => db.eq(board.title, "rare"))
        .orderBy(({ card }) => card.id)
        .limit(3)
        .select(({ card }) => ({ id: card.id }))

    /** Another screen has later cards. `heard` has the ids that the effect of `listen` has been told of. */
    async function beside(t: TestContext) {
      let user: string | undefined = "9"
      const [on, heard] = [app(t, INDEXED, { token: () => user && token(user) }), new Set<number>()]
      await open(({ all }) => all.where(({ card }) => db.gte(card.id, 3020)), on).preload()
      async function signInAgain(isEmpty: () => boolean) {
        user = undefined
        await on.client.refresh()
        await until("the rows have gone", isEmpty)
        user = "9"
        await on.client.refresh()
      }
      async function listen(form: Form) {
        const effect = db.createEffect<Item>({
          query: () => form(on) as App["all"],
          onEnter: ({ value }) => void heard.add(value.id),
          onExit: ({ value }) => void heard.delete(value.id),
        })
        t.after(() => effect.dispose())
        await until("the effect has all its rows", () => heard.size === 3 && !on.cards.isLoadingSubset)
      }
      return { on, heard, listen, signInAgain }
    }

    test("a list that is filtered by a join takes no other screen's rows for its own after a sign-in", async (t) => {
      const [{ agrees }, { on, signInAgain }] = [await judge(t), await beside(t)]
      const live = open(firstRare, on)
      await agrees(live, firstRare, "the list")
      await signInAgain(() => live.toArray.length === 0)
      await agrees(live, firstRare, "after the sign-in, the list")
    })

    test("an effect with a limit loses its rows at a sign-out, and has them after a sign-in", async (t) => {
      await judge(t)
      const { heard, listen, signInAgain } = await beside(t)
      await listen(({ all }) =>
        all
          .orderBy(({ card }) => card.id)
          .orderBy(({ card }) => card.rank)
          .limit(3),
      )
      await signInAgain(() => heard.size === 0)
      await until("it has them again", () => [...heard].sort().join() === "3000,3001,3002")
    })

    if (version === "@tanstack/db") {
      knownIssue(
        "an effect that is filtered by a join has its own rows after a sign-in",
        /another screen's rows/,
        async (t) => {
          await judge(t)
          const { heard, listen, signInAgain } = await beside(t)
          await listen(firstRare)
          await signInAgain(() => heard.size === 0)
          await until("the effect has rows again", () => heard.size === 3)
          assert.deepEqual([...heard].sort(), [3000, 3005, 3010], "it has another screen's rows")
        },
      )
    }

    // The fault depends on an order inside TanStack DB that differs from run to run.
    test("a list with a subquery opens although its keys change at once, as they do if its rows are held", async (t) => {
      const { commit, agrees } = await judge(t)
      await commit("UPDATE cards SET rank = (4000 - id) / 5 WHERE id BETWEEN 3000 AND 3999")
      const form: Form = ({ all, boards }) =>
        all
          .orderBy(({ card }) => card.rank)
          .orderBy(({ card }) => card.id, "desc")
          .limit(3)
          .offset(3)
          .select(({ card }) => ({ id: card.id, boards: titlesOf(boards, card.board) }))
      for (let round = 0; round < 15; round++) {
        const on = app(t, INDEXED)
        await open(({ all }) => all, on).preload()
        await agrees(open(form, on), form, "the list")
        await on.client.close()
      }
    })

    test("a condition or an order that Postgres would take otherwise is left to TanStack DB", async (t) => {
      const { agrees } = await judge(t)
      const conditions: Parameters<App["all"]["where"]>[0][] = [
        ({ card }) => db.isNull(card.meta),
        ({ card }) => db.gt(card.title, "🐛"),
        ({ card }) => db.lt(card.title, "（"),
        ({ card }) => db.like(card.title, "__"),
        ({ card }) => db.lte(db.multiply(card.hours, 3), 0.9),
        ({ card }) => db.lt(card.hours, 0.100000001),
        ({ card }) => db.eq(card.hours, 0.100000001),
        ({ card }) => db.eq(card.hours, card.cost),
        ({ card }) => db.eq(db.coalesce(card.hours, card.cost), 0.1),
        ({ card }) => db.eq(card.big, card.rank),
        ({ card }) => db.lte(db.add(card.price, 0.2), 0.3),
        ({ card }) => db.eq(db.upper(card.pad), "AB  "),
        ({ card }) => db.eq(card.pad, card.title),
        ({ card }) => db.lt(card.due, card.at),
        ({ card }) => db.inArray(card.rank, card.grid),
      ]
      const forms: [string, Form][] = conditions.flatMap((condition): [string, Form][] => [
        [`${condition}`, ({ all }) => all.where(condition)],
        [`not ${condition}`, ({ all }) => all.where((row) => db.not(condition(row)))],
      ])
      forms.push(
        ["a sum of prices", ({ all }) => all.orderBy(({ card }) => db.add(card.price, card.hours))],
        ["a constant", ({ all }) => all.where(conditions[0]!).orderBy(({ card }) => db.coalesce(card.rank, 5))],
      )
      for (const [name, filtered] of forms) {
        const form: Form = (on) =>
          (filtered(on) as App["all"])
            .orderBy(({ card }) => card.id)
            .limit(5)
            .select(({ card }) => ({ id: card.id }))
        const on = app(t, {})
        await agrees(open(form, on), form, name)
        await on.client.close()
      }
    })

    test("a list by text is a window, although rows have emoji", async (t) => {
      const { commit, agrees } = await judge(t)
      await commit("UPDATE cards SET title = id || repeat('🐛', (id < 3004)::int) WHERE id BETWEEN 3000 AND 3999")
      const form: Form = ({ all }) =>
        all
          .orderBy(({ card }) => card.title)
          .limit(3)
          .select(({ card }) => ({ title: card.title }))
      const on = app(t, {})
      const marker = on.client.query("cards", { where: "id = 3000" })
      await until("its node has the new titles", () => marker.rows[0]?.title === "3000🐛")
      await agrees(open(form, on), form, "the list")
      assert.equal(on.cards.size, 6)
    })

    test("a join whose keys have changed loads from the store with no network", async (t) => {
      const [{ commit, agrees }, records] = [await judge(t), new MemoryRecords()]
      const form: Form = ({ joined }) =>
        joined
          .where(({ card }) => db.lt(card.id, 3005))
          .orderBy(({ card }) => card.id)
          .select(({ card, board }) => ({ id: card.id, title: board.title }))
      const first = app(t, {}, { store: deviceStore(records) })
      const live = open(form, first)
      await agrees(live, form, "the join")
      for (const sql of ["UPDATE cards SET board = 3019 WHERE id = 3001", "DELETE FROM cards WHERE id = 3002"]) {
        await commit(sql)
        await agrees(live, form, sql)
      }
      await setImmediate()
      await first.client.saved()
      await first.client.close()
      const link = new Link()
      link.goOffline()
      await agrees(open(form, app(t, {}, { store: deviceStore(records) }, link)), form, "the saved join")
    })
  })
}

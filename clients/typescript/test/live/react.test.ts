// Lists, kept queries, mutations and rendering on a server. adapters.test.ts has `useQuery` itself.

import assert from "node:assert/strict"
import { before, type TestContext, test } from "node:test"
import { Component, createElement, lazy, memo, type ReactNode, Suspense, useEffect, useState } from "react"
import { renderToString } from "react-dom/server"
import type { LiveClient } from "../../src/client.js"
import { deviceStore } from "../../src/device.js"
import { type Client, type ClientOptions, dehydrate, type Row } from "../../src/index.js"
import { keyOf } from "../../src/keys.js"
import type { List, Mutation } from "../../src/react.js"
import {
  ClientProvider,
  useInfiniteQuery,
  useMutation,
  useQuery,
  useStatus,
  useSuspenseQuery,
  useWrites,
} from "../../src/react.js"
import { applyWrite, type Connection, type SentWrite } from "../../src/server.js"
import { isQueued } from "../../src/writes/saved.js"
import { createWrites, type Tables } from "../../src/writes.js"
import { MemoryRecords } from "../model/records.js"
import { Link, mount } from "./adapter-support.js"
import { sendTo, WRITERS } from "./api.js"
import { source, token, until } from "./support.js"

const { hydrateRoot } = await import("react-dom/client")
const { flushSync } = await import("react-dom")

before(() =>
  source.query(`${WRITERS};
    CREATE TABLE boards (id int PRIMARY KEY, owner text);
    CREATE TABLE cards (id int PRIMARY KEY, board int, title text CHECK (title <> 'bad'));
    INSERT INTO boards VALUES (0, '1'), (1, '2');
    INSERT INTO cards SELECT n, n / 5, '</script>' FROM generate_series(0, 5) n`),
)

function open(t: TestContext, keep?: number, options?: Partial<ClientOptions>) {
  const link = new Link()
  const client = link.connect(options)
  const page = mount(client, keep)
  t.after(() => client.close())
  const shows = (text: string, element = page.element) =>
    until(
      () => `it shows ${text}, and not ${element.textContent}`,
      () => element.textContent === text,
    )
  return { link, client, page, shows }
}

const ids = (rows: readonly Row[]) => rows.map(({ id }) => id).join("")

test("a list grows, keeps its rows meanwhile, and renders only the rows that are new or changed", async (t) => {
  const { page, shows } = open(t, 60_000)
  const [drawn, statuses] = [new Set<unknown>(), new Set<string>()]
  let list!: List
  const Card = memo(({ card }: { card: Row }) => drawn.add(card.id) && `${card.id}${card.title === "!" ? "!" : ""}`)
  function Cards() {
    list = useInfiniteQuery("cards", { orderBy: "id", limit: 2 })
    statuses.add(`${list.status} ${list.isLoadingMore}`)
    return [...list.rows.map((card, at) => createElement(Card, { card, key: list.keys[at] })), list.hasMore && "…"]
  }
  page.render(createElement(Cards))
  await shows("01…")
  for (const set of [drawn, statuses]) set.clear()
  for (const _ of [1, 2]) list.loadMore()
  await shows("0123…")
  assert.deepEqual([drawn, statuses], [new Set([2, 3]), new Set(["live true", "live false"])])
  list.loadMore()
  await shows("01234")
  drawn.clear()
  await source.query("UPDATE cards SET title = '!' WHERE id = 3")
  await shows("0123!4")
  assert.deepEqual(drawn, new Set([3]))

  page.render("elsewhere")
  await shows("elsewhere")
  statuses.clear()
  page.render(createElement(Cards))
  await shows("0123!4")
  assert.deepEqual(statuses, new Set(["live false"]))
})

test("a list that is opened afresh is not loading more, and one that a guess has shortened has more", async (t) => {
  const { client, page, shows } = open(t, 0)
  const writes = createWrites(client, {
    organizationClaims: [],
    send: () => new Promise(() => {}),
    guesses: { remove: (tables) => tables.delete("cards", { id: 0 }) },
  })
  let list!: List
  function Cards({ orderBy }: { orderBy: string }) {
    list = useInfiniteQuery("cards", { orderBy, limit: 2 })
    return `${ids(list.rows)} ${list.hasMore} ${list.isLoadingMore}`
  }
  page.render(createElement(Cards, { orderBy: "id" }))
  await shows("01 true false")
  list.loadMore()
  await shows("0123 true false")
  page.render(createElement(Cards, { orderBy: "id DESC" }))
  await shows("43 true false")
  page.render(createElement(Cards, { orderBy: "id" }))
  await until("it has rows", () => ids(list.rows) === "01")
  assert.equal(list.isLoadingMore, false)
  writes.run("remove")
  await until("it has lost one", () => ids(list.rows) === "1")
  assert.equal(list.hasMore, true)
})

test("a component is suspended until its query has rows, and throws a refusal", async (t) => {
  const { link, client, page, shows } = open(t, 0)
  const statuses = new Set<string>()
  function Cards({ where }: { where: string }) {
    const { rows, status } = useSuspenseQuery("cards", { where, orderBy: "id", limit: 9 })
    return statuses.add(status) && ids(rows)
  }
  class Boundary extends Component<{ children?: ReactNode }, { error?: Error }> {
    override state: { error?: Error } = {}
    static getDerivedStateFromError = (error: Error) => ({ error })
    override render = () => this.state.error?.message.slice(0, 3) ?? this.props.children
  }
  const app = (where: string) =>
    createElement(Boundary, { key: where }, createElement(Suspense, { fallback: "…" }, createElement(Cards, { where })))
  const release = link.hold()
  page.render(app("id < 2"))
  await shows("…")
  release()
  await shows("01")
  assert.deepEqual(statuses, new Set(["live"]))

  t.mock.method(console, "error", () => {})
  page.render(app("nothing = 1"))
  await shows("400")
  assert.match(renderToString(createElement(ClientProvider, { client }, app("id < 3"))), /…/)
  page.render("elsewhere")
  await until("the queries are closed", () => client.status === "idle")
})

test("only the last twenty closed queries are kept", async (t) => {
  const { client, page, shows } = open(t, 60_000)
  const Search = ({ id }: { id: number }) => `${id} ${useQuery("cards", { where: "id = $1", values: [id] }).status}`
  for (let id = 0; id < 25; id++) {
    page.render(createElement(Search, { id }))
    await shows(`${id} live`)
  }
  assert.equal(client.state().queries.size, 21)
})

test("a mutation is pending until it is confirmed or refused, and the status follows the connection", async (t) => {
  const { client, link, page, shows } = open(t)
  type Title = { id: number; title: string }
  const writes = createWrites(client, {
    organizationClaims: [],
    send: sendTo({
      name: (database, { id, title }) => database.query("UPDATE cards SET title = $2 WHERE id = $1", [id, title]),
    }),
    guesses: { name: (tables, card: Title) => tables.update("cards", card) },
  })
  const texts: string[] = []
  let rename!: Mutation<[Title]>
  function Card() {
    const [card] = useQuery("cards", { where: "id = 1" }).rows
    rename = useMutation(writes, "name")
    texts.push(
      [useStatus(), card?.title, useWrites(writes).pending.length, rename.isPending, rename.error?.name].join(),
    )
    return texts.at(-1)
  }
  page.render(createElement(Card))
  await shows("live,</script>,0,false,")
  for (const [title, end] of [
    ["good", ""],
    ["bad", "Refusal"],
  ] as const) {
    await rename.run({ id: 1, title }).confirmed.catch(() => {})
    await shows(`live,good,0,false,${end}`)
    assert(texts.includes(`live,${title},1,true,`))
  }
  link.cut()
  await until("it has been behind", () => texts.some((text) => text.startsWith("behind")))
  await client.close()
  await shows("closed,,0,false,Refusal")
  const Mounted = () => {
    const [text, setText] = useState("")
    useEffect(() => setText("!"), [])
    return text
  }
  page.render(createElement(Mounted), createElement(Card))
  await shows("!closed,,0,false,")
})

test("a page that a server has rendered hydrates, and then fetches only what it missed", async (t) => {
  const statuses = new Set<string>()
  const options = { orderBy: "id DESC", limit: 3 }
  function Cards() {
    const { status, rows } = useQuery("cards", options)
    statuses.add(status)
    return ids(rows)
  }
  const server = open(t).client
  await server.query("cards", options).ready
  const initial = dehydrate(server)
  await server.close()
  const app = (client: Client) => createElement(ClientProvider, { client, initial }, createElement(Cards))
  const html = renderToString(app(server))
  assert.deepEqual([html, initial.includes("<")], ["432", false])

  await source.query("DELETE FROM cards WHERE id = 4")
  // The last two browsers have signed in as somebody else since the page was rendered.
  for (const [user, text, firstSyncs, store] of [
    ["1", "321", 0, undefined],
    ["1", "321", 0, deviceStore(new MemoryRecords())],
    ["2", "5", 1, undefined],
    ["2", "5", 1, deviceStore(new MemoryRecords())],
  ] as const) {
    statuses.clear()
    const { client, link, page, shows } = open(t, 0, { token: token(user), store })
    const element = Object.assign(page.element.cloneNode() as HTMLElement, { innerHTML: html })
    hydrateRoot(element, app(client), { onRecoverableError: (error) => link.errors.push(error) })
    await shows(text, element)
    assert.deepEqual([link.firstSyncs, link.errors, statuses.has("loading")], [firstSyncs, [], user === "2"])
  }
})

/** Hidden queries that hold guessed rows do not count. */
const opened = (client: Client) =>
  [...(client as LiveClient).parts().open().keys()].filter((key) => !key.includes("pin")).length

/** Hydrates a page that was rendered for the first user. `drawn` gets the status and the rows of each render. */
async function hydrate(t: TestContext, options?: Partial<ClientOptions>, alter = (text: string) => text) {
  const drawn: string[] = []
  function Boards() {
    const { status, rows } = useQuery("boards")
    drawn.push(`${status} ${ids(rows)}`)
    return drawn.at(-1)
  }
  const app = (client: Client, initial: string) =>
    createElement(ClientProvider, { client, initial }, createElement(Boards))
  const [server, { client, page, shows }] = [open(t).client, open(t, 0, options)]
  await server.query("boards").ready
  const initial = alter(dehydrate(server))
  const innerHTML = renderToString(app(server, initial))
  const element = Object.assign(page.element.cloneNode() as HTMLElement, { innerHTML })
  const root = hydrateRoot(element, app(client, initial))
  await until("it has hydrated, and is live", () => opened(client) > 0 && client.status === "live")
  flushSync(() => {})
  const render = (client: Client, text = initial) => flushSync(() => root.render(app(client, text)))
  return { client, drawn, render, shows: (text: string) => shows(text, element) }
}

test("the next user's client is not given the rows with which the page was rendered", async (t) => {
  const { client, drawn, render, shows } = await hydrate(t)
  await shows("live 0")
  await client.close({ erase: true })
  const next = open(t, 0, { token: token("2") }).client
  next.onDelta(({ resume }) => drawn.push(`${resume.user}`))
  drawn.length = 0
  render(next)
  await shows("live 1")
  assert.doesNotMatch(drawn.join(), / 0|"1"/)
})

test("a newer `initial` leaves the queries live", async (t) => {
  const { client, drawn, render, shows } = await hydrate(t)
  await shows("live 0")
  await client.query("cards").ready
  drawn.length = 0
  render(client, dehydrate(client))
  assert.match(drawn.join(), /^(?!.*loading).* 0/)
})

const later = (text: string) => text.replace('"cursor":"', '"cursor":"100')

/** Options with a store that has rows, so that the client goes on from those, and not from the page's. */
async function returning(t: TestContext, options?: Partial<ClientOptions>): Promise<Partial<ClientOptions>> {
  const records = new MemoryRecords()
  const { client } = open(t, 0, { ...options, store: deviceStore(records) })
  await client.query("boards").ready
  await client.saved()
  await client.close()
  return { ...options, store: deviceStore(records) }
}

test("a page goes when `user` changes, although the server's client had no `user`", async (t) => {
  let user = "1/a"
  const { client, drawn } = await hydrate(t, await returning(t, { user: () => user }), later)
  assert.equal(drawn.at(-1), "behind 0")
  user = "1/b"
  client.query("cards")
  flushSync(() => {})
  assert.equal(drawn.at(-1), "loading ")
})

test("so do the rows that an empty store has taken from the page", async (t) => {
  let user = "1/a"
  const { client, drawn, shows } = await hydrate(t, { store: deviceStore(new MemoryRecords()), user: () => user })
  await shows("live 0")
  user = "1/b"
  const refreshed = client.refresh()
  flushSync(() => {})
  assert.equal(drawn.at(-1), "loading ")
  await refreshed
})

test("an empty store does not stay with a page whose position the engine has not reached", async (t) => {
  const { client, drawn, shows } = await hydrate(t, { store: deviceStore(new MemoryRecords()) }, later)
  assert.equal(drawn[0], "behind 0")
  await shows("live 0")
  const { rows } = await source.query("SELECT pg_current_wal_insert_lsn() - '0/0' AS position")
  assert(client.position! <= BigInt(rows[0].position))
})

test("a page outlasts a client that is live at an earlier position, but not for good", async (t) => {
  const { drawn, shows } = await hydrate(t, await returning(t), later)
  assert.equal(drawn.at(-1), "behind 0")
  await shows("live 0")
})

/** The last visit has left two writes, of which the page includes one. The server may have loaded the writers. */
type Earlier = "with writers" | "without writers"

/**
 * Hydrates a page with a badge, which the server has loaded if it `hasBadge`, and a list for each of two tables. The user has
 * `saved` an older state, and the browser is offline. The list of cards hydrates once `loadChunk` is called.
 */
async function visit(
  t: TestContext,
  user: string,
  saved: boolean,
  options?: Partial<ClientOptions>,
  earlier?: Earlier,
  hasBadge = false,
) {
  const [id, records, drawn] = [Number(user), new MemoryRecords(), [] as string[]]
  const own = () => ({ token: token(user), store: deviceStore(records) })
  await source.query(`INSERT INTO boards VALUES (${id}, '${user}'); INSERT INTO cards VALUES (${id}, ${id}, 'old')`)
  const former = open(t, 0, saved ? own() : {}).client
  await Promise.all(["boards", "cards", "writers"].map((name) => former.query(name).ready))
  const handlers = {
    mark: (database: Connection) => database.query("UPDATE cards SET title = title || '!' WHERE id = $1", [id]),
  }
  const guesses = {
    mark: (tables: Tables) => tables.update("cards", { id, title: `${tables.get("cards", { id })?.title}!` }),
  }
  const sent: SentWrite[] = []
  if (earlier) {
    const writes = createWrites(former, {
      organizationClaims: [],
      guesses,
      send: (write) => new Promise(() => sent.push(write)),
    })
    await Promise.all([writes.run("mark").saved, writes.run("mark").saved, until("one is sent", () => sent.length)])
  }
  await former.saved()
  await former.close()
  await source.query(`UPDATE cards SET title = 'new' WHERE id = ${id}`)
  if (earlier) await applyWrite(source, user, sent[0]!, handlers)
  const server = open(t, 0, { token: token(user) }).client
  if (earlier === "with writers") await server.query("writers").ready
  if (hasBadge) await server.query("titles").ready
  const cards = server.query("cards")
  await server.query("boards").ready
  await until("the server has the new title", () => cards.rows[0]?.title === (earlier ? "new!" : "new"))
  const initial = dehydrate(server)

  const Badge = () => `${useQuery("titles").status} `
  const Boards = () => `${useQuery("boards").rows.length} `
  function Cards() {
    const { status, rows } = useQuery("cards")
    const text = status === "loading" ? status : rows.map(({ title }) => title).join()
    if (text !== drawn.at(-1)) drawn.push(text)
    return text
  }
  let loadChunk = () => {}
  const chunk = new Promise<{ default: typeof Cards }>((resolve) => {
    loadChunk = () => resolve({ default: Cards })
  })
  const app = (client: Client, ...parts: Parameters<typeof createElement>[0][]) =>
    createElement(
      ClientProvider,
      { client, initial },
      createElement(Badge),
      ...parts.map((part) => createElement(Suspense, null, createElement(part))),
    )
  const link = new Link()
  const [reconnect, goOnline] = [link.goOffline(), link.hold()]
  const isOnline = link.gate.then(reconnect)
  const client = link.connect({ ...own(), patience: Infinity, ...options })
  t.after(() => client.close())
  const writes = createWrites(client, {
    organizationClaims: [],
    guesses,
    send: (write, context) => isOnline.then(() => sendTo(handlers)(write, context)),
  })
  const innerHTML = renderToString(app(server, Boards, Cards))
  const element = Object.assign(mount(client).element.cloneNode() as HTMLElement, { innerHTML })
  const lazyCards = lazy(() => chunk)
  hydrateRoot(element, app(client, Boards, lazyCards))
  await client.saved()
  await until("the shell has hydrated", () => opened(client) === 3)
  const shows = (text: string) =>
    until(
      () => `it shows ${text}, and not ${element.textContent}`,
      () => element.textContent === text,
    )
  async function hydrateCards() {
    loadChunk()
    await until("the cards have hydrated", () => opened(client) === 4)
    flushSync(() => {})
  }
  return { client, link, writes, drawn, goOnline, hydrateCards, shows }
}

for (const [at, saved] of [true, false].entries()) {
  const name = saved ? "over older rows" : "on a first visit"

  test(`a page shows a pending write at once, and never goes back, ${name}`, async (t) => {
    const { writes, drawn, goOnline, hydrateCards, shows } = await visit(t, `1${at}`, saved)
    await hydrateCards()
    writes.run("mark")
    flushSync(() => {})
    assert.deepEqual(drawn, ["new", "new!"])
    goOnline()
    await until("it is confirmed", () => writes.pending.length === 0)
    await shows("live 1 new!")
    assert.deepEqual(drawn, ["new", "new!"])
  })

  for (const [kind, [rest, hasBadge, boards, shown]] of (
    [
      ["is live keeps its rows", true, 1, ["new", "newer"]],
      ["has changed is loading", true, 2, ["new", "loading", "newer"]],
      ["has rows that the page lacks is loading", false, 1, ["new", "loading", "newer"]],
    ] as const
  ).entries()) {
    test(`a part that hydrates after the rest ${rest}, ${name}`, async (t) => {
      const user = `2${kind}${at}`
      const { client, link, drawn, goOnline, hydrateCards, shows } = await visit(
        t,
        user,
        saved,
        {},
        undefined,
        hasBadge,
      )
      goOnline()
      if (boards > 1) await source.query(`INSERT INTO boards VALUES (${user}0, '${user}')`)
      await shows(`live ${boards} new`)
      // As the client does with a saved query that nobody opens.
      ;(client as LiveClient).parts().host.open(keyOf("cards"), false, 0).end(0)
      const comeBack = link.goOffline()
      await hydrateCards()
      assert.deepEqual(
        drawn,
        shown.slice(0, 2).filter((it) => it !== "newer"),
      )
      // The badge has the titles too, and would get a change before the cards have loaded.
      if (boards === 1 && hasBadge) {
        comeBack()
        await until("the cards have loaded", () => client.state().queries.has(keyOf("cards")))
      }
      await source.query(`UPDATE cards SET title = 'newer' WHERE id = ${user}`)
      comeBack()
      await shows(`live ${boards} newer`)
      assert.deepEqual(drawn, shown)
    })
  }
}

test("a query that outlasts its patience is loading, so that the page's rows are not shown beside newer ones", async (t) => {
  let hasCards = false
  const { client, writes, drawn, goOnline, hydrateCards, shows } = await visit(t, "30", true, {
    patience: 100,
    transport: "sse",
    fetch: (url, init) => (hasCards || !url.includes("/cards?") ? fetch(url, init) : Promise.reject(new TypeError())),
  })
  ;(client as LiveClient).parts().host.open(keyOf("cards"), false, 0).end(0)
  await hydrateCards()
  goOnline()
  await source.query("INSERT INTO boards VALUES (31, '30')")
  await shows("live 2 loading")
  await writes.run("mark").confirmed
  await source.query("UPDATE cards SET title = 'last' WHERE id = 30; DELETE FROM boards WHERE id = 31")
  await shows("live 1 loading")
  hasCards = true
  await shows("live 1 last")
  assert.deepEqual(drawn, ["new", "loading", "last"])
})

for (const [user, earlier, shown] of [
  ["40", "with writers", ["new!", "new!!"]],
  ["41", "without writers", ["new!", "loading", "new!!"]],
] as const) {
  test(`a page ${earlier} shows the guesses of just those earlier writes that it lacks, or else no rows`, async (t) => {
    const { link, writes, drawn, goOnline, hydrateCards, shows } = await visit(t, user, true, {}, earlier)
    await until("the writes have been read", () => writes.pending.length === 2)
    await hydrateCards()
    assert.deepEqual(drawn, shown.slice(0, 2))
    goOnline()
    await until("they are confirmed", () => writes.pending.length === 0)
    await shows("live 1 new!!")
    assert.deepEqual(drawn, shown)
    assert.equal(/load `writers`/.test(link.errors.join()), earlier === "without writers")
  })
}

for (const [user, count, hasFloor] of [
  ["50", 2, true],
  ["51", 2, false],
  ["52", 1, true],
] as const) {
  const name = `${count - 1} later writes, ${hasFloor ? "with" : "without"} a floor`

  test(`a page that lacks a write which has since left the store is loading: ${name}`, async (t) => {
    const [id, records, drawn] = [Number(user), new MemoryRecords(), [] as string[]]
    await source.query(`INSERT INTO boards VALUES (${id}, '${user}'); INSERT INTO cards VALUES (${id}, ${id}, '0')`)
    const handlers = {
      mark: (database: Connection, mark: number) =>
        database.query("UPDATE cards SET title = title || $2 WHERE id = $1", [id, mark]),
    }
    const guesses = {
      mark: (tables: Tables, mark: number) =>
        tables.update("cards", { id, title: `${tables.get("cards", { id })?.title}${mark}` }),
    }
    const server = open(t, 0, { token: token(user) }).client
    await Promise.all(["cards", "writers"].map((name) => server.query(name).ready))
    const initial = dehydrate(server)

    const former = open(t, 0, { token: token(user), store: deviceStore(records) }).client
    const earlier = createWrites(former, {
      organizationClaims: [],
      guesses,
      send: (write, context) => (write.number === 1 ? sendTo(handlers)(write, context) : new Promise(() => {})),
    })
    await earlier.run("mark", 1).confirmed
    const floors = async () => (await records.owners()).filter((owner) => owner.endsWith(" floor"))
    const queued = async () => (await records.owners()).filter(isQueued)
    await until("it has left the store", async () => (await floors()).length > 0 && (await queued()).length === 0)
    if (count > 1) await earlier.run("mark", 2).saved
    await former.close()
    if (!hasFloor) for (const owner of await floors()) records.byOwner.delete(owner)

    function Cards() {
      const { status, rows } = useQuery("cards")
      const text = status === "loading" ? status : `${rows[0]?.title}`
      if (text !== drawn.at(-1)) drawn.push(text)
      return text
    }
    const app = (client: Client) => createElement(ClientProvider, { client, initial }, createElement(Cards))
    const link = new Link()
    const reconnect = link.goOffline()
    const client = link.connect({ token: token(user), store: deviceStore(records), patience: Infinity })
    t.after(() => client.close())
    createWrites(client, { organizationClaims: [], guesses, send: () => new Promise(() => {}) })
    const element = Object.assign(mount(client).element.cloneNode() as HTMLElement, {
      innerHTML: renderToString(app(server)),
    })
    hydrateRoot(element, app(client))
    await until("the page has given way", () => drawn.length > 1)
    assert.deepEqual(drawn, ["0", "loading"])
    reconnect()
    await until("it has its own rows", () => drawn.length > 2)
    assert.deepEqual(drawn, ["0", "loading", "012".slice(0, count + 1)])
  })
}

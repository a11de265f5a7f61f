// Every state that a client publishes or saves is Postgres's at its position: through cut responses and links, queries that
// come and go, reopenings, nodes that are killed or fall silent, refetches and migrations.

import assert from "node:assert/strict"
import { after, test } from "node:test"
import { setTimeout as sleep } from "node:timers/promises"
import { Shape, ShapeStream } from "@electric-sql/client"
import WebSocket from "ws"
import { type Client, type ClientOptions, createClient, DeltaSum, type Query } from "../../src/index.js"
import { MemoryStore, resultsIn, seeded } from "../helpers.js"
import { isPage } from "./frames.js"
import { Oracle, setting, source, startProxy, token, until } from "./support.js"

const { url, secret, serves, stores } = setting
const random = seeded(Number(process.env.SEED ?? 1))

const MINE = "board IN (SELECT id FROM boards WHERE owner = 1)"
/** They are those of shapes.toml, for user 1. */
const SHAPES = {
  boards: { table: "boards", where: "owner = 1" },
  cards: { table: "cards", where: MINE },
  titles: { table: "cards", where: MINE, columns: "id,title" },
  first_cards: { table: "cards", where: MINE, orderBy: 'title COLLATE "C" DESC NULLS LAST, board', limit: 7 },
}
type Name = keyof typeof SHAPES
const NAMES = Object.keys(SHAPES) as Name[]

const oracle = new Oracle({
  boards: "SELECT * FROM boards WHERE owner = 1",
  cards: `SELECT * FROM cards WHERE ${MINE}`,
  titles: `SELECT id, title FROM cards WHERE ${MINE}`,
  first_cards: `SELECT * FROM cards WHERE ${MINE} ORDER BY ${SHAPES.first_cards.orderBy}, id LIMIT 7`,
})

const proxy = await startProxy(({ pathname }, { headers }) => {
  const { orderBy, ...shape } = { orderBy: undefined, ...SHAPES[pathname.slice(1) as Name] }
  const parameters = Object.entries({ ...shape, order_by: orderBy, ticket_for: headers.authorization })
  return Object.fromEntries(parameters.filter(([, value]) => value).map(([name, value]) => [name, `${value}`]))
})

type Open = (client: Client, name: Name) => Query
const bySecret: Open = (client, name) => client.query(SHAPES[name])
const byToken: Open = (client, name) => client.query(name)
const byProxy: Open = (client, name) => client.query({ url: `${proxy}/${name}` })

const errors: unknown[] = []
const counts = { cutPages: 0, cutLinks: 0, reopenings: 0 }
let isCutting = false

/** A client, its queries and its store, all of whose states are noted for the oracle. */
class App {
  readonly queries = new Map<Name, Query>()
  readonly #names = new Map<string, Name>()
  readonly #links = new Set<() => void>()
  client!: Client
  store = new MemoryStore()
  firstSyncs: string[] = []
  #openings = 0

  constructor(
    readonly name: string,
    readonly open: Open,
    readonly options: Partial<ClientOptions>,
    readonly route = (address: string) => address,
  ) {
    this.#start(NAMES)
  }

  #start(names: Name[]) {
    const who = `${this.name} ${this.#openings++}`
    const [links, route] = [this.#links, this.route]
    const count = (frame: unknown) =>
      isPage(frame) && this.firstSyncs.push(`/${/"public","(\w+)"/.exec(`${frame}`)?.[1]}`)
    class Socket extends WebSocket {
      constructor(address: string) {
        super(route(address))
        links.add(() => this.terminate())
        this.on("message", count)
      }
    }
    const fetch = (address: string, init: RequestInit) => this.#fetch(route(address), init)
    const onError = (error: unknown) => errors.push(error)
    this.client = createClient({
      url,
      WebSocket: Socket,
      fetch,
      onError,
      store: this.store,
      raw: true,
      ...this.options,
    })
    this.store.before = () => sleep(random(30))
    this.store.after = (saved) => {
      const results = Array.from(resultsIn(saved), ([key, rows]) => [this.#names.get(key)!, rows] as const)
      oracle.note(`${who}, saved`, BigInt(saved.resume.cursor!), results)
    }
    this.client.onCheckpoint(() => this.#look())
    for (const name of names) this.add(name)
  }

  #look() {
    const shown = [...this.queries].filter(([, { status }]) => status === "live" || status === "behind")
    const results = shown.map(([name, { rows }]) => [name, rows] as const)
    if (shown.length > 0) oracle.note(`${this.name} ${this.#openings - 1}`, this.client.position!, results)
  }

  async #fetch(address: string, init: RequestInit): Promise<Response> {
    const cut = new AbortController()
    const isChannel = address.endsWith("/channel")
    if (isChannel) this.#links.add(() => cut.abort())
    init.signal?.addEventListener("abort", () => cut.abort())
    const response = await fetch(address, { ...init, signal: cut.signal })
    if (address.includes("offset=-1") && response.ok) this.firstSyncs.push(address)
    if (isChannel || !isCutting || random(5) > 0) return response
    // One ends with an error, and the next as if it were whole.
    const start = (await response.text()).slice(0, 40)
    const broken = new ReadableStream({ pull: (body) => body.error(new TypeError("terminated")) })
    return new Response(counts.cutPages++ % 2 || !response.ok ? broken : start, response)
  }

  add(name: Name) {
    const query = this.open(this.client, name)
    this.#names.set(query.key, name)
    this.queries.set(name, query)
    query.subscribe(({ status, error }) => (status === "error" ? errors.push(error) : this.#look()))
  }

  cutLink() {
    for (const cut of this.#links) cut()
    counts.cutLinks += Number(this.#links.size > 0)
    this.#links.clear()
  }

  /** As if the process had died, with whatever it had yet to save. */
  reopen() {
    const [saved, names] = [this.store.saved, [...this.queries.keys()]]
    this.store = new MemoryStore()
    if (saved) this.store.saved = new DeltaSum(saved)
    this.queries.clear()
    void this.client.close()
    counts.reopenings++
    this.#start(names)
  }

  toggle(name: Name) {
    const query = this.queries.get(name)
    if (!this.queries.delete(name)) this.add(name)
    query?.close()
  }

  get isCurrent() {
    return [...this.queries].every(([name, { status, rows }]) => status === "live" && oracle.isLatest(name, rows))
  }
}

let version = 0
/** Each transaction changes both tables. Some move cards, and some put a value back to what it was. */
async function write(transactions: number) {
  for (let left = transactions; left > 0; left--, await sleep(10)) {
    const [board, card] = [random(10), random(220)]
    const others = [
      `UPDATE boards SET owner = 1 - owner WHERE id = ${2 + random(8)}`,
      `DELETE FROM cards WHERE id = ${card}`,
      `INSERT INTO cards (id, board, title) VALUES (${card}, ${board}, 'new') ON CONFLICT (id) DO UPDATE SET board = ${board}`,
      `UPDATE cards SET title = ${random(4) ? `'${"xyz"[random(3)]}'` : "NULL"} WHERE id % 40 = ${card % 40}`,
      `UPDATE cards SET id = ${1000 + version} WHERE id = ${card}`,
    ]
    const rename = (table: string) => `UPDATE ${table} SET title = '${version}' WHERE id IN (1, ${board})`
    version++
    await oracle.commit([rename("boards"), rename("cards"), others[random(others.length)]].join(";"))
  }
}

async function allCatchUp() {
  const behind = () => apps.filter(({ isCurrent }) => !isCurrent)
  const describe = ({ name, queries }: App) => `${name}: ${[...queries.values()].map((it) => it.error ?? it.status)}`
  await until(
    () => `these catch up: ${behind().map(describe).join("; ")}`,
    () => errors.length > 0 || behind().length === 0,
  )
  assert.deepEqual(errors, [])
  await Promise.all(apps.map(({ client }) => client.saved()))
  oracle.judge()
}

/** Does one of the actions to some app, again and again, until the work has ended. */
async function disturb(work: Promise<unknown>, actions: ((app: App) => void)[]) {
  let hasEnded = false
  const ended = work.finally(() => (hasEnded = true))
  isCutting = true
  for (; !hasEnded; await sleep(25)) actions[random(actions.length)]!(apps[random(apps.length)]!)
  isCutting = false
  await ended
}
const cut = (app: App) => app.cutLink()
const reopen = (app: App) => app.reopen()
const toggle = (app: App) => app.toggle(NAMES[1 + random(3)]!)

/** Runs the work, and returns the first syncs that it has caused. */
async function firstSyncsOf(work: () => Promise<unknown>): Promise<string[]> {
  for (const app of apps) app.firstSyncs = []
  await work()
  await allCatchUp()
  return apps.flatMap(({ firstSyncs }) => firstSyncs)
}

await source.query("CREATE TABLE boards (id int PRIMARY KEY, owner int, title text)")
await source.query("CREATE TABLE cards (id int PRIMARY KEY, board int, title text)")
await oracle.commit(`
  INSERT INTO boards SELECT n, n % 2, '' FROM generate_series(0, 9) n;
  INSERT INTO cards SELECT n, n % 10, md5(n::text) FROM generate_series(0, 199) n`)

const apps = (["websocket", "sse"] as const).flatMap((transport) => [
  new App(`with the secret over ${transport}`, bySecret, { secret, transport, patience: 30 }),
  new App(`with tokens over ${transport}`, byToken, { token: async () => token("1", 20), transport }),
  new App(`with tickets over ${transport}`, byProxy, { token: transport, transport }),
])
// Its proxy cannot upgrade.
apps.push(new App("falling back", bySecret, { secret }, (address) => address.replace(/^ws(.*)channel$/, "ws$1absent")))
after(() => Promise.all(apps.map(({ client }) => client.close())))
// Electric's client leaves a timer of a minute behind.
after(() => void setTimeout(() => process.exit(), 2000).unref())

test("while responses and links are cut, queries come and go, and clients are reopened", async () => {
  await disturb(write(150), [cut, cut, reopen, toggle])
  for (const app of apps) for (const name of NAMES) if (!app.queries.has(name)) app.add(name)
  await oracle.commit("UPDATE cards SET title = repeat(md5(id::text), 20)")
  await allCatchUp()
  assert(
    Object.values(counts).every((count) => count > 0),
    JSON.stringify(counts),
  )
})

test("a cut and a reopening cost no refetch", async () => {
  assert.deepEqual(await firstSyncsOf(() => disturb(write(60), [cut, reopen])), [])
})

test("a TRUNCATE refetches only the queries of its table", async () => {
  const truncate =
    "CREATE TEMP TABLE kept ON COMMIT DROP AS TABLE cards; TRUNCATE cards; INSERT INTO cards SELECT * FROM kept WHERE id % 7 > 0"
  const refetched = await firstSyncsOf(() => oracle.commit(truncate).then(() => write(20)))
  assert(refetched.length >= 3 * apps.length)
  assert.deepEqual(
    refetched.filter((address) => /(table=|\/)boards/.test(address)),
    [],
  )
})

test("through migrations", async () => {
  const migrations = [
    "ALTER TABLE cards ADD note text DEFAULT 'none'",
    "ALTER TABLE cards RENAME note TO remark",
    "ALTER TABLE boards ADD rank int; ALTER TABLE cards ALTER remark DROP DEFAULT, ALTER remark TYPE int USING id % 3",
    "ALTER TABLE cards DROP remark",
  ]
  for (const migration of migrations) {
    await disturb(
      oracle.commit(migration).then(() => write(20)),
      [cut, cut, reopen],
    )
    await allCatchUp()
  }
})

test("a serve node and a store node that are killed cost no refetch", async () => {
  const kill = () => [serves[0]!, stores[0]!].map(({ pid }) => process.kill(pid, "SIGKILL"))
  assert.deepEqual(await firstSyncsOf(() => Promise.all([write(60), write(10).then(kill)])), [])
})

test("nor does a node that falls silent, behind a balancer that notices nothing", async (t) => {
  let isSilent = false
  for (const transport of ["websocket", "sse"] as const) {
    const route = (address: string) => {
      const node = serves[address.endsWith("/channel") && !isSilent ? 1 : 2]!
      return address.replace(/\/\/[^/]*/, `//${new URL(node.url).host}`)
    }
    apps.push(new App(`alone over ${transport}`, bySecret, { secret, transport }, route))
  }
  // Electric's client has no channel, and relies on HAProxy to notice. That sends some of these to each node.
  const params = { ...SHAPES.boards, secret }
  const plain = [0, 1, 2, 3, 4, 5].map((number) => {
    const options = { url: `${url}/v1/shape`, params, liveSse: number % 3 > 0, signal: t.signal, onError: () => ({}) }
    return new Shape(new ShapeStream(options))
  })
  const arePlainCurrent = () => plain.every(({ currentRows }) => oracle.isLatest("boards", currentRows))
  await Promise.all([allCatchUp(), until("the plain clients are live", arePlainCurrent).then(() => sleep(300))])
  const silentSince = performance.now()
  const silence = () => {
    isSilent = process.kill(serves[1]!.pid, "SIGSTOP")
    return write(10).then(() => until("the plain clients catch up", arePlainCurrent))
  }
  const refetched = await firstSyncsOf(silence)
  // The promise is 10 s. A plain client that is left to itself takes 45 s or for ever, so this tells them apart.
  assert(performance.now() - silentSince < 25_000)
  // A ticket that expires while its proxy waits for the silent node may be refetched.
  assert.deepEqual(
    refetched.filter((address) => !address.startsWith(proxy)),
    [],
  )
})

test("every app has been judged", (t) => {
  const states = [...oracle.judge()]
  const countOf = (name: string, isSaved: boolean) =>
    states.reduce(
      (sum, [who, count]) => sum + (who.startsWith(name) && who.endsWith("saved") === isSaved ? count : 0),
      0,
    )
  for (const { name } of apps) assert(countOf(name, false) > 0 && countOf(name, true) > 0, name)
  t.diagnostic(JSON.stringify({ published: countOf("", false), saved: countOf("", true), ...counts }))
})

// A client, a model of the engine, and a judge of all that the client shows or saves.

import assert from "node:assert/strict"
import type { Client, ClientOptions, Delta, Query, QueryOptions, Row } from "../../src/index.js"
import { createClient, DeltaSum } from "../../src/index.js"
import { MemoryStore, MISFIT, resultsIn, seeded, sign } from "../helpers.js"
import { Clock } from "./clock.js"
import { Database, nameOf, queryOf, type TableName } from "./database.js"
import { ENGINE, Engine, PROXY } from "./engine.js"

export const tokenOf = (sub: string, claims = {}): string => sign("key", { sub, ...claims })

export class World {
  readonly random: (limit: number) => number
  readonly clock: Clock
  readonly database = new Database()
  readonly engine = new Engine(this.database)
  readonly queries = new Set<Query>()
  /** What `onError` was given. The judge's own failures in listeners end up here. */
  readonly errors: unknown[] = []
  store = new MemoryStore()
  client!: Client
  user = "ada"
  judged = 0
  #position = 0n

  constructor(
    seed: number,
    readonly options: Partial<ClientOptions> = {},
    readonly create = createClient,
  ) {
    this.random = seeded(seed)
    this.clock = new Clock(this.random)
    for (let commits = 0; commits < 8; commits++) this.write()
  }

  /** Makes a client, which begins with what the last one had saved. `first` adds listeners before the judge's. */
  start(options: Partial<ClientOptions> = {}, first = (_: Client) => {}): Client {
    const { saved, before } = this.store
    this.store = Object.assign(new MemoryStore(), { saved: saved && new DeltaSum(saved), before })
    this.store.after = (saved) => this.#judgeSaved(saved)
    void this.client?.close()
    this.queries.clear()
    const { fetch, WebSocket } = this.engine
    const [token, onError] = [() => tokenOf(this.user), (error: unknown) => error === MISFIT || this.errors.push(error)]
    const client = this.create({
      url: ENGINE,
      fetch,
      WebSocket,
      token,
      onError,
      store: this.store,
      ...this.options,
      ...options,
    })
    ;[this.client, this.#position] = [client, 0n]
    first(client)
    let sum: DeltaSum | undefined
    client.onDelta((delta) => {
      for (const [key, { before }] of delta.rows) assert.deepEqual(before, sum?.rows.get(key)?.after)
      sum = sum?.add(delta) ?? new DeltaSum(delta)
      assert.deepEqual([sum.after, sum.seq, resultsIn(sum)], [0, client.state().seq, resultsIn(client.state())])
      this.judge()
    })
    client.onCheckpoint(({ position }) => assert.equal(position, this.judge()))
    return client
  }

  open(name: string, { isProxied = false, ...options }: QueryOptions & { isProxied?: boolean } = {}): Query {
    const [plain, narrowing] = queryOf(name)
    const query = isProxied
      ? this.client.query({ url: `${PROXY}/${name}`, ...options })
      : this.client.query(plain, { ...narrowing, ...options })
    this.queries.add(query)
    query.subscribe(() => this.judge())
    return query
  }

  close(query: Query) {
    this.queries.delete(query)
    query.close()
  }

  /** Commits a few changes. Values come from few choices, so that they often go back to what they were. */
  write() {
    const { random } = this
    this.database.commit((tables) => {
      for (let changes = 2 + random(3); changes > 0; changes--) {
        const [{ rows }, id] = [tables[random(3) ? "a" : "b"], `${random(8)}`]
        const fresh = { id, owner: random(2) ? "ada" : "ben", n: `${random(12)}`, note: [null, "x", "y"][random(3)]! }
        const column = (["owner", "n", "note"] as const)[random(3)]!
        if (random(7) === 0) rows.delete(id)
        else rows.set(id, { ...(rows.get(id) ?? fresh), [column]: fresh[column] })
      }
    })
  }

  /** Loses a row with no message, as a `TRUNCATE` does. */
  truncate(table: TableName) {
    this.database.commit(({ [table]: it }) => {
      it.generation++
      it.rows.delete([...it.rows.keys()][0]!)
    })
  }

  /** Lets everything through for a while, but for the requests that `isHeld` names. */
  async run(time = 1000, isHeld = (_: URL) => false) {
    for (const end = this.clock.now + time; this.clock.now < end;) {
      for (const request of [...this.engine.requests]) if (!isHeld(request.url)) request.answer()
      for (const link of [...this.engine.links]) {
        link.listen()
        link.advance()
        link.deliver()
      }
      await this.clock.pass(Math.min(time / 40, 1000))
    }
    this.judge()
  }

  /** Commits, and expects every open query to be live at that commit. */
  async agrees(time?: number) {
    this.write()
    await this.run(time)
    assert.deepEqual(
      Array.from(this.queries, (it) => it.error ?? it.status),
      Array.from(this.queries, () => "live"),
    )
    if (this.queries.size > 0) assert.equal(this.client.position, BigInt(this.database.head))
  }

  get firstSyncs(): number {
    return this.engine.log.filter((it) => typeof it === "string" && it.includes("offset=-1")).length
  }

  /** Returns the client's position. */
  judge(): bigint | undefined {
    if (this.errors.length > 0) throw this.errors[0]
    const { position } = this.client
    assert((position ?? 0n) >= this.#position, "the position went back")
    this.#position = position ?? 0n
    const { user } = this.client.state().resume
    for (const { key, status, rows } of this.queries) {
      if (status === "loading" || status === "error") assert.deepEqual(rows, [])
      else this.#compare(key, rows, user!, Number(position))
    }
    return position
  }

  #judgeSaved(saved: Delta) {
    for (const [key, rows] of resultsIn(saved))
      this.#compare(key, rows, saved.resume.user!, Number(saved.resume.cursor))
  }

  #compare(key: string, rows: readonly Row[], user: string, position: number) {
    const name = nameOf(key)
    assert(user && position >= 0, `${name} is shown at no position`)
    const shown = this.database.isOrdered(name) ? rows : [...rows].sort((a, b) => Number(a.id) - Number(b.id))
    assert.deepEqual(shown, this.database.result({ name, user: this.userIn(user) }, position), `${name} at ${position}`)
    this.judged++
  }

  /** Whose rows a resume token says they are. */
  userIn(user: string): string {
    return JSON.parse(user)[1]
  }

  /** Fails if the client has left anything running. */
  async end() {
    try {
      this.store.before = () => {}
      const closed = this.client?.close()
      for (const request of [...this.engine.requests]) request.answer()
      await this.clock.pass(3000)
      await closed
      assert.deepEqual([this.errors, this.engine.links.size, this.clock.timers.size], [[], 0, 0])
    } finally {
      this.clock.restore()
    }
  }
}

/** The options of a client whose token is no JWT, behind a gateway that exchanges it for one. */
export function throughGateway({ engine }: World, sub: string): Partial<ClientOptions> {
  const [token, jwt] = [`session-${sub}`, tokenOf(sub)]
  const fetch: ClientOptions["fetch"] = (url, init) => {
    const body = init.body && `${init.body}`.replaceAll(token, jwt)
    return engine.fetch(url, { ...init, body, headers: { authorization: `Bearer ${jwt}` } })
  }
  return { token, fetch, transport: "sse" }
}

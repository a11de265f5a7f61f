// An app's API on the model's database, tabs that write through it, and a judge of what they show.

import assert from "node:assert/strict"
import type { ClientOptions, Query, Row } from "../../src/index.js"
import type { SentWrite, Tables, Writes } from "../../src/writes.js"
import type { Browser, Tab } from "./browser.js"
import type { ModelRow } from "./database.js"

/** Every write has a mark of its own. It appends that to a row's note, so a note shows what was applied, and how often. */
interface Mark {
  id: string
  mark: number
  isBad?: boolean
}

const guesses = {
  mark(tables: Tables, { id, mark }: Mark) {
    const row = tables.get("mine", { id })
    if (row) tables.update("mine", { id, note: `${row.note} ${mark}` })
  },
}

export class App {
  /** In the order of their commits. */
  readonly decided: { mark: number; position: number; user: string }[] = []
  /** For each write: its user, whether it was saved, and the writes that its tab knew to be pending. */
  readonly made = new Map<number, { user: string; isSaved?: boolean; follows: number[] }>()
  readonly writers = new Map<Tab, Writer>()
  /** Decides what becomes of a request. `apply` is what the API does with it. */
  route = async (apply: () => Response): Promise<Response> => apply()

  constructor(readonly browser: Browser) {}

  open(user = "ada", options: Partial<ClientOptions> = {}, organizationClaims: string[] = []): Writer {
    const writer = new Writer(this, this.browser.open(user, [], options), organizationClaims)
    this.writers.set(writer.tab, writer)
    return writer
  }

  /** It answers a bad write as an API does that records no refusal by itself. */
  apply(write: SentWrite, token: string | undefined): Response {
    const { writer, number, afterIfChecked: after = write.after, args, refusal, user: author } = write
    const { database, engine } = this.browser.world
    const user = engine.authorize("/writers", token)?.user
    if (!user || user !== (author ?? user)) return new Response("", { status: 401 })
    const row = database.result({ name: "writers", user }).find((it) => it.writer === writer)
    if (Number(row?.number ?? 0) >= number) return new Response()
    if (Number(row?.number ?? 0) < after) return new Response("", { status: 409 })
    const { id, mark, isBad } = (args ?? { mark: Number(refusal!.split(" ").at(-1)) }) as Mark
    if (isBad) return Response.json({ refusal: `403 not ${mark}` }, { status: 403 })
    database.commit(({ a, writers }) => {
      const refusals = JSON.stringify({ ...JSON.parse(row?.refusals ?? "{}"), [number]: refusal })
      writers.rows.set(writer, {
        id: row?.id ?? `${writers.rows.size}`,
        owner: user,
        writer,
        number: `${number}`,
        refusals,
      } as ModelRow)
      if (a.rows.has(id)) a.rows.get(id)!.note += ` ${mark}`
    })
    this.decided.push({ mark, position: database.head, user })
    return new Response()
  }

  /** Each write was decided at most once, as its own user's, after those that it followed, and surely if it was saved. */
  judge() {
    const marks = this.decided.map(({ mark }) => mark)
    assert.equal(new Set(marks).size, marks.length, "a write was applied twice")
    for (const [mark, { user, isSaved, follows }] of this.made) {
      const at = marks.indexOf(mark)
      assert(at >= 0 || !isSaved, `write ${mark} was lost`)
      if (at < 0) continue
      assert.equal(this.decided[at]!.user, user)
      for (const earlier of follows) assert(marks.indexOf(earlier) < at, `write ${mark} overtook ${earlier}`)
    }
  }
}

export class Writer {
  readonly writes: Writes<typeof guesses>
  readonly queries: Record<string, Query> = {}
  readonly refusals: string[] = []

  constructor(
    private readonly app: App,
    readonly tab: Tab,
    organizationClaims: string[],
  ) {
    this.writes = tab.script.createWrites(tab.client, {
      organizationClaims,
      guesses,
      send: (write, { token }) => tab.awaited(app.route(() => app.apply(write, token))),
    })
    const saved = [...app.made].filter(([, { isSaved }]) => isSaved)
    this.#known = new Set(saved.map(([mark]) => mark))
    for (const name of ["mine", "notes", "least"]) {
      this.queries[name] = tab.client.query(name)
      this.queries[name].subscribe(() => this.#judge())
    }
    this.writes.subscribe(() => this.#judge())
    this.writes.onRefusal(({ message }) => this.refusals.push(message))
  }

  /** The writes that this tab must show: those that were saved before it opened, and any that it has had. */
  readonly #known: Set<number>

  get pending(): Mark[] {
    return this.writes.pending.map(({ args }) => args as Mark)
  }

  write(id: string, isBad = false) {
    const [{ made, decided, browser }, mark] = [this.app, this.app.made.size + 1]
    made.set(mark, { user: this.tab.user!, follows: this.pending.map((it) => it.mark) })
    const write = this.writes.run("mark", { id, mark, isBad })
    this.#known.add(mark)
    write.saved.then(() => Object.assign(made.get(mark)!, { isSaved: true })).catch(() => {})
    const check = (error?: unknown) => {
      if (/closed/.test(`${error}`)) return
      assert.equal(`${error}`, isBad ? `Refusal: 403 not ${mark}` : "undefined")
      assert(
        decided.some((it) => it.mark === mark),
        `write ${mark} is settled, and the API has never had it`,
      )
    }
    write.confirmed.then(check, check).catch((error) => browser.world.errors.push(error))
    return write
  }

  /** The rows are the database's at the tab's position, with the marks of just those writes that it lacks there. */
  #judge() {
    const [{ world }, { client, user }, { pending }] = [this.app.browser, this.tab, this]
    const position = Number(client.position)
    const isDecided = (mark: number) => this.app.decided.some((it) => it.mark === mark && it.position <= position)
    // A guess finds the table by its shape, so while that has no rows, only if an earlier guess has found it.
    const isMarked = ({ note }: Row) => pending.some(({ mark }) => `${note}`.endsWith(` ${mark}`))
    const isGuessed =
      this.queries.mine!.rows.length > 0 || Object.values(this.queries).some(({ rows }) => rows.some(isMarked))
    for (const [name, { status, rows }] of Object.entries(this.queries)) {
      if (status !== "live" && status !== "behind") continue
      for (const { mark } of pending) {
        assert(!isDecided(mark), `write ${mark} is both pending and in the rows`)
        assert.equal(this.app.made.get(mark)!.user, user)
        this.#known.add(mark)
      }
      for (const mark of this.#known) {
        const isShown = isDecided(mark) || pending.some((it) => it.mark === mark)
        assert(isShown || this.app.made.get(mark)!.user !== user, `write ${mark} has vanished`)
      }
      const expected = world.database
        .result({ name, user: user! }, position, client.state().resume.cursorCheck)
        .map((row) => {
          const marks = pending.flatMap(({ id, mark }) => (id === row.id && isGuessed ? mark : []))
          return marks.length > 0 ? { ...row, note: `${row.note} ${marks.join(" ")}` } : row
        })
      assert.deepEqual(name === "least" ? rows : [...rows].sort((a, b) => Number(a.id) - Number(b.id)), expected)
      world.judged++
    }
  }
}

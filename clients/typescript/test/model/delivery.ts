// An API with organizations and a synchronous standby, tabs that write through it, and a judge of this rule: a saved write is
// applied once, in order, as its author and in their organization, or the app is told why not. writing.ts judges what is shown.

import assert from "node:assert/strict"
import { claimsOf } from "../../src/identity.js"
import type { ClientOptions } from "../../src/index.js"
import type { SentWrite, Write, Writes, WritesOptions } from "../../src/writes.js"
import { Browser, type Tab } from "./browser.js"
import type { ModelRow } from "./database.js"
import { tokenOf, World } from "./world.js"

/** A token's claims. Without a `sub`, nobody is signed in. */
export type Session = { sub?: string; company?: string } & Record<string, unknown>
export type Route = (apply: () => Promise<Response>, write: SentWrite) => Promise<Response>

export const direct: Route = (apply) => apply()
export const offline = (): Promise<never> => Promise.reject(new TypeError("fetch failed"))

interface Made extends Pick<Session, "sub" | "company"> {
  /** The same user's writes that had been saved when it was made. */
  follows: number[]
  isSaved?: boolean
  /** The API refuses it, or the app has cancelled it. */
  mayBeRefused?: boolean
  /** `pending` listed it, and the app then erased the store. */
  isErased?: boolean
  /** The app has released it although it was overtaken. */
  isReleased?: boolean
  /** Once its cancellation is saved: the pages that were open, each of which may have had one request on its way. */
  unaware?: Set<Page>
}

export class Delivery {
  readonly pages = new Set<Page>()
  readonly made = new Map<number, Made>()
  applied: (Session & { mark: number; position: number })[] = []
  route = direct
  /** The API is that of an earlier release, which knows nothing of `madeAt`. */
  isEarlier = false
  /** What each handler throws, as while a grant is missing. */
  failure?: string
  /** While the standby is cut off: how far it has come, and the requests whose commits wait for it. */
  #standby?: { position: number; waiting: ((response: Response) => void)[] }

  constructor(readonly browser: Browser) {
    browser.records.after = () => {}
  }

  get marks(): number[] {
    return this.applied.map(({ mark }) => mark)
  }

  /** The owners of the records that hold writes. */
  get stored(): string[] {
    return [...this.browser.records.byOwner.keys()].filter((it) => /^writes .*(?<!floor|author|claims)$/.test(it))
  }

  open(session: Session, options: Partial<ClientOptions> = {}, more: Partial<WritesOptions<never>> = {}): Page {
    return new Page(this, session, options, more)
  }

  async apply(write: SentWrite, token: string | undefined): Promise<Response> {
    const { writer, number, args, refusal, user } = write
    const { madeAt, afterIfChecked: after = write.after }: Partial<SentWrite> = this.isEarlier ? {} : write
    const [{ database }, session] = [this.browser.world, (claimsOf(token) ?? {}) as Session]
    const { sub } = session
    if (!sub || sub !== (user ?? sub)) return new Response("", { status: 401 })
    const row = database.result({ name: "writers", user: sub }).find((it) => it.writer === writer)
    const [last, { mark = 0, isBad = false }] = [Number(row?.number ?? 0), (args ?? {}) as Partial<Mark>]
    if (last < after) return new Response("", { status: 409 })
    if (last < number) {
      const passes = (it: Record<string, unknown>) =>
        /^overtaking-/.test(`${it.writer}`) &&
        it.writer !== `overtaking-${writer}` &&
        Date.parse(`${it.written_at}`) > madeAt!
      if (database.result({ name: "writers", user: sub }).some(passes)) return new Response("", { status: 409 })
      if (isBad) return Response.json({ refusal: "bad" }, { status: 422 })
      const failing = args && this.failure ? { [number]: this.failure } : undefined
      const refusals = JSON.stringify({ ...JSON.parse(row?.refusals ?? "{}"), [number]: refusal, failing })
      if (failing && refusals === row?.refusals) return new Response("", { status: 500 })
      database.commit(({ writers }) => {
        const [id, written_at] = [row?.id ?? `${database.head}`, new Date(Date.now()).toISOString()]
        const next = { id, owner: sub, writer, number: `${failing ? last : number}`, refusals, written_at }
        writers.rows.set(`${sub} ${writer}`, next as ModelRow)
      })
      if (failing) return new Response("", { status: 500 })
      if (args) this.applied.push({ ...session, company: session.company ?? undefined, mark, position: database.head })
    }
    return this.#standby ? new Promise((resolve) => this.#standby!.waiting.push(resolve)) : new Response()
  }

  /** From now on the engine passes on commits that Postgres has not acknowledged. */
  cutOffStandby() {
    this.#standby ??= { position: this.browser.world.database.head, waiting: [] }
  }

  promoteStandby() {
    if (!this.#standby) return
    const [{ database, engine }, { position, waiting }] = [this.browser.world, this.#standby]
    this.#standby = undefined
    database.restore(position)
    this.applied = this.applied.filter((it) => it.position <= position)
    for (const link of engine.links) link.cut()
    for (const request of [...engine.requests]) request.answer(new Response("", { status: 503 }))
    for (const answer of waiting) answer(new Response("", { status: 500 }))
  }

  /** It is for when every author has come back, and nothing is pending. */
  judge() {
    const { marks } = this
    assert.equal(new Set(marks).size, marks.length, "a write was applied twice")
    for (const [mark, { sub, company, follows, isSaved, mayBeRefused, isErased }] of this.made) {
      const at = marks.indexOf(mark)
      assert(at >= 0 || !isSaved || mayBeRefused || isErased, `write ${mark} was lost`)
      if (at < 0) continue
      assert.equal(this.applied[at]!.sub, sub, `write ${mark} was applied as another user`)
      assert.equal(this.applied[at]!.company, company, `write ${mark} was applied in another organization`)
      for (const earlier of follows) {
        const { isErased, isReleased } = this.made.get(earlier)!
        assert(marks.indexOf(earlier) < at || isErased || isReleased, `write ${mark} overtook ${earlier}`)
      }
    }
  }
}

interface Mark {
  mark: number
  isBad: boolean
}

export class Page {
  readonly tab: Tab
  readonly writes: Writes
  /** What `onError` and `onRefusal` were given. */
  readonly told: string[] = []

  constructor(
    private readonly delivery: Delivery,
    /** Who is at this page. It gives the token, unless the options do. */
    public session: Session,
    options: Partial<ClientOptions>,
    more: Partial<WritesOptions<never>>,
  ) {
    const onError = (error: unknown) => void this.told.push(`${error}`)
    this.tab = delivery.browser.open(session.sub, [], { token: () => tokenFor(this.session), onError, ...options })
    this.writes = this.tab.script.createWrites(this.tab.client, {
      organizationClaims: [{ claim: "company", optional: true }],
      ...more,
      guesses: { mark() {} },
      send: (write, { token }) => {
        const mark = (write.args as Mark | undefined)?.mark
        // A page that has given up its store, and hears nothing from other tabs, cannot know of their cancellations.
        const isCutOff = delivery.browser.losesNewsOfWrites && this.told.some((it) => it.includes("sent without it"))
        if (delivery.made.get(mark!)?.unaware?.delete(this) === false && !isCutOff)
          delivery.browser.world.errors.push(
            new assert.AssertionError({ message: `write ${mark} was cancelled, and is sent` }),
          )
        return this.tab.awaited(delivery.route(() => delivery.apply(write, token), write))
      },
    }) as Writes
    this.writes.onRefusal(onError)
    delivery.pages.add(this)
  }

  get pending(): number[] {
    return this.writes.pending.map(({ args }) => (args as Mark).mark)
  }

  write(isBad = false): Write {
    const [{ made }, { sub, company }] = [this.delivery, this.session]
    const follows = [...made].flatMap(([mark, it]) => (it.isSaved && it.sub === sub ? mark : []))
    const record: Made = { sub, company, follows, mayBeRefused: isBad }
    const write = this.writes.run("mark", { mark: made.set(made.size + 1, record).size, isBad })
    write.saved.then(() => Object.assign(record, { isSaved: true })).catch(() => {})
    return write
  }

  cancel(mark: number) {
    const record = Object.assign(this.delivery.made.get(mark)!, { mayBeRefused: true })
    Promise.resolve(this.writes.cancel(this.writes.pending[this.pending.indexOf(mark)]!.id))
      .then(() => Object.assign(record, { unaware: new Set(this.delivery.pages) }))
      .catch(() => {})
  }

  /** Does with each held write what its user might: none is sent to another organization. */
  resolveHolds(choose: () => boolean) {
    for (const { id, args, reason } of this.writes.held) {
      const { mark } = Object(args) as Mark
      if (!["failing", "overtaken", "old"].includes(reason) || !this.pending.includes(mark)) continue
      if (choose()) this.cancel(mark)
      else {
        this.delivery.made.get(mark)!.isReleased ||= reason === "overtaken"
        this.writes.release(id)
      }
    }
  }

  become(session: Session) {
    this.session = session
    this.tab.client.refresh().catch(() => {})
  }

  /** Looks at `pending`, and signs out whatever it lists. */
  erase() {
    for (const mark of this.pending) this.delivery.made.get(mark)!.isErased = true
    this.delivery.pages.delete(this)
    const crash = () => this.tab.crash()
    this.tab.client.close({ erase: true }).then(crash, crash)
  }

  crash() {
    this.delivery.pages.delete(this)
    this.tab.crash()
  }
}

export const tokenFor = ({ sub, ...claims }: Session): string | undefined =>
  sub && tokenOf(sub, { company: null, ...claims })

export async function deliver<Result>(
  seed: number,
  script: string,
  use: (delivery: Delivery, world: World) => Promise<Result>,
): Promise<Result> {
  const world = new World(seed)
  const browser = new Browser(world, script)
  try {
    world.start()
    const result = await use(new Delivery(browser), world)
    await browser.end()
    await world.end()
    return result
  } finally {
    // After a failure they would go on with real timers.
    for (const tab of browser.tabs) tab.crash()
    world.clock.restore()
  }
}

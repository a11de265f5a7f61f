// Keeps queries as they close, shows their rows while the engine has sent none, and has the engine check them.
//
// It does not decide whose rows are whose. It keeps them under the client's session, and shows them only while their label
// is the client's own. Nothing that it holds becomes exact without the engine: a kept query resumes like any other.

import type { Client } from "../api.js"
import type { QueryKey } from "../delta.js"
import { copyOf } from "../growth.js"
import { encode } from "../keys.js"
import type { ClientParts } from "../parts.js"
import type { LocalRows, QueryCache } from "../query.js"
import { resultKeys } from "../related.js"
import type { State } from "../state.js"
import { sleep } from "../timing.js"
import { PIN } from "../writes/definition.js"
import { answerOf, merged } from "./answers.js"
import { Kept, type KeptQuery, type Limits } from "./kept.js"

/** All times are in milliseconds. How long a client that is not live waits for the engine before it reads all that is kept. */
const ENGINE_TIME = 300
/** A query whose kept rows have not been read by then is downloaded. */
const STORE_TIME = 2000
/** An absence this long makes a check of every kept query due. A shorter one, as when a node is lost, must add no load. */
const ABSENCE = 3000
/** A live client hears from the engine far more often, so after this long with no news the device has been asleep. */
const SLEEP = 60_000
/** They are also checked this often while the client stays live, and a check that has failed is repeated this often. */
const [CHECK_INTERVAL, RETRY_INTERVAL] = [3_600_000, 60_000]
/** Checks are made one at a time, with a pause of at least this, and of four times as long as the last one took. */
const CHECK_PAUSE = 250
const CHECK_PATIENCE = 30_000

/** A query that is `local` and has no rows from the engine. */
interface Want {
  /** Whether it is known if the query itself is kept. */
  isSought: boolean
  /** Parsed, and raw. */
  readonly answers: ({ basis: unknown[]; rows?: LocalRows } | undefined)[]
}

export class CachedQueries implements QueryCache {
  #kept?: Kept
  #wasWriting = false
  readonly #wants = new Map<QueryKey, Want>()
  /** It changes when kept rows have been read or dropped. */
  #revision = 0
  #held?: { basis: unknown[]; state: State }
  /** Whether all that is kept has been read, since the client was last live. */
  #reading?: { isDone: boolean }
  /** The queries that were last checked before this time are due. */
  #dueBefore = 0
  #awaySince? = -Infinity
  #publishedAt = -Infinity
  readonly #attempts = new WeakMap<KeptQuery, number>()
  /** The query that is open only to be checked. */
  #checked?: KeptQuery
  #isChecking = false
  readonly #closed = new AbortController()

  constructor(
    private readonly client: Client,
    private readonly parts: ClientParts,
    private readonly limits: Limits,
  ) {
    client.onClose(() => {
      this.#closed.abort()
      this.#kept = this.#held = undefined
      this.#wants.clear()
    })
  }

  closing(key: QueryKey) {
    const [kept, { state }] = [this.#present(), this.parts.core]
    const saved = state.results.get(key)?.saved
    if (
      !saved ||
      !kept?.session.isWriting ||
      !this.parts.ownership.vouchesFor(key, state.resume) ||
      key.includes(encode(PIN)) ||
      // The user has changed during its check, and its values are the former user's.
      (this.#checked?.key === key && !kept.get(key))
    )
      return
    const changes = new Map(
      resultKeys(key, saved).map((part) => {
        const result = state.results.get(part)!
        return [part, { saved: result.saved, edits: copyOf(result, state.rows).edits, isWhole: true }]
      }),
    )
    const usedAt = this.#checked?.key === key ? this.#checked.usedAt : Date.now()
    kept.add(key, { changes, resume: state.resume }, { usedAt, checkedAt: this.#isLive ? Date.now() : 0 })
    this.#revision++
  }

  recall(key: QueryKey): Promise<State | undefined> | undefined {
    const kept = this.#present()
    if (!kept || (kept.isListed && !kept.get(key))) return
    const ended = new AbortController()
    const reading = kept.idle().then(async () => {
      const query = kept.get(key)
      const state = query && (await kept.load(query))
      // The engine tells whether other claims give the same rows.
      const isUsable = kept === this.#present() && state?.resume.user === (this.parts.token.user ?? kept.session.user)
      return isUsable ? state : undefined
    })
    const tooSlow = sleep(STORE_TIME, ended.signal).then(() => undefined)
    return Promise.race([reading, tooSlow]).finally(() => ended.abort())
  }

  answer(key: QueryKey, isRaw: boolean): LocalRows | undefined {
    const { core, host, options } = this.parts
    const [kept, { overlay }] = [this.#present(), host]
    const want = this.#wants.get(key) ?? this.#want(key, kept)
    if (!want.isSought || overlay?.isLoading) return
    const states = (kept?.all ?? [])
      .sort((a, b) => Number(b.state?.resume.cursor ?? 0) - Number(a.state?.resume.cursor ?? 0))
      .flatMap(({ key, state }) => (state && this.parts.ownership.vouchesFor(key, state.resume) ? state : []))
    const rows = [core.state.seq, ...states]
    const basis = [...rows, overlay?.revision, this.#revision]
    const known = want.answers[Number(isRaw)]
    if (known && isSame(known.basis, basis)) return known.rows
    if (!this.#held || !isSame(this.#held.basis, rows))
      this.#held = { basis: rows, state: merged([core.state, ...states]) }
    const answer = answerOf(key, this.#held.state, { isRaw, parsers: options.parsers ?? {}, overlay })
    // That no row is held is worth showing only when no more are about to come.
    const isPremature = answer?.status === "partial" && answer.rows.length === 0 && !this.#reading?.isDone
    want.answers[Number(isRaw)] = { basis, rows: isPremature ? undefined : answer }
    return isPremature ? undefined : answer
  }

  get isInUse(): boolean {
    return this.#wants.size > 0
  }

  published() {
    const [kept, { core, network }] = [this.#present(), this.parts]
    if (this.#wants.size > 0) {
      const open = this.parts.open()
      for (const key of this.#wants.keys())
        if (!open.has(key) || core.status(key) !== "loading") this.#wants.delete(key)
    }
    // The engine's rows take the place of the kept ones, and its refusal does too.
    for (const query of kept?.session.isWriting ? kept.all : []) {
      if (core.status(query.key) !== "loading" && query !== this.#checked) kept!.drop(query)
    }
    if (this.#wants.size === 0) this.#held = undefined
    if (Math.abs(Date.now() - this.#publishedAt) > SLEEP) this.#awaySince = -Infinity
    this.#publishedAt = Date.now()
    if (!this.#isLive) {
      if (network.reachability.isPaused) this.#awaySince = -Infinity
      this.#awaySince ??= Date.now()
      return
    }
    if (Math.abs(Date.now() - (this.#awaySince ?? Date.now())) >= ABSENCE) this.#dueBefore = Date.now()
    if (this.#reading) this.#revision++
    this.#awaySince = this.#reading = undefined
    if (this.#wants.size === 0) kept?.unload()
    if (kept?.session.isWriting) void this.#check(kept)
  }

  /** Resolves when the queries that have been closed so far are in the store. */
  async saved() {
    await this.#kept?.idle()
  }

  get #isLive(): boolean {
    return this.client.status === "live"
  }

  #present(): Kept | undefined {
    const session = this.#closed.signal.aborted ? undefined : this.parts.session()
    const isNew = session !== this.#kept?.session
    if (isNew) {
      this.#kept = session && new Kept(session, this.limits)
      this.#held = this.#reading = undefined
      this.#awaySince = -Infinity
      this.#wants.clear()
    }
    // Another tab has been changing the store until this one leads.
    if (isNew || (session?.isWriting && !this.#wasWriting)) void this.#kept?.list().then(() => this.#changed())
    this.#wasWriting = session?.isWriting ?? false
    return this.#kept
  }

  #want(key: QueryKey, kept: Kept | undefined): Want {
    const isKnown = !kept || (kept.isListed && kept.session.isWriting)
    const want: Want = { isSought: isKnown && (!kept?.get(key) || kept.get(key)!.state !== undefined), answers: [] }
    this.#wants.set(key, want)
    this.parts.ownership.watch()
    void (async () => {
      await (isKnown || kept.list())
      const query = kept?.get(key)
      await (query && kept!.load(query))
      want.isSought = true
      this.#changed()
      while (this.#wants.get(key) === want && !this.#closed.signal.aborted) {
        await sleep(ENGINE_TIME, this.#closed.signal)
        if (this.#wants.get(key) === want && !this.#isLive && (await this.#readAll(kept))) return
      }
    })()
    return want
  }

  async #readAll(kept: Kept | undefined): Promise<boolean> {
    this.#reading ??= { isDone: false }
    const reading = this.#reading
    for (const query of kept?.all ?? []) if (reading === this.#reading) await kept!.load(query)
    reading.isDone = true
    this.#changed()
    return reading === this.#reading
  }

  /** Rows have been read, which may have taken long enough for the user to change. */
  #changed() {
    this.#revision++
    if (this.#closed.signal.aborted) return
    if (this.#wants.size > 0) this.#kept?.session.admits(undefined)
    this.parts.dispatch(() => {})
  }

  /** Opens and closes each query that is due, which keeps it again with its present rows, or drops it. */
  async #check(kept: Kept) {
    if (this.#isChecking) return
    const since = (time = -Infinity) => Math.abs(Date.now() - time)
    const isDue = (query: KeptQuery) =>
      (query.checkedAt < this.#dueBefore || since(query.checkedAt) > CHECK_INTERVAL) &&
      since(this.#attempts.get(query)) > RETRY_INTERVAL &&
      !this.parts.core.queries.has(query.key)
    const triedAt = (query: KeptQuery) => Math.max(query.checkedAt, this.#attempts.get(query) ?? 0)
    const mayGoOn = () => kept === this.#present() && kept.session.isWriting && this.#isLive
    kept.trim()
    this.#isChecking = true
    for (let pause = CHECK_PAUSE; kept.all.some(isDue);) {
      await sleep(pause, this.#closed.signal)
      // The longest overdue goes first, or short visits would never get to it.
      const [due] = kept.all.filter(isDue).sort((a, b) => triedAt(a) - triedAt(b))
      if (!due || !mayGoOn()) break
      const [began, ended] = [Date.now(), new AbortController()]
      this.#attempts.set(due, began)
      this.#checked = due
      // It has no patience, since the app's queries must never wait for its refetch.
      const query = this.parts.host.open(due.key, true, 0)
      await Promise.race([query.ready.catch(() => {}), sleep(CHECK_PATIENCE, ended.signal)])
      ended.abort()
      const isAnswered = this.parts.core.status(due.key) !== "loading"
      // The new copy is written first, so that closing the page never leaves neither.
      query.end(0)
      if (isAnswered) kept.drop(due)
      this.#checked = undefined
      pause = Math.max(CHECK_PAUSE, 4 * Math.min(since(began), CHECK_PATIENCE))
    }
    this.#isChecking = false
  }
}

const isSame = (a: readonly unknown[], b: readonly unknown[]) =>
  a.length === b.length && a.every((it, at) => it === b[at])

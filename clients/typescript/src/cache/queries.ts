// Keeps queries as they close, shows their rows while the engine has sent none, and hides those that have been seen to leave.
//
// It does not decide whose rows are whose. It keeps them under the client's session, and shows them only while their label
// is the client's own. Nothing that it holds becomes exact without the engine: a kept query resumes like any other.

import type { Client } from "../api.js"
import type { Delta, QueryKey, ResumeToken, RowKey, TextRow } from "../delta.js"
import { encode, isPersonal } from "../keys.js"
import { vouchesFor } from "../owner.js"
import type { ClientParts } from "../parts.js"
import type { LocalRows, QueryCache } from "../query.js"
import { isRelationKey, resultKeys } from "../related.js"
import type { Changes, State } from "../state.js"
import { sleep } from "../timing.js"
import { PIN } from "../writes/definition.js"
import { Answer } from "./answers.js"
import { Checks } from "./checks.js"
import { departuresFrom, stillHeld } from "./departures.js"
import { Kept, type KeptQuery, type Limits } from "./kept.js"
import { changesOf, copied, merged } from "./states.js"

/** All times are in milliseconds. How long a client that is not live waits for the engine before it reads all that is kept. */
const ENGINE_TIME = 300
/** A query whose kept rows have not been read by then is downloaded. */
const STORE_TIME = 2000

/** A query that is `local` and has no rows from the engine. */
interface Want {
  /** Whether it is known if the query itself is kept. */
  isSought: boolean
  /** The states from which `answer` was made. */
  basis?: unknown[]
  answer?: Answer
}

export class CachedQueries implements QueryCache {
  #kept?: Kept
  #checks?: Checks
  /** The checks of former sessions, whose queries may have yet to close. */
  #formerChecks?: Checks
  #wasWriting = false
  /** The queries that had rows in the last state. */
  #shown = new Set<QueryKey>()
  readonly #wants = new Map<QueryKey, Want>()
  #held?: { basis: unknown[]; state: State }
  /** Whether all that is kept has been read, since the client was last live. */
  #reading?: { isDone: boolean }
  readonly #closed = new AbortController()

  constructor(
    private readonly client: Client,
    private readonly parts: ClientParts,
    private readonly limits: Limits,
  ) {
    client.onClose(() => {
      this.#closed.abort()
      this.#present()
    })
  }

  closing(key: QueryKey) {
    const [kept, { state }] = [this.#present(), this.parts.core]
    const saved = state.results.get(key)?.saved
    if (
      !saved ||
      !kept?.session.isWriting ||
      !this.#isOwners(key, state.resume) ||
      key.includes(encode(PIN)) ||
      // The user has changed during its check, and its values are the former user's.
      this.#formerChecks?.checked(key)
    )
      return
    // One that is still open is being refused or refetched.
    const isCurrent = this.#isLive && !this.parts.core.queries.has(key)
    const times = { usedAt: this.#checks!.checked(key)?.usedAt ?? Date.now(), checkedAt: isCurrent ? Date.now() : 0 }
    const changes = changesOf(state, resultKeys(key, saved))
    // The saved rows of the writers say which guesses are laid over kept rows, so they must never be the older.
    const ahead = this.parts.host.overlay && (() => kept.session.writeRows())
    kept.add(key, { changes, resume: state.resume }, times, ahead)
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
    const { core, host } = this.parts
    if (!this.#isWanted(key)) return
    const kept = this.#present()
    const want = this.#wants.get(key) ?? this.#want(key, kept)
    if (!want.isSought || host.overlay?.isLoading) return
    // Newer rows of other queries would take a confirmed write's guess away before this query has its result.
    const isPinned = want.answer?.hasConfirmedGuesses && this.#isOwners(key, want.answer.label)
    if (!isPinned) this.#renew(key, want, kept)
    const rows = want.answer?.rows(isRaw)
    if (rows?.status !== "partial") return rows
    // That no row is held is worth showing only when no more are about to come. Other queries' rows must not hide a mistake.
    const isPremature = rows.rows.length === 0 && !this.#reading?.isDone
    return isPremature || (core.status(key) === "error" && core.error(key)?.status === 400) ? undefined : rows
  }

  get isInUse(): boolean {
    return this.#wants.size > 0
  }

  advanced(delta: Delta, changes: Changes) {
    const [kept, { core }] = [this.#present(), this.parts]
    if (!kept) return
    const { state } = core
    const textOf = (row: RowKey) => delta.rows.get(row)?.before ?? state.rows.get(row)!.text
    const leftNow = (part: QueryKey) =>
      [...(delta.members.get(part) ?? [])].flatMap(([row, place]): Left => (place === null ? [[row, textOf(row)]] : []))
    const parts = [...delta.members.keys(), ...delta.queries.keys()]
    for (const key of new Set(parts.map((part) => part.split("#")[0]!))) {
      if (!state.results.has(key)) {
        const own = parts.filter((part) => part === key || part.startsWith(`${key}#`))
        if (core.queries.get(key)?.isLost) this.#hide(own.flatMap(leftNow).map(([row]) => row))
        continue
      }
      this.#hide(departuresFrom(key, state, leftNow))
      const former = changes.get(key)?.isWhole ? kept.get(key) : undefined
      if (former?.state) this.#hide(departuresFrom(key, state, leftSince(former.state, state)), former)
      // A refetch may be a migration's, after which kept rows have other columns.
      else if (changes.get(key)?.isWhole && this.#shown.has(key)) this.#checks!.suspect()
    }
    this.#shown = new Set([...state.results.keys()].filter((key) => !isRelationKey(key)))
  }

  published() {
    const [kept, { core }] = [this.#present(), this.parts]
    if (this.#wants.size > 0) {
      const open = this.parts.open()
      for (const key of this.#wants.keys()) if (!open.has(key) || !this.#isWanted(key)) this.#wants.delete(key)
    }
    if (this.#wants.size === 0) this.#held = undefined
    // The engine's rows take the place of the kept ones, and its verdict does too. No other refusal does.
    for (const query of kept?.session.isWriting ? kept.all : []) {
      const isLost = core.queries.get(query.key)?.isLost
      if (isLost) this.#hide([...(query.state?.rows.keys() ?? [])], query)
      if (isLost || (core.state.results.has(query.key) && !this.#checks!.checked(query.key))) kept!.drop(query)
    }
    this.#checks?.published()
    if (!this.#isLive) return
    this.#reading = undefined
    if (this.#wants.size === 0) kept?.unload((key) => core.queries.has(key))
  }

  /** Resolves when the queries that have been closed so far are in the store. */
  async saved() {
    await this.#kept?.idle()
  }

  get #isLive(): boolean {
    return this.client.status === "live"
  }

  /** Whether a query's rows from another position may be shown. */
  #isOwners(key: QueryKey, label: ResumeToken): boolean {
    const [{ isInDoubt, owner }, { results, resume }] = [this.parts.ownership, this.parts.core.state]
    return !isInDoubt && vouchesFor(owner, label, isPersonal(key), results.size > 0 ? resume : undefined)
  }

  #isWanted(key: QueryKey): boolean {
    const { core } = this.parts
    return !core.state.results.has(key) && !core.queries.get(key)?.isLost
  }

  #present(): Kept | undefined {
    const session = this.#closed.signal.aborted ? undefined : this.parts.session()
    const isNew = session !== this.#kept?.session
    if (isNew || this.#closed.signal.aborted) {
      const kept = session && new Kept(session, this.limits)
      this.#checks?.end()
      this.#formerChecks = this.#checks ?? this.#formerChecks
      this.#checks = kept && new Checks(this.client, this.parts, kept, () => kept === this.#present())
      this.#kept = kept
      this.#held = this.#reading = undefined
      this.#wants.clear()
    }
    // Another tab has been changing the store until this one leads.
    if (isNew || (session?.isWriting && !this.#wasWriting)) void this.#kept?.list().then(() => this.#changed())
    this.#wasWriting = session?.isWriting ?? false
    return this.#kept
  }

  /** `source` is the kept query that they have left, if they have not left a live one. */
  #hide(rows: RowKey[], source?: KeptQuery) {
    if (rows.length === 0) return
    const departures = stillHeld(rows, this.parts.core.state)
    for (const want of this.#wants.values()) if (want.answer?.shows(departures)) want.answer = want.basis = undefined
    // A check is part of a round already.
    if (!source || !this.#checks!.checked(source.key)) this.#checks!.suspect()
    this.#kept!.hide(departures, source)
  }

  #renew(key: QueryKey, want: Want, kept: Kept | undefined) {
    const { core, host, options } = this.parts
    const states = (kept?.all ?? [])
      .sort((a, b) => Number(b.state?.resume.cursor ?? 0) - Number(a.state?.resume.cursor ?? 0))
      .flatMap((query) => (query.state && this.#isOwners(query.key, query.state.resume) ? kept!.shown(query) : []))
    const hasGuesses = host.overlay?.hasGuesses
    const basis = [core.state.seq, hasGuesses, ...states]
    if (want.basis && isSame(want.basis, basis)) return
    if (!this.#held || !isSame(this.#held.basis, basis)) {
      // The published state changes in place, and guesses may have to outlast that.
      const live = hasGuesses ? copied(core.state) : core.state
      this.#held = { basis, state: merged([live, ...states]) }
    }
    const own = states.find(({ results }) => results.has(key))
    let held = this.#held.state
    // A migration has come between its rows and some of the others. The guesses still need those of the writers.
    if (own && !held.results.has(key)) {
      const open = [...core.state.results].filter(([key]) => !isRelationKey(key))
      held = merged([own, ...open.map(([key, { saved }]) => copied(core.state, resultKeys(key, saved)))])
    }
    want.basis = basis
    want.answer = Answer.of(
      key,
      held,
      !kept?.get(key)?.left,
      options.parsers ?? {},
      hasGuesses ? host.overlay : undefined,
    )
  }

  #want(key: QueryKey, kept: Kept | undefined): Want {
    const isKnown = !kept || (kept.isListed && kept.session.isWriting)
    const want: Want = { isSought: isKnown && (!kept?.get(key) || kept.get(key)!.state !== undefined) }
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
    if (this.#closed.signal.aborted) return
    if (this.#wants.size > 0) this.#kept?.session.admits(undefined)
    this.parts.dispatch(() => {})
  }
}

type Left = [RowKey, TextRow][]

/** The rows that a result had in the `former` state and lacks in the `present` one. */
const leftSince = (former: State, present: State) => (part: QueryKey) =>
  [...(former.results.get(part)?.members.keys() ?? [])].flatMap(
    (row): Left => (present.results.get(part)!.members.has(row) ? [] : [[row, former.rows.get(row)!.text]]),
  )

const isSame = (a: readonly unknown[], b: readonly unknown[]) =>
  a.length === b.length && a.every((it, at) => it === b[at])

// A tab that follows holds a copy of the leader's whole state, with its cursor, so it can lead at any moment.
//
// It applies a report only if it has applied the one before, or if the report is a whole state that takes nothing back
// from what the tab has shown. Otherwise it keeps its rows, which are exact at their own position.

import { QueryError } from "../api.js"
import type { QueryKey } from "../delta.js"
import { claimsOf } from "../identity.js"
import { resultKeys } from "../related.js"
import type { Advance } from "../state.js"
import type { Timer } from "../timing.js"
import { isHidden, type Report, type Request } from "./messages.js"
import type { Session } from "./session.js"

/** In milliseconds. Time is counted in ticks, so that a tab that was itself frozen does not blame the leader. */
const TICK = 250
/** How many ticks a leader may be silent, and how many it may be of no use. */
const [SILENT_TICKS, USELESS_TICKS] = [4, 8]
/** A leader that still answers after so many ticks has done the work of taking over. */
const SETTLING_TICKS = 4
const REPORTS_PER_REQUEST = 100

const hasPassed = (expiry = Infinity) => expiry * 1000 <= Date.now()

const statusesIn = ({ missing, denial }: Report) => [denial, ...missing.values()].map((it) => it?.status)

export interface FollowerEvents {
  send(request: Request): void
  takeOver(): void
  /** How many times longer than usual a leader is given. */
  leniency(): number
}

export class Follower {
  /** The last report that was applied, unless one has been missed since. */
  #last?: { run: string; number: number }
  /**
   * The only tab whose reports count. One that was deposed while frozen answers old requests when it wakes, and takes its
   * rows for live although a restore of Postgres may have undone them.
   */
  #leader?: string
  /** The run in place of which the whole state has been asked for. */
  #abandoned?: string
  #version = 0
  #wholes = 0
  #saves = 0
  #opened: QueryKey[] = []
  #isSending = false
  #savers: { saves: number; settle(outcome?: Promise<void>): void }[] = []
  #timer?: Timer
  #silence = 0
  /** The ticks since this tab met the leader. */
  #age = 0
  /** For how many ticks this tab might have done better than the leader. */
  #uselessness?: number
  /** Whether this tab has led since the leader was last well. If so, it would do no better. */
  #hasTried = false
  /** Whether its own token was then refused. If not, it would do better than a leader whose token is. */
  #wasDenied = false
  #isTakingOver = false
  #denial?: QueryError

  constructor(
    private readonly session: Session,
    private readonly tab: string,
    private readonly events: FollowerEvents,
  ) {}

  start() {
    const { core, open } = this.session.client
    if (core.isLeading)
      this.#wasDenied = core.isDenied || [...open().keys()].some((key) => core.error(key)?.status === 401)
    this.#isTakingOver = false
    clearTimeout(this.#timer)
    ;[this.#silence, this.#age, this.#uselessness] = [0, 0, undefined]
    this.#timer = setTimeout(() => this.#tick(), TICK * (1 + Math.random()))
    this.#send()
  }

  /** Introduces the tab to a new leader. */
  greet(leader: string) {
    this.#leader = leader
    if (this.#timer) this.start()
  }

  /** That tab has found that it does not lead. */
  forget(leader: string) {
    if (this.#leader === leader) this.#leader = undefined
  }

  /** The leader is alive, though it has nothing to report yet. */
  heard() {
    this.#silence = this.#age = 0
  }

  /** `saved` takes the leader's place for those who wait. */
  stop(saved: () => Promise<void>) {
    clearTimeout(this.#timer)
    this.#timer = this.#last = this.#leader = undefined
    this.#hasTried = true
    for (const { settle } of this.#savers.splice(0)) settle(saved())
  }

  changed(opened?: QueryKey) {
    this.#version++
    if (opened && this.#timer) this.#opened.push(opened)
    this.#send()
  }

  saved(): Promise<void> {
    this.#send()
    return new Promise((settle) => this.#savers.push({ saves: ++this.#saves, settle }))
  }

  take(report: Report) {
    const { run, number, changes, resume, isLive, isCheckpoint, saved } = report
    if (!this.#timer) return
    this.#leader ??= report.leader
    if (report.leader !== this.#leader || !this.session.admits(changes.size > 0 ? resume.user : undefined)) return
    this.session.follow()
    this.#silence = 0
    // What the engine does to a leader for its expired token is not this tab's to show.
    const { token } = this.session.client
    const isDenied = statusesIn(report).includes(401)
    const hasBetterToken = token.text !== undefined && !this.#hasExpired && this.#outlasts(report, isDenied)
    if (!this.session.organization.admits(report.author, hasBetterToken)) return
    if (hasBetterToken) {
      if (!this.#isTakingOver) this.events.takeOver()
      this.#isTakingOver = true
      this.#last = undefined
      return
    }
    const mayHaveBetterToken = (isDenied || hasPassed(report.expiry)) && token.answers + token.misses === 0
    const isNext = run === this.#last?.run && number === this.#last.number + 1 && !this.#hasCrossed(report)
    const isWelcome = isNext || this.#losesNothingBy(report)
    const isApplied = isNext || (isWelcome && number === 0)
    this.#last = isApplied ? { run, number } : undefined
    if (isWelcome && !isApplied && this.#abandoned !== run) {
      this.#abandoned = run
      this.#wholes++
      this.#send()
    } else if (number % REPORTS_PER_REQUEST === REPORTS_PER_REQUEST - 1) this.#send()
    const own = new Map(isApplied ? changes : [])
    const { results } = this.session.client.core.state
    if (isApplied && number === 0) for (const key of results.keys()) if (!own.has(key)) own.set(key, null)
    if (report.version === this.#version && !mayHaveBetterToken) this.#copyFailures(report, own)
    if (report.denial?.message !== this.#denial?.message)
      this.#denial = report.denial && new QueryError(report.denial.message, report.denial.status)
    const place = isApplied && { resume, isLive, isCheckpoint }
    this.session.client.dispatch({ type: "copy", changes: own, denial: this.#denial, ...place })
    this.#uselessness = this.#isLeaderStuck(report) || (isLive && !isWelcome) ? (this.#uselessness ?? 0) : undefined
    while (saved && this.#savers[0] && this.#savers[0].saves <= saved.saves) {
      this.#savers.shift()!.settle(saved.error ? Promise.reject(new Error(saved.error)) : undefined)
    }
  }

  /** Adds to `changes` the withdrawal of the queries that the leader has given up. */
  #copyFailures({ missing }: Report, changes: Map<QueryKey, Advance | null>) {
    for (const [key, query] of this.session.client.core.queries) {
      const failure = missing.get(key)
      const saved = this.session.client.core.state.results.get(key)?.saved
      if (failure?.isFinal) for (const part of resultKeys(key, saved)) changes.set(part, null)
      if (failure?.message !== query.error?.message)
        query.error = failure && new QueryError(failure.message, failure.status)
      query.refusals = failure?.isFinal ? 1 : 0
      query.isLost = failure?.isFinal && !failure.isOutage
    }
  }

  /** Whether the leader has closed a query before hearing that this tab has opened it, and so is showing it. */
  #hasCrossed({ changes, version, missing }: Report): boolean {
    if (version === this.#version) return false
    return [...this.session.client.open().keys()].some((key) => changes.get(key) === null && !missing.has(key))
  }

  /** A later position counts only once the engine has confirmed it, since a restore of Postgres may have undone it. */
  #losesNothingBy({ resume, isLive, isInDoubt, version, missing }: Report): boolean {
    const { results, resume: own } = this.session.client.core.state
    if (results.size === 0) return true
    // The leader may just have come back from another organization.
    if (isInDoubt && !this.session.client.ownership.isInDoubt) return false
    if (version !== this.#version || [...missing].some(([key, it]) => results.has(key) && !it?.isFinal)) return false
    if (resume.cursor === own.cursor && resume.cursorCheck === own.cursorCheck) return true
    return isLive && BigInt(resume.cursor!) >= BigInt(own.cursor!)
  }

  /** The fault may be the leader's own, such as a token that has expired, or timers that hardly run. */
  #isLeaderStuck(report: Report): boolean {
    if (this.session.client.network.reachability.isPaused) return false
    if (report.isPaused) return true
    const hasRows = this.session.client.core.state.results.size > 0
    const statuses = statusesIn(report)
    const isUnwell = statuses.includes(401) || statuses.includes(503) || (hasRows && !report.isLive)
    if (report.isLive && !isUnwell && report.missing.size === 0) this.#hasTried = this.#wasDenied = false
    if (!isUnwell || isHidden() || (this.#hasExpired && !hasPassed(report.expiry))) return false
    return report.isHidden || !this.#hasTried || (statuses.includes(401) && !this.#wasDenied)
  }

  /** The device's clock may be behind, so the engine's denial counts too, unless this tab has had one itself. */
  #outlasts({ expiry = Infinity }: Report, isDenied: boolean): boolean {
    const own = claimsOf(this.session.client.token.text)?.exp ?? 0
    return hasPassed(expiry) || (isDenied && !this.#wasDenied && own > expiry)
  }

  get #hasExpired(): boolean {
    return hasPassed(claimsOf(this.session.client.token.text)?.exp)
  }

  #tick() {
    this.#timer = setTimeout(() => this.#tick(), TICK)
    const leniency = this.events.leniency()
    if (this.#uselessness !== undefined) this.#uselessness++
    // Taking over can keep a tab busy, and would keep the next as busy. A leader that falls silent later has frozen.
    const isSettled = this.#age++ - this.#silence >= SETTLING_TICKS
    const isSilent = ++this.#silence > SILENT_TICKS * (isSettled ? 1 : leniency)
    if (isSilent || (this.#uselessness ?? 0) > USELESS_TICKS * leniency) {
      ;[this.#silence, this.#age, this.#uselessness] = [0, 0, undefined]
      this.events.takeOver()
    } else if (this.#silence > 1) this.#send()
  }

  #send() {
    if (this.#isSending) return
    this.#isSending = true
    queueMicrotask(() => {
      this.#isSending = false
      if (!this.#timer) return
      this.events.send({
        type: "request",
        tab: this.tab,
        version: this.#version,
        queries: this.session.client.open(),
        opened: this.#opened.splice(0),
        wholes: this.#wholes,
        saves: this.#saves,
      })
    })
  }
}

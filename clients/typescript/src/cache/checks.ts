// Has the engine check kept queries. A check opens a query and closes it again, which keeps it with its present rows.

import type { Client } from "../api.js"
import type { QueryKey } from "../delta.js"
import type { ClientParts } from "../parts.js"
import { sleep } from "../timing.js"
import type { Kept, KeptQuery } from "./kept.js"

/** All times are in milliseconds. An absence this long makes every check due. A shorter one, as when a node is lost, must add no load. */
const ABSENCE = 3000
/** A live client hears from the engine far more often, so after this long with no news the device has been asleep. */
const SLEEP = 60_000
/** Queries are also checked this often while the client stays live, and a check that has failed is repeated this often. */
const [CHECK_INTERVAL, RETRY_INTERVAL] = [3_600_000, 60_000]
/** The pause before a check is at least this, and four times as long as the last one took if that succeeded. */
const CHECK_PAUSE = 250
/** A check that takes longer goes on beside the next, up to so many at once. */
const [TURN_TIME, MOST_AT_ONCE] = [1000, 3]
/** Rows may leave a live query all the time. That causes so many checks at once, and then one in so many milliseconds. */
const [BURST, BURST_INTERVAL] = [100, 10_000]

const since = (time = -Infinity) => Math.abs(Date.now() - time)

export class Checks {
  /** The queries that were last checked before this time are due. */
  #dueBefore = 0
  /** So are those before this one, as far as the budget goes. */
  #suspectBefore = 0
  #budget = { checks: BURST, at: Date.now() }
  #awaySince? = -Infinity
  #publishedAt = -Infinity
  /** Whether a query has been refused for good. That shows that the engine answers, though the client may never be live. */
  #wasRefused = false
  /** Whether writes that were pending at the end of an absence may still be. */
  #hasOfflineWrites = false
  readonly #attempts = new WeakMap<KeptQuery, number>()
  readonly #running = new Map<QueryKey, { query: KeptQuery; finish(): void }>()
  #isLooping = false
  readonly #ended = new AbortController()

  constructor(
    private readonly client: Client,
    private readonly parts: ClientParts,
    private readonly kept: Kept,
    /** Whether `kept` is still the client's. */
    private readonly isPresent: () => boolean,
  ) {}

  /** The kept copy for whose sake this query is open. */
  checked(key: QueryKey): KeptQuery | undefined {
    return this.#running.get(key)?.query
  }

  /** Rows have left a live query or its schema has changed, and the same may hold for rows that no live query had. */
  suspect() {
    this.#suspectBefore = Date.now() + 1
  }

  published() {
    const { core, host, network } = this.parts
    for (const [key, { finish }] of this.#running) {
      // A resume's first refusal may be followed by a first sync, whose answer is the one that counts.
      const { failures = 0, refusals = 0, isLost } = core.queries.get(key) ?? {}
      if (core.state.results.has(key) || isLost || failures > 2 || refusals > 1 || !this.kept.session.isWriting)
        finish()
    }
    if (since(this.#publishedAt) > SLEEP) this.#awaySince = -Infinity
    this.#publishedAt = Date.now()
    if (this.client.status !== "live") this.#wasRefused ||= [...core.queries.values()].some(({ isLost }) => isLost)
    if (!this.#isConnected) {
      if (network.reachability.isPaused) this.#awaySince = -Infinity
      this.#awaySince ??= Date.now()
      return
    }
    const hasGuesses = Boolean(host.overlay?.hasGuesses)
    if (since(this.#awaySince ?? Date.now()) >= ABSENCE) {
      this.#dueBefore = Date.now()
      this.#hasOfflineWrites = hasGuesses
    }
    // Their guesses have gone from the kept queries, and the first checks may have come before their results.
    if (this.#hasOfflineWrites && !hasGuesses) this.suspect()
    this.#hasOfflineWrites &&= hasGuesses
    this.#awaySince = undefined
    if (this.kept.session.isWriting && this.kept.isListed && !this.#isLooping) void this.#loop()
  }

  end() {
    this.#ended.abort()
    for (const { finish } of this.#running.values()) finish()
  }

  get #isConnected(): boolean {
    const { status } = this.client
    return status === "live" || (this.#wasRefused && status !== "behind" && !this.parts.network.reachability.isPaused)
  }

  async #loop() {
    this.kept.trim()
    this.#isLooping = true
    for (let [pause, wasSmooth] = [CHECK_PAUSE, true]; this.#due().length > 0 && this.#running.size < MOST_AT_ONCE;) {
      await sleep(pause, this.#ended.signal)
      const due = this.#due()
      if (due.length === 0 || !this.isPresent() || !this.kept.session.isWriting || !this.#isConnected) break
      // Attempts are not saved, so the same queries that fail would otherwise use up every short visit.
      const query = due[wasSmooth ? 0 : Math.floor(Math.random() * due.length)]!
      if (!this.#isOverdue(query)) this.#budget = { checks: this.#spare - 1, at: Date.now() }
      const [began, turn] = [Date.now(), new AbortController()]
      wasSmooth = (await Promise.race([this.#check(query), sleep(TURN_TIME, turn.signal)])) === true
      turn.abort()
      pause = Math.max(CHECK_PAUSE, wasSmooth ? 4 * Math.min(since(began), TURN_TIME) : 0)
    }
    if (this.#running.size === 0 && this.#due().length === 0) this.#wasRefused = false
    this.#isLooping = false
  }

  get #spare(): number {
    return Math.min(BURST, this.#budget.checks + since(this.#budget.at) / BURST_INTERVAL)
  }

  #isOverdue({ checkedAt }: KeptQuery): boolean {
    return checkedAt < this.#dueBefore || since(checkedAt) > CHECK_INTERVAL
  }

  /** Those that hide rows come first, and then the longest overdue, or short visits would never get to it. */
  #due(): KeptQuery[] {
    const isSuspect = ({ left, checkedAt }: KeptQuery) => left !== undefined || checkedAt < this.#suspectBefore
    const isDue = (query: KeptQuery) =>
      (this.#isOverdue(query) || (isSuspect(query) && this.#spare >= 1)) &&
      since(this.#attempts.get(query)) > RETRY_INTERVAL &&
      !this.parts.core.queries.has(query.key)
    const triedAt = (query: KeptQuery) => Math.max(query.checkedAt, this.#attempts.get(query) ?? 0)
    return this.kept.all.filter(isDue).sort((a, b) => Number(!a.left) - Number(!b.left) || triedAt(a) - triedAt(b))
  }

  /** Returns whether the engine has answered, with rows or with its verdict. */
  async #check(query: KeptQuery): Promise<boolean> {
    const { core, host } = this.parts
    this.#attempts.set(query, Date.now())
    const finished = new Promise<void>((finish) => this.#running.set(query.key, { query, finish }))
    // It has no patience, since the app's queries must never wait for its refetch.
    const opened = host.open(query.key, true, 0)
    await finished
    const isAnswered = core.state.results.has(query.key) || Boolean(core.queries.get(query.key)?.isLost)
    // The new copy is written first, so that closing the page never leaves neither.
    opened.end(0)
    if (isAnswered) this.kept.drop(query)
    this.#running.delete(query.key)
    return isAnswered
  }
}

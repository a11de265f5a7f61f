// Sends pending writes to the app's API, one at a time and in order. A write is done when the API has acknowledged it and its
// writer's row shows it. Neither is enough: an answer may come from something else, and a row from a commit that a failover
// will undo. The API applies a write once, so a request can be lost, repeated or made by two tabs at no cost.

import { QueryError } from "../api.js"
import { lenientJson } from "../pages.js"
import { describe, isTransient, MAX_DENIALS } from "../protocol.js"
import type { Reachability } from "../reachability.js"
import { backOff, sleep } from "../timing.js"
import type { SentWrite } from "./api.js"
import { unpackToSend } from "./args.js"
import type { Outbox } from "./outbox.js"
import type { Entry } from "./saved.js"
import { OVERTAKING, TOO_OLD } from "./writers.js"

/** In milliseconds. How long a request may take. It doubles each time that it runs out. */
const REQUEST_TIME = 15_000
/** A write that was answered this long ago, and is still not settled, may have been undone by a restore of Postgres. */
const SETTLING_TIME = 10_000
/** How long another tab's write is left to that tab. */
const COURTESY_TIME = 2000
const TICK = 500
/** They say nothing about the write itself: the token has expired, the API is being deployed, or an earlier write is missing. */
const PASSING = [401, 404, 405, 409]
const LOST = "this write was lost, and a later one has been sent"
const UNREAD = "this is no write: it records that a device has sent writes while its store could not be read"

export interface SenderHost {
  /** The present user's writes that are not done. There are none while nothing may be sent. */
  queue(): readonly Entry[]
  /** Asks the app for its token, which may turn out to be another user's. */
  renew(entry: Entry): Promise<void>
  /**
   * How the write is to be sent now. It throws if the write must wait. If the rows show a write that the token may not carry,
   * there is only an inquiry whether it has been applied.
   */
  terms(entry: Entry): { token?: string; isInquiry: boolean } & Pick<SentWrite, "user" | "refusal" | "madeAt">
  isLive(): boolean
  /** The number in a writer's row as it was last seen, or else 0. */
  numberOf(writer: string): number
  /** Without `api`, it goes to the app's present one. */
  send(write: SentWrite, token: string | undefined, signal: AbortSignal, api?: string): Promise<Response>
  /** Is told why each attempt failed, or that it did not. */
  attempted(error: Error | undefined): void
}

export class Sender {
  readonly #answeredAt = new WeakMap<Entry, number>()
  readonly #denials = new WeakMap<Entry, number>()
  /** The writers of which Postgres has recorded that they may pass saved writes. */
  readonly #overtakers = new Set<string>()
  #waking = new AbortController()
  #isRunning = false
  #patience = REQUEST_TIME

  constructor(
    private readonly outbox: Outbox,
    private readonly host: SenderHost,
    private readonly reachability: Reachability,
    private readonly closed: AbortSignal,
  ) {
    closed.addEventListener("abort", () => this.#waking.abort())
  }

  /** There may be something to send. */
  wake() {
    this.#waking.abort()
    if (!this.#isRunning) void this.#run()
  }

  isAcknowledged(entry: Entry): boolean {
    return this.#answeredAt.has(entry) || this.outbox.isRemoved(entry)
  }

  async #run() {
    this.#isRunning = true
    for (let failures = 0; !this.closed.aborted && this.host.queue().length > 0;) {
      if (this.reachability.isPaused) await this.reachability.wait(0, this.closed)
      const entry = this.#next()
      if (!entry) {
        this.#waking = new AbortController()
        await sleep(TICK, this.#waking.signal)
        continue
      }
      await this.outbox.read()
      const attempt = () => this.#attempt(entry).catch((it) => (it instanceof Error ? it : new Error(`${it}`)))
      const error = (this.outbox.isGivenUp ? undefined : this.outbox.error) ?? (await attempt())
      this.host.attempted(error)
      failures = error ? failures + 1 : 0
      if (error) await this.reachability.wait(backOff(failures), this.closed)
    }
    this.#isRunning = false
  }

  #next(): Entry | undefined {
    const [queue, since] = [this.host.queue(), (time: number) => Math.abs(Date.now() - time)]
    const due = queue.filter((entry) => {
      if (!this.isAcknowledged(entry)) return true
      if (!this.#answeredAt.has(entry)) this.#answeredAt.set(entry, Date.now())
      return since(this.#answeredAt.get(entry)!) > SETTLING_TIME && this.host.isLive()
    })
    // The API keeps only one writer's writes in order, and an answer may have come from something that is not the API.
    if (queue.slice(0, queue.indexOf(due[0]!)).some(({ writer }) => writer !== due[0]?.writer)) return
    return due.some((entry) => this.outbox.isOwn(entry) || since(entry.madeAt) > COURTESY_TIME) ? due[0] : undefined
  }

  async #attempt(entry: Entry): Promise<undefined> {
    if (this.closed.aborted) return
    const request = new AbortController()
    this.closed.addEventListener("abort", () => request.abort(), { signal: request.signal })
    // A request that is under way when the client is paused may end.
    const restart = () => {
      if (this.reachability.isPaused) watch = this.reachability.watch(restart, Infinity)
      else request.abort()
    }
    let watch = this.reachability.watch(restart)
    const tooSlow = sleep(this.#patience, request.signal).then(() => {
      if (request.signal.aborted) return
      this.#patience *= 2
      throw new Error("the API has not answered")
    })
    await Promise.race([this.#deliver(entry, request.signal), tooSlow]).finally(() => {
      watch.end()
      request.abort()
    })
    this.#patience = REQUEST_TIME
  }

  async #deliver(entry: Entry, signal: AbortSignal) {
    await this.host.renew(entry)
    if (entry !== this.#next() || signal.aborted || this.reachability.isPaused) return
    const { token, user, refusal, madeAt, isInquiry } = this.host.terms(entry)
    const { writer, number, name } = entry
    const after = number - 1
    const post = async (more: Partial<SentWrite>) => {
      // The address may name a workspace. A refusal changes none, and must get through although that address is gone.
      const api = more.refusal === undefined ? entry.server?.api : undefined
      const response = await this.host.send({ writer, number, after, user, name, ...more }, token, signal, api)
      return { isOk: response.ok, status: response.status, body: lenientJson(await response.text()) }
    }
    if (isInquiry) {
      // It has to follow itself, so the API can only acknowledge it as a repeat, or else fail. Its refusal is never recorded.
      const { isOk, status, body } = await post({ after: number, refusal: LOST })
      if (!isOk) throw new QueryError(describe(status, body), status)
      return void this.#answeredAt.set(entry, Date.now())
    }
    if (this.outbox.mayPassSaved(entry) && !this.#overtakers.has(writer)) {
      // Whoever can read the store again must learn that its writes have been passed, and only Postgres can keep that.
      const noted = await post({ writer: OVERTAKING + writer, number: 1, after: 0, refusal: UNREAD })
      if (!noted.isOk) throw new QueryError(describe(noted.status, noted.body), noted.status)
      return void this.#overtakers.add(writer)
    }
    // A row's number confirms every write up to it that has no refusal, so none is skipped. If one that has left the store was
    // applied, its refusal is a repeat and changes nothing. If not, a tab that still waits for it is told.
    const known = this.outbox.entries.filter((it) => it.writer === writer && it.number < number).at(-1)?.number ?? 0
    for (let last = Math.max(known, this.host.numberOf(writer)); last < after; last++) {
      const filled = await post({ number: last + 1, after: last, refusal: refusal === TOO_OLD ? TOO_OLD : LOST })
      if (!filled.isOk) throw new QueryError(describe(filled.status, filled.body), filled.status)
      // Meanwhile the write may have been cancelled, or the user have changed.
      if (signal.aborted || entry !== this.#next() || this.host.terms(entry).refusal !== refusal) return
    }
    const denials = (this.#denials.get(entry) ?? 0) + 1
    let answer = await post(refusal === undefined ? { args: unpackToSend(entry), madeAt } : { refusal })
    const { status, body } = answer
    this.#denials.delete(entry)
    if (refusal === undefined && status >= 400 && !isTransient(status) && !PASSING.includes(status)) {
      const given = (body as Partial<SentWrite> | null)?.refusal
      const reason = typeof given === "string" ? given : denials < MAX_DENIALS ? undefined : describe(status, body)
      if (reason === undefined) this.#denials.set(entry, denials)
      // An earlier request may have been applied, or be on its way, so only the writer's row can make this a refusal.
      else if (this.host.queue().includes(entry)) answer = await post({ refusal: reason })
    }
    if (!answer.isOk) throw new QueryError(describe(status, body), status)
    this.#answeredAt.set(entry, Date.now())
  }
}

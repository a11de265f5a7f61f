// Sends pending writes to the app's API, one at a time and in order. A write is done when the API has acknowledged it and its
// writer's row shows it. Neither is enough: an answer may come from something else, and a row from a commit that a failover
// will undo. The API applies a write once, so a request can be lost, repeated or made by two tabs at no cost.
//
// Only the API refuses a write. After any other failure it is tried again, for as long as that takes.

import { QueryError } from "../api.js"
import { lenientJson } from "../pages.js"
import { describe, isTransient } from "../protocol.js"
import type { Reachability } from "../reachability.js"
import { backOff, sleep } from "../timing.js"
import type { SentWrite } from "./api.js"
import { unpackToSend } from "./args.js"
import type { Failures } from "./failures.js"
import { Hold } from "./hold.js"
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
const LOST = "this write was lost, and a later one has been sent"
const UNREAD = "this is no write: it records that a device has sent writes while its store could not be read"
const UNSHOWN = "the `url` answers with a success, but the table of writers does not show the write"

/** How a write is to be sent now. */
export interface Terms extends Pick<SentWrite, "user" | "refusal" | "madeAt"> {
  token?: string
  /** There is none if it goes to the app's present `url`. */
  api?: string
  /** The rows show a write that the token may not carry, so the API is only asked whether it has been applied. */
  isInquiry: boolean
  /** The rows may be too old to show that later writes have passed this one, so only an API that checks `madeAt` may apply it. */
  needsCheck: boolean
}

export interface SenderHost {
  /** The present user's writes that are not done. There are none while nothing may be sent. */
  queue(): readonly Entry[]
  /** Asks the app for its token, which may turn out to be another user's. */
  renew(): Promise<void>
  /** It throws a `Hold` if the write must wait. */
  terms(entry: Entry): Terms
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
  /** The writes that have been sent again after a success. */
  readonly #repeated = new WeakSet<Entry>()
  /** What the API has acknowledged of each writer's `overtaking` row, and for which failure of the store. */
  readonly #warnings = new Map<string, { number: number; answeredAt: number; givingsUp: number }>()
  #waking = new AbortController()
  #isRunning = false
  #patience = REQUEST_TIME

  constructor(
    private readonly outbox: Outbox,
    private readonly failures: Failures,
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
      const triedAt = Date.now()
      await this.outbox.read()
      const attempt = () => this.#attempt(entry).catch((it) => (it instanceof Error ? it : new Error(`${it}`)))
      const error = (this.outbox.isGivenUp ? undefined : this.outbox.error) ?? (await attempt())
      if (error && this.#isFailure(error)) this.failures.add(entry, error, triedAt)
      else if (error) this.failures.end(entry)
      this.host.attempted(error)
      failures = error ? failures + 1 : 0
      if (error) await this.reachability.wait(backOff(failures), this.closed)
    }
    this.#isRunning = false
  }

  /** To be offline is none, and nor is a hold that is listed already, or that waits for the user to sign in. */
  #isFailure(error: Error): boolean {
    if (error instanceof Hold) return error.isAuthors && !error.reason
    return error instanceof QueryError || error === this.outbox.error || this.host.isLive()
  }

  /** Whether a row should have shown by now what the API answered at this time. */
  #isOverdue(answeredAt: number): boolean {
    return since(answeredAt) > SETTLING_TIME && this.host.isLive()
  }

  /** A write that may pass saved ones waits until Postgres has recorded that, which is settled as a write is. */
  #warningFor(entry: Entry): "none" | "due" | "awaited" {
    if (!this.outbox.mayPassSaved(entry)) return "none"
    const warning = this.#warnings.get(entry.writer)
    if (warning?.givingsUp !== this.outbox.givingsUp) return "due"
    if (this.host.numberOf(OVERTAKING + entry.writer) >= warning.number) return "none"
    return this.#isOverdue(warning.answeredAt) ? "due" : "awaited"
  }

  #next(): Entry | undefined {
    const queue = this.host.queue()
    const due = queue.filter((entry) => {
      if (!this.isAcknowledged(entry)) return true
      if (!this.#answeredAt.has(entry)) this.#answeredAt.set(entry, Date.now())
      return this.#isOverdue(this.#answeredAt.get(entry)!)
    })
    if (due[0] && this.#warningFor(due[0]) === "awaited") return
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
    await this.host.renew()
    if (entry !== this.#next() || signal.aborted || this.reachability.isPaused) return
    const { token, user, refusal, madeAt, api, isInquiry, needsCheck } = this.host.terms(entry)
    const { writer, number, name } = entry
    const after = number - 1
    /** Returns the API's reason if it refuses the write, and throws at any other failure. */
    const post = async (more: Partial<SentWrite>): Promise<string | undefined> => {
      const isWrite = more.refusal === undefined
      // The address may name a workspace. A refusal changes none, and must get through although that address is gone.
      const to = isWrite ? api : undefined
      const response = await this.host.send({ writer, number, after, user, name, ...more }, token, signal, to)
      const [{ status }, body] = [response, lenientJson(await response.text())]
      if (response.ok) return
      const given = (body as Partial<SentWrite> | null)?.refusal
      if (isWrite && typeof given === "string" && status >= 400 && !isTransient(status)) return given
      throw new QueryError(describe(status, body), status)
    }
    if (isInquiry) {
      // It has to follow itself, so the API can only acknowledge it as a repeat, or else fail. Its refusal is never recorded.
      await post({ after: number, refusal: LOST })
      return void this.#answeredAt.set(entry, Date.now())
    }
    if (this.#warningFor(entry) === "due") {
      // Whoever can read the store again must learn that its writes have been passed, and only Postgres can keep that.
      const [{ givingsUp }, next] = [this.outbox, this.host.numberOf(OVERTAKING + writer) + 1]
      await post({ writer: OVERTAKING + writer, number: next, after: 0, refusal: UNREAD })
      this.#noteAnswer(entry, this.#warnings.get(writer)?.givingsUp === givingsUp)
      return void this.#warnings.set(writer, { number: next, answeredAt: Date.now(), givingsUp })
    }
    // A row's number confirms every write up to it that has no refusal, so none is skipped. If one that has left the store was
    // applied, its refusal is a repeat and changes nothing. If not, a tab that still waits for it is told.
    const known = this.outbox.entries.filter((it) => it.writer === writer && it.number < number).at(-1)?.number ?? 0
    for (let last = Math.max(known, this.host.numberOf(writer)); last < after; last++) {
      // The store may still have it.
      if (this.outbox.error) throw this.outbox.error
      await post({ number: last + 1, after: last, refusal: refusal === TOO_OLD ? TOO_OLD : LOST })
      // Meanwhile the write may have been cancelled, or the user have changed.
      if (signal.aborted || entry !== this.#next() || this.host.terms(entry).refusal !== refusal) return
    }
    // The former answer may not have been the API's, and must not count for a commit of this request's.
    if (this.#answeredAt.delete(entry)) this.#repeated.add(entry)
    const check = { madeAt, ...(needsCheck && { after: number, afterIfChecked: after }) }
    const reason = await post(refusal === undefined ? { args: unpackToSend(entry), ...check } : { refusal })
    // An earlier request may have been applied, or be on its way, so only the writer's row can make this a refusal.
    if (reason !== undefined && !this.host.queue().includes(entry)) return
    if (reason !== undefined) await post({ refusal: reason })
    this.#noteAnswer(entry, this.#repeated.has(entry))
    this.#answeredAt.set(entry, Date.now())
  }

  /** A success that has to be asked for again and again is not the API's. */
  #noteAnswer(entry: Entry, isRepeat: boolean) {
    if (isRepeat) this.failures.add(entry, new Error(UNSHOWN), Date.now())
    else this.failures.end(entry)
  }
}

const since = (time: number) => Math.abs(Date.now() - time)

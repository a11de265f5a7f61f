// Sends pending writes to the app's API, one at a time and in order. An answer only says whether the next may go: a write is
// settled by the row that the API keeps for its writer, so a request can be lost, repeated or made by two tabs at no cost.

import { QueryError } from "../api.js"
import { lenientJson } from "../pages.js"
import { describe, isTransient } from "../protocol.js"
import { backOff, sleep } from "../timing.js"
import { tenantOf } from "../token.js"
import type { SentWrite } from "./api.js"
import type { Entry, Outbox } from "./outbox.js"

/** In milliseconds. How long a request may take. It doubles each time that it runs out. */
const REQUEST_TIME = 15_000
/** A write that was answered this long ago, and is still not settled, may have been undone by a restore of Postgres. */
const SETTLING_TIME = 10_000
/** How long another tab's write is left to that tab. */
const COURTESY_TIME = 2000
const TICK = 500
/** They say nothing about the write itself: the token has expired, the API is being deployed, or an earlier write is missing. */
const PASSING = [401, 404, 405, 409]

export interface SenderHost {
  /** The present user's outbox, unless nothing may be sent now. */
  outbox(): Outbox | undefined
  /** Asks the app for its token, which may turn out to be another user's. */
  credentials(): Promise<{ token?: string; user?: string }>
  isLive(): boolean
  send(write: SentWrite, token: string | undefined, signal: AbortSignal): Promise<Response>
  /** Is told why each attempt failed, or that it did not. */
  attempted(error: Error | undefined): void
}

export class Sender {
  /** The writes for which this client has made a request. */
  readonly tried = new WeakSet<Entry>()
  readonly #answeredAt = new WeakMap<Entry, number>()
  #waking = new AbortController()
  #isRunning = false
  #patience = REQUEST_TIME
  readonly #cancelled = new WeakSet<Entry>()

  constructor(
    private readonly host: SenderHost,
    private readonly closed: AbortSignal,
  ) {
    closed.addEventListener("abort", () => this.#waking.abort())
  }

  /** There may be something to send. */
  wake() {
    this.#waking.abort()
    if (!this.#isRunning) void this.#run()
  }

  cancel(entry: Entry) {
    this.#cancelled.add(entry)
  }

  async #run() {
    this.#isRunning = true
    for (let failures = 0; !this.closed.aborted && this.host.outbox()?.entries.length;) {
      const entry = this.#next(this.host.outbox()!)
      if (!entry) {
        this.#waking = new AbortController()
        await sleep(TICK, this.#waking.signal)
        continue
      }
      const error = await this.#attempt(entry).catch((it) => (it instanceof Error ? it : new Error(`${it}`)))
      this.host.attempted(error)
      failures = error ? failures + 1 : 0
      if (error) await sleep(backOff(failures), this.closed)
    }
    this.#isRunning = false
  }

  #next(outbox: Outbox): Entry | undefined {
    const since = (time: number) => Math.abs(Date.now() - time)
    const due = outbox.entries.filter((entry) => {
      const answeredAt = this.#answeredAt.get(entry)
      return answeredAt === undefined || (since(answeredAt) > SETTLING_TIME && this.host.isLive())
    })
    // The API keeps only one writer's writes in order, and an answer may have come from something that is not the API.
    const earlier = outbox.entries.slice(0, outbox.entries.indexOf(due[0]!))
    if (earlier.some(({ writer }) => writer !== due[0]?.writer)) return
    return due.some((entry) => outbox.isOwn(entry) || since(entry.time) > COURTESY_TIME) ? due[0] : undefined
  }

  async #attempt(entry: Entry): Promise<undefined> {
    const request = new AbortController()
    this.closed.addEventListener("abort", () => request.abort(), { signal: request.signal })
    const tooSlow = sleep(this.#patience, request.signal).then(() => {
      if (request.signal.aborted) return
      this.#patience *= 2
      throw new Error("the API has not answered")
    })
    await Promise.race([this.#deliver(entry, request.signal), tooSlow]).finally(() => request.abort())
    this.#patience = REQUEST_TIME
  }

  async #deliver(entry: Entry, signal: AbortSignal) {
    const { token, user } = await this.host.credentials()
    const entries = this.host.outbox()?.entries
    if (!entries?.includes(entry) || signal.aborted) return
    const { writer, number, name, tenant } = entry
    if (tenant && tenant !== tenantOf(token) && !this.#cancelled.has(entry))
      throw new Error(`a write waits for a token of the organization in which it was made: ${tenant}`)
    const after = entries.some((it) => it.writer === writer && it.number < number) ? number - 1 : 0
    const post = async (more: Partial<SentWrite>) => {
      const response = await this.host.send({ writer, number, after, user, name, ...more }, token, signal)
      return { isOk: response.ok, status: response.status, body: lenientJson(await response.text()) }
    }
    this.tried.add(entry)
    let answer = await post(this.#cancelled.has(entry) ? { refusal: "cancelled" } : { args: JSON.parse(entry.args) })
    const { status, body } = answer
    // An earlier request may have been applied, or be on its way, so only the writer's row can make this a refusal.
    if (status >= 400 && !isTransient(status) && !PASSING.includes(status)) {
      if (this.host.outbox()?.entries.includes(entry)) answer = await post({ refusal: describe(status, body) })
    }
    if (!answer.isOk) throw new QueryError(describe(status, body), status)
    this.#answeredAt.set(entry, Date.now())
  }
}

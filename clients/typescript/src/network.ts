// Carries out the core's effects on the network, and adds the credentials, which the core never sees.

import type { ClientOptions } from "./api.js"
import { Connection } from "./connection.js"
import type { Core, Effect, Entry, Event } from "./core.js"
import type { QueryKey } from "./delta.js"
import { claimsOf } from "./identity.js"
import { isPersonal, isProxied, urlOf, withParameters } from "./keys.js"
import { kindOf, suitsChannel } from "./openings.js"
import { type Asker, ask, type Fetch, refusal } from "./pages.js"
import { isTransient, openFrames, type ShapeEntry } from "./protocol.js"
import type { QueryCache } from "./query.js"
import { Reachability } from "./reachability.js"
import type { Answer } from "./replies.js"
import { backOff, RetryBudget, sleep, type Timer } from "./timing.js"
import { Token } from "./token.js"

/** In milliseconds. How long a request may be silent at first. */
const REQUEST_PATIENCE = 10_000
/** How long a new link waits for tickets. */
const TICKET_PATIENCE = 2000
const MOST_LARGE_KINDS = 1000

/** What one life has on the network. */
interface Requests extends Asker {
  retryAfter?: number
  /** While the channel has been asked for the first sync: asks over HTTP instead, whatever has gone wrong. */
  retry?: () => void
  /** Whether a request has failed. Its headers may have been too long for this runtime, or for a gateway. */
  hasFailed?: "true"
  ticket?: string
  /** What `#era` was when the ticket was asked for. */
  era?: number
  /** When the ticket should be renewed, by the wall clock, which goes on while a device sleeps. */
  renewAt: number
  renewal?: Promise<void>
  timer?: Timer
}

interface NetworkHost {
  dispatch(event: Event): void
  report(error: unknown): void
  identify(user?: string, age?: number): void
  recall: QueryCache["recall"]
}

export class Network {
  declare readonly token: Token
  declare readonly reachability: Reachability
  readonly #url: string
  readonly #options: ClientOptions
  readonly #fetch: Fetch
  readonly #core: Core
  readonly #dispatch: (event: Event) => void
  readonly #recall: NetworkHost["recall"]
  readonly #connection: Connection
  readonly #lives = new Map<number, Requests>()
  /** The kinds of query whose first syncs were too large for the channel. */
  readonly #largeKinds = new Set<string>()
  readonly #retries = new RetryBudget()
  readonly #closed = new AbortController()
  /** It rises whenever the credentials that have been sent so far cease to say who the user is. */
  #era = 0
  /**
   * The engine does not acknowledge a `token` frame. So once this has been cleared, only a link that opens with the new
   * token and with new tickets sets it again, and only that link's checkpoints confirm the rows.
   */
  isFresh = true
  /** Whether such a link has brought a checkpoint. The core may publish an earlier link's long after that has ended. */
  isConfirmed = true

  constructor(options: ClientOptions, core: Core, { dispatch, report, identify, recall }: NetworkHost) {
    const { transport } = options
    const WebSocket = (options.WebSocket ?? globalThis.WebSocket) as typeof globalThis.WebSocket | undefined
    if (transport === "websocket" && !WebSocket) throw new TypeError("this runtime has no WebSocket: pass one")
    if (transport && !["websocket", "sse", "poll"].includes(transport))
      throw new TypeError("`transport` is websocket, sse or poll")
    this.#url = engineUrl(options.url)
    this.#options = options
    // A browser's `fetch` refuses to be called as a method of anything else.
    this.#fetch = (url, init) => (options.fetch ?? fetch)(url, init)
    this.reachability = new Reachability(async (signal) =>
      this.#fetch(`${this.#url}/v1/health`, { method: "HEAD", mode: "no-cors", cache: "no-store", signal }),
    )
    this.#core = core
    this.#dispatch = dispatch
    this.#recall = recall
    this.token = new Token(options.token, {
      user: identify,
      changed: (token) => this.#sendToken(token),
      renewed: () => dispatch({ type: "retry" }),
      error: report,
    })
    // By this name a node ends the client's former link, which may be dead and still count towards its user's limits.
    // React Native has no `crypto`.
    const client = `${globalThis.crypto?.randomUUID?.() ?? Math.random()}`
    this.#connection = new Connection(
      { url: `${this.#url}/v1/channel`, fetch: this.#fetch, WebSocket, transport, reachability: this.reachability },
      {
        prepare: () => this.#prepare(),
        opening: () => {
          const { cursor, entries } = core.opening()
          this.isFresh = this.#hasFreshTickets
          return openFrames(
            { client, ...cursor },
            entries.map((entry) => this.#shapeOf(entry)),
          )
        },
        frame: (frame) => {
          if (frame.type === "page")
            return dispatch({ type: "page", id: frame.id, page: { ...frame, isUpToDate: true } })
          if (frame.type === "ended" && this.#refuseOpening(frame.id, frame.status)) return
          if (frame.type === "checkpoint") {
            identify()
            this.token.checkUser()
            this.isConfirmed = this.isFresh
            if (!frame.behind) this.#retries.refill()
          }
          dispatch(frame)
          if (frame.type === "checkpoint") this.#reopenIfStale()
        },
        dispatch: (event) => {
          for (const id of this.#lives.keys()) this.#refuseOpening(id)
          dispatch(event)
        },
      },
    )
  }

  carryOut(effect: Effect) {
    if (this.#closed.signal.aborted) return
    if (effect.type === "fetch") {
      void this.#fetchPage(effect)
    } else if (effect.type === "add") {
      if (!this.#endOpening(effect.id)) this.#connection.send({ type: "add", ...this.#shapeOf(effect) })
      this.#connection.start()
    } else if (effect.type === "end") {
      const isOnChannel = this.#endOpening(effect.id) || effect.isOnChannel
      this.#forget(effect.id)
      if (this.#lives.size === 0) this.#connection.stop()
      else if (isOnChannel) this.#connection.send({ type: "remove", id: effect.id })
    } else if (effect.type === "reconnect") {
      this.#connection.retry(false, effect.refusals)
    } else if (effect.type === "renew") {
      for (const life of this.#ticketed()) if (life.id === (effect.id ?? life.id)) void this.#renew(life)
    }
  }

  /** Connects the queries that the core has taken from a store. */
  resume() {
    const { entries } = this.#core.opening()
    for (const entry of entries) this.#requestsOf(entry)
    if (entries.length > 0) this.#connection.start()
  }

  async refreshTickets() {
    this.#era++
    const lives = this.#ticketed()
    for (const life of lives) life.renewal = undefined
    await Promise.all(lives.map((life) => this.#renew(life)))
    this.#reopenIfStale()
  }

  close() {
    this.#closed.abort()
    this.token.close()
    this.reachability.close()
    this.#connection.close()
    for (const id of this.#lives.keys()) this.#forget(id)
  }

  #requestsOf({ id, query }: { id: number; query: QueryKey }): Requests {
    const life = this.#lives.get(id) ?? {
      id,
      query,
      ended: new AbortController(),
      patience: REQUEST_PATIENCE,
      renewAt: 0,
    }
    this.#lives.set(id, life)
    return life
  }

  #ticketed(): Requests[] {
    return [...this.#lives.values()].filter(({ id, query }) => isProxied(query) && this.#core.isOnChannel(id))
  }

  get #hasFreshTickets(): boolean {
    return this.#ticketed().every(({ era = this.#era }) => era === this.#era)
  }

  #reopenIfStale() {
    if (!this.isFresh && this.#hasFreshTickets) this.#connection.reopen()
  }

  #forget(id: number) {
    const life = this.#lives.get(id)
    this.#lives.delete(id)
    life?.ended.abort()
    clearTimeout(life?.timer)
  }

  #pathOf(query: QueryKey): string {
    return isPersonal(query) ? urlOf(query) : withParameters(query, { secret: this.#options.secret })
  }

  #shapeOf({ id, query, handle, offset }: Entry): ShapeEntry {
    if (isProxied(query)) return { id, handle, offset, token: this.#lives.get(id)?.ticket }
    return { id, handle, offset, url: this.#pathOf(query), token: isPersonal(query) ? this.token.text : undefined }
  }

  #sendToken(token: string) {
    const needsIt = ({ id, query, retry }: Requests) =>
      isPersonal(query) && !isProxied(query) && (retry || this.#core.isOnChannel(id))
    if ([...this.#lives.values()].some(needsIt)) this.#connection.send({ type: "token", token })
  }

  async #prepare() {
    if (this.#core.opening().entries.some(({ query }) => isPersonal(query))) await this.token.update()
    const due = this.#ticketed().filter(({ renewAt }) => renewAt <= Date.now())
    if (due.length === 0) return
    await Promise.race([Promise.all(due.map((life) => this.#renew(life))), sleep(TICKET_PATIENCE, this.#closed.signal)])
  }

  async #fetchPage({
    failures,
    refusals,
    handle,
    offset,
    growsFrom,
    spare,
    ...entry
  }: Extract<Effect, { type: "fetch" }>) {
    const life = this.#requestsOf(entry)
    const { query } = entry
    const compare = this.#options.compare ?? this.#options.store?.compare
    const record = offset === "-1" ? this.#core.queries.get(query) : undefined
    if (record && !record.wasSought) {
      record.wasSought = true
      const recalling = !this.#core.state.results.has(query) && this.#recall(query)
      const state = recalling && (await recalling)
      if (state) return this.#dispatch({ type: "kept", id: entry.id, state })
    }
    if (record) record.comparison ??= compare?.(query, this.#core.state)
    const comparison = record?.comparison
    if (failures || refusals)
      await this.reachability.wait((life.retryAfter ?? 0) + backOff(failures, refusals), life.ended.signal)
    if (failures && !refusals) await this.#retries.spend(life.ended.signal)
    // A cache may hold a stale first page, or one that was cut short.
    const buster = failures > 1 && offset === "-1" ? Math.random().toString(36).slice(2) : undefined
    const place = {
      offset,
      handle,
      grows_from: growsFrom,
      spare_values: spare,
      "cache-buster": buster,
    }
    if (comparison) {
      const event = await comparison((body, after) => {
        const next = after ? { offset: after.offset, handle: after.handle } : place
        return this.#ask(life, next, { method: "POST", body })
      }, life.ended.signal)
      if (event) return this.#dispatch(event)
    }
    const askHttp = async (divert?: () => boolean) => {
      const answer = await this.#ask(life, place, failures > 0 ? { cache: "reload" } : {}, divert)
      if (answer) this.#dispatch(answer.event)
    }
    // A node that has asked for a later attempt would keep the query waiting on the channel, at no cost.
    const mayUseChannel = failures === 0 || !!life.retryAfter
    await askHttp(() => mayUseChannel && !handle && !spare && this.#openOnChannel(life, () => void askHttp()))
  }

  /** Returns whether the channel has been asked for the first sync. */
  #openOnChannel(life: Requests, askHttp: () => void): boolean {
    const { query } = life
    if (!this.#connection.canOpen || !suitsChannel(query) || this.#largeKinds.has(kindOf(query))) return false
    const token = isPersonal(query) ? (this.token.text ?? "") : undefined
    life.retry = askHttp
    this.#connection.send({ type: "add", id: life.id, url: this.#pathOf(query), token, offset: "-1" })
    return true
  }

  /** Both return something only if the life was being opened, and so is on the channel. */
  #endOpening(id: number): Requests["retry"] {
    const life = this.#lives.get(id)
    const retry = life?.retry
    delete life?.retry
    return retry
  }

  #refuseOpening(id: number, status?: number): Requests["retry"] {
    const retry = this.#endOpening(id)
    if (this.#largeKinds.size >= MOST_LARGE_KINDS) this.#largeKinds.clear()
    if (retry && status === 413) this.#largeKinds.add(kindOf(this.#lives.get(id)!.query))
    retry?.()
    return retry
  }

  /** Returns nothing if the life has ended before the request could be made, or `divert` has taken it. */
  async #ask(
    life: Requests,
    place: Record<string, string | number | undefined>,
    given: RequestInit,
    divert?: () => boolean,
  ): Promise<Answer | undefined> {
    const { id, query, patience, ended } = life
    const init = { ...given }
    if (isPersonal(query)) {
      const waiting = new AbortController()
      const tooSlow = sleep(patience, waiting.signal).then(() => ({ error: "it has not answered" }))
      ended.signal.addEventListener("abort", () => waiting.abort(), { signal: waiting.signal })
      const failure = await Promise.race([this.token.update().catch((error: unknown) => ({ error })), tooSlow])
      waiting.abort()
      if (failure) return refusal(id, 503, `there is no token: ${failure.error}`)
      if (this.token.text) init.headers = { authorization: `Bearer ${this.token.text}` }
    }
    if (ended.signal.aborted || divert?.()) return
    if (this.reachability.isPaused) {
      // `refresh` waits for tickets.
      if (place.offset === "now") return refusal(id, 503, "the client is paused")
      await this.reachability.wait(0, ended.signal)
      return this.#ask(life, place, given)
    }
    const url = withParameters((isProxied(query) ? "" : this.#url) + this.#pathOf(query), {
      ...place,
      schema_in_body: life.hasFailed,
    })
    // The app's own `fetch` may take a relative URL where there is no page.
    if (!this.#options.fetch && !resolve(url)) return refusal(id, 400, `${urlOf(query)} is not a whole URL`)
    const [era, { text }] = [this.#era, this.token]
    const answer = await ask(this.#fetch, this.reachability, life, url, init)
    if (!answer) return this.#ask(life, place, given)
    if (era !== this.#era && isProxied(query)) {
      if (place.offset === "now" || answer.event.type !== "page") return refusal(id, 503, "there is a new token")
      // A slow page may never fit between two changes. It is kept, since the node tells if a new ticket is another shape's.
      const renewal = await this.#ask(life, { offset: "now" }, {})
      return renewal?.event.type === "page" ? answer : renewal
    }
    if (answer.event.type === "page") this.#retries.refill()
    else {
      life.hasFailed = "true"
      // A proxy that refuses an expired token has said nothing about its user.
      if (answer.event.status === 401 && (claimsOf(text)?.exp ?? Infinity) * 1000 < Date.now())
        answer.event.headers["retry-after"] = "0"
    }
    life.retryAfter = answer.retryAfter
    if (answer.ticket && isProxied(query)) {
      life.ticket = answer.ticket
      life.era = era
      // A ticket begins with its lifetime.
      const time = Math.min(Number.parseInt(answer.ticket, 10) / 2, 3_600_000)
      life.renewAt = Date.now() + time
      this.#renewIn(life, time)
    }
    return answer
  }

  #renewIn(life: Requests, time: number, failures = 0) {
    clearTimeout(life.timer)
    if (!life.ended.signal.aborted) life.timer = setTimeout(() => this.#renew(life, failures), time)
  }

  /** Asks the proxy for no rows, and so only for a ticket. The node tells if that is for another shape. */
  #renew(life: Requests, failures = 0): Promise<void> {
    life.renewAt = 0
    life.renewal ??= this.#ask(life, { offset: "now" }, {}).then((answer) => {
      if (!answer || life.ended.signal.aborted) return
      life.renewal = undefined
      const { event, ticket } = answer
      if (event.type === "page") {
        if (this.#core.isOnChannel(life.id)) this.#connection.send({ type: "token", token: ticket!, ids: [life.id] })
      } else if (
        isTransient(event.status) ||
        event.status === 409 ||
        (event.status === 401 && (failures === 0 || event.headers["retry-after"]))
      ) {
        this.#renewIn(life, (answer.retryAfter ?? 0) + backOff(failures + 1), failures + 1)
      } else {
        this.#dispatch({ ...event, type: "revoked" })
      }
    })
    return life.renewal
  }
}

function resolve(given: string): string | undefined {
  try {
    // Older versions of React Native have little more of this class.
    const { href } = new URL(given, globalThis.location?.href)
    return /^https?:\/\/./.test(href) ? href : undefined
  } catch {
    return undefined
  }
}

function engineUrl(given: string | undefined): string {
  const url = given === undefined ? undefined : resolve(given)
  if (url && !/[?#]|\/v1\/(shapes?|channel)\b/.test(url)) return url.replace(/\/$/, "")
  throw new TypeError("`url` must be the engine's address, such as https://sync.example.com, with no /v1/… and no ?…")
}

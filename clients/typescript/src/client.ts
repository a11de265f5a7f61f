// Joins the core to the network, the store and the app.

import type {
  Checkpoint,
  Client,
  ClientOptions,
  ClientStatus,
  NamedQuery,
  ProxiedQuery,
  Query,
  Row,
  TableQuery,
} from "./api.js"
import { Core, type Event } from "./core.js"
import type { Delta, QueryKey, RowKey } from "./delta.js"
import type { Attachment, DeviceStore } from "./device/attachment.js"
import { isPersonal, keyOf } from "./keys.js"
import { Network } from "./network.js"
import { Ownership } from "./ownership.js"
import type { ClientParts, Publication } from "./parts.js"
import { type Host, LiveQuery, listen } from "./query.js"
import { isRelationKey } from "./related.js"
import { Results } from "./results.js"
import { Saver } from "./saver.js"
import type { Store } from "./store.js"
import { MAX_TIME, sleep, type Timer } from "./timing.js"

/** In milliseconds. */
const PATIENCE = 2000
/** How long a saved query stays live if the app does not open it. */
const SAVED_QUERY_TIME = 30_000
/** How long saved rows wait for the token, if `user` says whose they are. Offline, the token may never come. */
const USER_PATIENCE = 2000

/** An event for the core, or a change to the overlay. */
type Step = Event | (() => void)

export class LiveClient implements Client {
  readonly #options: ClientOptions
  readonly #core: Core = new Core((key) => this.#guard(() => this.#host.cache?.closing(key)))
  readonly #network: Network
  readonly #host: Host
  readonly #ownership: Ownership
  readonly #queries = new Set<LiveQuery>()
  /** How many of `#queries` have each key, or when a key that none has is closed. */
  readonly #uses = new Map<QueryKey, { count: number; closing?: Timer }>()
  readonly #deltaListeners = new Set<(delta: Delta) => void>()
  readonly #checkpointListeners = new Set<(checkpoint: Checkpoint) => void>()
  readonly #closeListeners = new Set<(nothing: undefined) => void>()
  readonly #statusListeners = new Set<(status: ClientStatus) => void>()
  readonly #events: Step[] = []
  readonly #closed = new AbortController()
  readonly #restored: Promise<void>
  readonly #device?: Attachment
  #saver?: Saver
  #hold?: Timer
  #held: QueryKey[] = []
  #heldSince?: number
  #isStepping = false
  #toldStatus: ClientStatus = "idle"

  constructor(options: ClientOptions) {
    this.#options = options
    this.#network = new Network(options, this.#core, {
      dispatch: this.#dispatch,
      report: this.#report,
      identify: (user, age) => this.#ownership.identify(user, age),
      recall: (key) => this.#host.cache?.recall(key),
    })
    this.#host = {
      core: this.#core,
      results: new Results(this.#core.state, options.parsers ?? {}),
      listeners: new Set(),
      isSaved: options.store !== undefined,
      open: (key, raw, patience) => this.#open(key, raw, patience),
      release: (query, key, keep) => this.#release(query, key, keep),
      call: (listeners, argument) => this.#call(listeners, argument),
    }
    this.#followPage()
    const { store } = options
    this.#ownership = new Ownership(this.parts(), (verdict) => this.#device?.identify(verdict))
    this.#restored = store && "load" in store ? this.#restore(store) : Promise.resolve()
    if (store && !("load" in store)) this.#device = (store as DeviceStore).attach(this.parts())
    if (!store) this.#dispatch({ type: "restore", saved: undefined })
  }

  query<T>(definition: string | ProxiedQuery | TableQuery, options?: NamedQuery): Query<T> {
    if (this.#closed.signal.aborted) throw new Error("the client has been closed")
    const key = keyOf(definition, options)
    const {
      raw = this.#options.raw ?? false,
      patience = this.#patience,
      local,
    } = typeof definition === "string" ? (options ?? {}) : definition
    return this.#open(key, raw, patience, local) as Query as Query<T>
  }

  #open(key: QueryKey, raw: boolean, patience: number, isLocal?: boolean): LiveQuery {
    this.#device?.opening(key)
    const use = this.#uses.get(key) ?? { count: 0 }
    clearTimeout(use.closing)
    this.#uses.set(key, { count: use.count + 1 })
    const query = new LiveQuery(this.#host, key, raw, patience, isLocal)
    this.#queries.add(query)
    this.#setHold(this.#held)
    this.#dispatch({ type: "open", query: key })
    return query
  }

  get status(): ClientStatus {
    const [shown] = this.#core.state.results.keys()
    if (this.#closed.signal.aborted) return "closed"
    if (shown) return this.#saver?.isStuck ? "behind" : (this.#core.status(shown) as ClientStatus)
    return [...this.#uses.keys()].some((key) => this.#core.status(key) === "loading") ? "connecting" : "idle"
  }

  onStatus(listener: (status: ClientStatus) => void): () => void {
    return listen(this.#statusListeners, listener)
  }

  get position(): bigint | undefined {
    const { cursor } = this.#core.state.resume
    return cursor === undefined ? undefined : BigInt(cursor)
  }

  onCheckpoint(listener: (checkpoint: Checkpoint) => void): () => void {
    return listen(this.#checkpointListeners, listener)
  }

  onDelta(listener: (delta: Delta) => void): () => void {
    return listen(this.#deltaListeners, listener)
  }

  onClose(listener: () => void): () => void {
    return listen(this.#closeListeners, listener)
  }

  state(): Delta {
    return this.#core.state.whole()
  }

  get<T = Row>(key: RowKey): T | undefined {
    return this.#host.results.get(key, this.#options.raw ?? false) as T | undefined
  }

  async refresh(): Promise<void> {
    this.#device?.refreshed()
    await this.#refresh().finally(() => this.#erased())
  }

  /** Resolves when the store has no rows of a former user, and rejects if it may have some. */
  async #erased() {
    // Saved rows wait for one of these to say whose they are.
    if (this.#options.user || this.#network.token.answers > 0) await this.#restored
    await Promise.all([this.#saver?.erased(), this.#device?.erased(), this.#device?.session?.swept()])
  }

  async #refresh() {
    this.#ownership.identify()
    this.#host.hasRefreshed = true
    this.#call(this.#host.listeners, undefined)
    const answered = this.#network.token.refresh()
    this.#host.overlay?.refreshing(answered)
    await answered
    this.#ownership.refreshed()
    this.#dispatch({ type: "refresh" })
    await this.#network.refreshTickets()
  }

  pause() {
    this.#network.reachability.setPaused(true)
  }

  resume() {
    this.#network.reachability.setPaused(false)
  }

  reconnect() {
    this.#network.reachability.reconnect()
  }

  /** A hidden page stays connected, since it may lead other tabs, or notify its user. */
  #followPage() {
    if (!globalThis.document?.addEventListener) return
    const { signal } = this.#closed
    globalThis.addEventListener?.("online", () => this.reconnect(), { signal })
    document.addEventListener("visibilitychange", () => this.#network.reachability.wake(), { signal })
  }

  async saved(): Promise<void> {
    await this.#restored
    await (this.#device?.saved() ?? this.#saver?.flush())
    if (this.#host.cache) await this.#host.cache.saved()
  }

  async close({ erase = false } = {}): Promise<void> {
    const detached = this.#device?.close(erase)
    const writesClosed = this.#host.overlay?.close(erase)
    // Their failures are thrown below, once all has been tried.
    void Promise.allSettled([detached, writesClosed])
    this.#ownership.close()
    this.#closed.abort()
    this.#network.close()
    clearTimeout(this.#hold)
    for (const query of this.#queries) query.close()
    for (const { closing } of this.#uses.values()) clearTimeout(closing)
    for (const listener of this.#closeListeners) {
      this.#closeListeners.delete(listener)
      this.#guard(() => listener(undefined))
    }
    await this.#restored
    const ends = [detached ?? this.#saver?.close(erase), writesClosed]
    await Promise.allSettled(ends)
    await Promise.all(ends)
  }

  /** For a device's store, `createWrites` and React. */
  parts(): ClientParts {
    return {
      options: this.#options,
      core: this.#core,
      host: this.#host,
      token: this.#network.token,
      ownership: this.#ownership,
      network: this.#network,
      dispatch: this.#dispatch,
      report: this.#report,
      open: () => this.#patiences(),
      session: () => this.#device?.session,
      refresh: () => this.#refresh(),
    }
  }

  async #restore(store: Store) {
    this.#saver = new Saver(store, () => this.state(), this.#report)
    let saved = await this.#saver.load()
    const { token } = this.#network
    const { signal } = this.#closed
    const needsToken = saved && !this.#options.user && [...saved.queries.keys()].some(isPersonal)
    while (saved && !signal.aborted) {
      const patience = sleep(USER_PATIENCE, signal)
      await Promise.race([token.update().catch(() => (needsToken ? patience : undefined)), patience])
      if (!needsToken || token.answers > 0) break
    }
    // If they were fetched with no token, only a cookie has said whose rows these are.
    const isDisowned = saved && ((needsToken && !saved.resume.user) || this.#ownership.disowns(saved.resume))
    // An earlier build saved no label, so only the engine can say whether the rows are for these claims.
    if (saved?.resume.user && !saved.resume.account)
      saved = { ...saved, resume: { ...saved.resume, claims: saved.resume.claims ?? 0 } }
    this.#dispatch({ type: "restore", saved, isDisowned })
  }

  #release(query: LiveQuery, key: QueryKey, keep = this.#options.keep ?? 0) {
    this.#queries.delete(query)
    this.#device?.changed()
    this.#setHold(this.#held)
    if (--this.#uses.get(key)!.count === 0) this.#closeIn(key, keep)
  }

  #closeIn(key: QueryKey, time: number) {
    const close = () => {
      this.#uses.delete(key)
      this.#dispatch({ type: "close", query: key })
    }
    if (time > 0 && !this.#closed.signal.aborted) {
      this.#uses.set(key, { count: 0, closing: setTimeout(close, Math.min(time, MAX_TIME)) })
    } else close()
  }

  /** An event that a listener causes waits until all have been called, so that they all see one state. */
  readonly #dispatch = (event: Step) => {
    this.#events.push(event)
    if (this.#isStepping) return
    this.#isStepping = true
    try {
      while (this.#events.length > 0) {
        const next = this.#events.shift()!
        if (!this.#closed.signal.aborted) this.#step(next)
      }
    } finally {
      this.#isStepping = false
    }
  }

  #step(event: Step) {
    if (typeof event === "function") {
      event()
      return this.#notify()
    }
    // A listener has closed the query and opened it again, and the new one may have been seen to be ready.
    if (event.type === "close" && this.#uses.has(event.query)) return
    if (event.type === "restore" && !event.isDisowned) this.#ownership.adopt(event.saved)
    const effects = this.#core.step(event, this.#ownership.label)
    if (event.type === "restore") {
      this.#network.resume()
      for (const key of this.#core.state.results.keys()) {
        if (!this.#uses.has(key) && !isRelationKey(key)) this.#closeIn(key, SAVED_QUERY_TIME)
      }
      if (event.saved && this.#deltaListeners.size > 0) this.#call(this.#deltaListeners, this.state())
    }
    for (const effect of effects) {
      if (this.#closed.signal.aborted) return
      if (effect.type === "publish") this.#publish(effect, event.type === "restore" && event.saved !== undefined)
      else if (effect.type === "hold") this.#setHold(effect.queries)
      else this.#network.carryOut(effect)
    }
  }

  get #patience(): number {
    return this.#options.patience ?? this.#options.store?.patience ?? PATIENCE
  }

  #patiences(): Map<QueryKey, number> {
    const asked = new Map<QueryKey, number>()
    for (const { key, patience } of this.#queries) asked.set(key, Math.max(patience, asked.get(key) ?? 0))
    return asked
  }

  /** The time counts from when publishing stopped, or queries that refetch in turn could stop it for ever. */
  #setHold(keys: QueryKey[]) {
    clearTimeout(this.#hold)
    this.#held = keys
    this.#heldSince = keys.length > 0 ? (this.#heldSince ?? Date.now()) : undefined
    if (keys.length === 0 || this.#closed.signal.aborted) return
    const asked = this.#patiences()
    const patienceOf = (key: QueryKey) => asked.get(key) ?? this.#patience
    const least = Math.min(...keys.map(patienceOf))
    if (least > MAX_TIME) return
    const queries = keys.filter((key) => patienceOf(key) === least)
    const time = Math.min(Math.max(this.#heldSince! + least - Date.now(), 0), least)
    this.#hold = setTimeout(() => this.#dispatch({ type: "impatient", queries }), time)
  }

  /** The listeners of deltas have been given a restored state whole. */
  #publish(publication: Publication, isRestored: boolean) {
    const { delta, isCheckpoint } = publication
    this.#host.overlay?.published(delta !== undefined && delta.rows.size + delta.queries.size + delta.members.size > 0)
    if (delta) this.#guard(() => this.#host.cache?.advanced(delta, publication.changes!))
    this.#ownership.published(publication)
    this.#device?.published(publication)
    if (delta) this.#saver?.add(delta, this.#core.state.results.size === 0)
    if (delta && !isRestored) this.#call(this.#deltaListeners, delta)
    this.#notify()
    if (isCheckpoint) this.#call(this.#checkpointListeners, { position: this.position! })
  }

  #notify() {
    this.#guard(() => this.#host.cache?.published())
    this.#call(this.#host.listeners, undefined)
    for (const query of this.#queries) this.#guard(() => query.notify())
    this.#host.overlay?.notify()
    if (this.#toldStatus === this.status) return
    this.#toldStatus = this.status
    this.#call(this.#statusListeners, this.#toldStatus)
  }

  #call<Argument>(listeners: Set<(argument: Argument) => void>, argument: Argument) {
    for (const listener of [...listeners]) {
      if (listeners.has(listener) && !this.#closed.signal.aborted) this.#guard(() => listener(argument))
    }
  }

  #guard(action: () => unknown) {
    try {
      const result = action()
      if (result instanceof Promise) result.catch(this.#report)
    } catch (error) {
      this.#report(error)
    }
  }

  readonly #report = (error: unknown) => {
    try {
      ;(this.#options.onError ?? console.error)(error)
    } catch (second) {
      console.error(second)
    }
  }
}

// One use of a query by the app. It reads the core's state, and decides nothing.

import type { Query, Row, Snapshot, Status } from "./api.js"
import type { Core } from "./core.js"
import type { Delta, QueryKey } from "./delta.js"
import { limitOf, withLimit } from "./keys.js"
import { Nest, resultKeys } from "./related.js"
import type { Results, Rows } from "./results.js"
import type { Changes, Result, State } from "./state.js"

const NO_ROWS: Rows = { rows: Object.freeze([]), keys: Object.freeze([]), sources: [] }

/** All that a query needs of an overlay to give a snapshot. */
export type Guesses = Pick<Overlay, "hasGuesses" | "rowsOf" | "isLoading"> & {
  /** How many of them are of writes that have been confirmed. */
  readonly confirmed?: number
}

/** Lays pending writes over the published state. It is only a type, so an app that has no writes bundles none of that. */
export interface Overlay {
  /** It changes whenever `rowsOf` might give something else for the same arguments. */
  readonly revision: number
  /** No rows may be shown for now. */
  readonly isLoading: boolean
  /** It is not known yet which writes the rows include, so a new one could make it `isLoading`. */
  readonly mayHideRows: boolean
  readonly hasGuesses: boolean
  rowsOf(key: QueryKey, isRaw: boolean, confirmed: Rows): Rows
  /** Lays over a state that never changes the writes that it is known to lack, even once they are confirmed. */
  over(state: State, results: Results): Guesses
  /** It is called before any listener is. */
  published(haveRowsChanged: boolean): void
  /** The user may have changed, which is known when the app's `token` has answered. */
  refreshing(answered: Promise<void>): void
  /** Calls its own listeners. */
  notify(): void
  close(erase: boolean): Promise<void>
}

export type LocalRows = Pick<Snapshot, "rows" | "keys"> & { status: "cached" | "partial" }

/** What `createCache` adds to a client. It too is only a type. */
export interface QueryCache {
  /** Whether some query may be showing its rows. */
  readonly isInUse: boolean
  /** Rows for a query that has none from the engine. The result is the same object for as long as they are. */
  answer(key: QueryKey, isRaw: boolean): LocalRows | undefined
  /** The query's rows are about to leave the published state, although its user has not lost them. */
  closing(key: QueryKey): void
  /** The published state has changed, and the overlay knows. */
  advanced(delta: Delta, changes: Changes): void
  /** The state from which a query can resume. It returns no promise if there is known to be none. */
  recall(key: QueryKey): Promise<State | undefined> | undefined
  /** It is called before any listener is. */
  published(): void
  saved(): Promise<void>
}

export interface Host {
  overlay?: Overlay
  cache?: QueryCache
  core: Core
  results: Results
  /** For React. They are called whenever those of any query might be. */
  listeners: Set<(nothing: undefined) => void>
  /** Whether the app has ever said that its user may have changed. */
  hasRefreshed?: boolean
  /** Whether the client has a store. */
  isSaved: boolean
  open(key: QueryKey, isRaw: boolean, patience: number): LiveQuery
  /** `key` is the one that it has kept open, which lags behind its own while it grows. */
  release(query: LiveQuery, key: QueryKey, keep?: number): void
  call<Argument>(listeners: Set<(argument: Argument) => void>, argument: Argument): void
}

export class LiveQuery implements Query {
  #key: QueryKey
  /** The larger windows that it is growing into. */
  readonly #larger = new Set<LiveQuery>()
  /** The window that it began as. That is what the app asks for after a reload, so it stays open for the store. */
  #first?: LiveQuery
  declare readonly patience: number
  readonly #host: Host
  readonly #isRaw: boolean
  readonly #isLocal: boolean
  readonly #listeners = new Set<(snapshot: Snapshot) => void>()
  #snapshot?: Snapshot
  /** Its own rows, and then those of each relation. */
  #lists: Rows[] = []
  #nest?: Nest
  /** What the listeners last heard of. */
  #told: unknown[]
  #toldSnapshot?: Snapshot
  #waiting?: { promise: Promise<void>; resolve(): void; reject(error: unknown): void; outcome?: string }
  #closed?: Snapshot
  /** Why an equal query had failed. Opening this one tries again, but in a listener only once that has returned. */
  readonly #formerError?: Error

  constructor(host: Host, key: QueryKey, isRaw: boolean, patience: number, isLocal = false) {
    this.patience = patience
    this.#key = key
    this.#host = host
    this.#isRaw = isRaw
    this.#isLocal = isLocal
    if (host.core.status(key) === "error") this.#formerError = host.core.error(key)
    this.#told = this.#summary()
  }

  /** It is that of a larger window as soon as that is published, and so before any listener is called. */
  get key(): QueryKey {
    let key = this.#key
    for (const larger of this.#larger) {
      if (this.#host.core.state.results.has(larger.#key) && limitOf(larger.#key)! > limitOf(key)!) key = larger.#key
    }
    return key
  }

  async grow(limit: number): Promise<void> {
    const present = limitOf(this.key)
    if (!present) throw new TypeError("only a query that has its own `orderBy` and `limit` can grow")
    if (!Number.isSafeInteger(limit) || limit < present) {
      throw new RangeError(`\`grow\` takes the new limit, a whole number of at least ${present}`)
    }
    if (this.#closed || limit === present) return this.ready
    const larger = this.#host.open(withLimit(this.key, limit), this.#isRaw, this.patience)
    this.#larger.add(larger)
    try {
      // Its rows may have been withdrawn again by the time that this goes on.
      do await larger.ready
      while (limitOf(this.key)! < limit)
      if (this.#closed || this.key !== larger.#key) return
      ;[this.#key, larger.#key] = [larger.#key, this.#key]
      if (this.#host.isSaved) this.#first ??= larger
    } finally {
      this.#larger.delete(larger)
      if (larger !== this.#first) larger.end(0)
      this.notify()
    }
  }

  get status(): Status {
    return this.#local?.status ?? this.#exactStatus
  }

  get #local(): LocalRows | undefined {
    return this.#isLocal && !this.#closed ? this.#host.cache?.answer(this.key, this.#isRaw) : undefined
  }

  get #exactStatus(): Status {
    const status = this.#closed?.status ?? this.#host.core.status(this.key)
    return (status === "error" ? !this.error : this.#host.overlay?.isLoading) ? "loading" : status
  }

  get error() {
    const error = this.#closed?.error ?? this.#host.core.error(this.key)
    return error === this.#formerError ? undefined : error
  }

  get rows(): readonly Row[] {
    return this.snapshot.rows
  }

  get keys() {
    return this.snapshot.keys
  }

  get snapshot(): Snapshot {
    if (this.#closed) return this.#closed
    const { status, error } = this
    const known = this.#snapshot
    const { rows, keys } = this.#local ?? this.#read(status === "loading" ? [] : this.#results())
    if (known?.rows === rows && known.status === status && known.error === error) return known
    this.#snapshot = { status, rows, keys, error }
    return this.#snapshot
  }

  get ready(): Promise<void> {
    const status = this.#exactStatus
    const outcome = status === "behind" ? "live" : status
    // A settled promise is kept for as long as the status agrees with it.
    if (!this.#waiting || (this.#waiting.outcome ?? outcome) !== outcome) {
      const settlers = { resolve() {}, reject(_: unknown) {} }
      const promise = new Promise<void>((resolve, reject) => Object.assign(settlers, { resolve, reject }))
      // An app that has kept the promise and no longer waits for it must not crash.
      promise.catch(() => {})
      this.#waiting = { promise, ...settlers }
    }
    const { promise } = this.#waiting
    this.#settle()
    return promise
  }

  subscribe(listener: (snapshot: Snapshot) => void): () => void {
    return listen(this.#listeners, listener)
  }

  close() {
    this.end()
  }

  /** A closed query keeps no rows, since nothing would withdraw them. `keep` replaces the client's option. */
  end(keep?: number) {
    if (this.#closed) return
    this.#lists = []
    this.#nest = undefined
    this.#closed = {
      status: "error",
      rows: NO_ROWS.rows,
      keys: NO_ROWS.keys,
      error: new Error("the query has been closed"),
    }
    this.#snapshot = this.#toldSnapshot = undefined
    this.#listeners.clear()
    this.#settle()
    for (const other of [...this.#larger, this.#first]) other?.end(keep)
    this.#host.release(this, this.#key, keep)
  }

  /** The client calls it whenever the core has published. */
  notify() {
    const summary = this.#summary()
    if (summary.every((part, index) => part === this.#told[index])) return
    this.#told = summary
    if (this.#waiting) this.#settle()
    // Most writes change few of the queries.
    if (this.#listeners.size === 0 || this.snapshot === this.#toldSnapshot) return
    this.#toldSnapshot = this.snapshot
    this.#host.call(this.#listeners, this.#toldSnapshot)
  }

  #summary(): unknown[] {
    const revision = Math.max(0, ...this.#results().map(([, result]) => result.revision))
    return [this.status, this.error, revision, this.#host.overlay?.revision, this.#local]
  }

  /** Its own result and those of its relations, if they are known. */
  #results(): [QueryKey, Result][] {
    const { key } = this
    const { results } = this.#host.core.state
    const own = results.get(key)
    return own ? resultKeys(key, own.saved).map((part) => [part, results.get(part)!]) : []
  }

  #read(results: [QueryKey, Result][]): Pick<Rows, "rows" | "keys"> {
    // Patching uses a list up, so none may be kept if a parser throws for another.
    const formers = this.#lists.splice(0)
    this.#lists = results.map(([, result], number) => {
      const former = formers[number]
      return former?.revision === result.revision ? former : this.#host.results.rowsOf(result, this.#isRaw, former)
    })
    const lists = this.#lists.map((list, at) => this.#host.overlay?.rowsOf(results[at]![0], this.#isRaw, list) ?? list)
    const [own = NO_ROWS, relations] = [lists[0], results[0]?.[1].saved.relations]
    this.#nest = relations && (this.#nest ?? new Nest())
    return this.#nest ? { keys: own.keys, rows: this.#nest.rows(relations!, lists) } : own
  }

  #settle() {
    const status = this.#exactStatus
    const waiting = this.#waiting
    if (!waiting || status === "loading") return
    waiting.outcome ??= status === "error" ? "error" : "live"
    if (status === "error") waiting.reject(this.error)
    else waiting.resolve()
  }
}

/** A listener that is added twice is called twice, and each removal is of one of those. */
export function listen<Argument>(listeners: Set<(it: Argument) => void>, listener: (it: Argument) => void): () => void {
  const entry = (argument: Argument) => listener(argument)
  listeners.add(entry)
  return () => void listeners.delete(entry)
}

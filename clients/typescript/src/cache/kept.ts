// The closed queries of one session's user. Each is saved as a state of its own, with its own position, so it is read only
// when it is wanted. ../device/README.md has the format.
//
// The names of their owners say all that is needed to choose among them. So there is no index that two tabs could disagree on.

import type { QueryKey, RowKey } from "../delta.js"
import { Ledger, type Saved } from "../device/format.js"
import { HEAD, KEPT } from "../device/records.js"
import { lenientJson } from "../pages.js"
import type { UserStore } from "../parts.js"
import type { State } from "../state.js"
import { type Departures, leftAmong, type RowsByShape, rowsByShape, without } from "./departures.js"
import { stateOf } from "./states.js"

/** The name of the record that lists the rows which are hidden. */
export const LEFT = "left"

export interface Limits {
  readonly maxAge: number
  readonly maxSize: number
  readonly maxQueries: number
}

export interface KeptQuery {
  readonly key: QueryKey
  readonly owner: string
  /** When the app last had it open, and when the engine last confirmed its rows. */
  readonly usedAt: number
  readonly checkedAt: number
  readonly size: number
  /** Its rows, while they are in memory. */
  state?: State
  isUnwritten?: boolean
  /** Its record `head` and the keys of its rows. They stay in memory once it has been read. */
  contents?: { head: string; rows: RowsByShape }
  /** Its rows that have been seen to leave. They are not shown, but it needs them to resume. */
  left?: ReadonlySet<RowKey>
}

export class Kept {
  isListed = false
  readonly #queries = new Map<QueryKey, KeptQuery>()
  /** The owners that are about to be removed. */
  readonly #dropped = new Set<string>()
  /** The store is given one task at a time, so that each finds what the earlier ones have left. */
  #last: Promise<unknown> = Promise.resolve()
  #hasReported = false
  /** The departures that have yet to be saved, each with the queries that were kept when it was seen. */
  readonly #unsaved = new Set<{ departures: Departures; queries?: Set<KeptQuery> }>()
  readonly #savedLeft = new WeakMap<KeptQuery, KeptQuery["left"]>()
  readonly #shown = new WeakMap<State, { left: KeptQuery["left"]; state: State }>()

  constructor(
    readonly session: UserStore,
    private readonly limits: Limits,
  ) {}

  /** The most recently used come first. */
  get all(): KeptQuery[] {
    return [...this.#queries.values()].filter((it) => this.#isValid(it)).sort((a, b) => b.usedAt - a.usedAt)
  }

  get(key: QueryKey): KeptQuery | undefined {
    const query = this.#queries.get(key)
    return query && this.#isValid(query) ? query : undefined
  }

  /** Resolves when all that has been asked of the store so far has ended. */
  idle(): Promise<unknown> {
    return this.#last
  }

  /** Looks which queries the store has. Another tab may have changed that. */
  list(): Promise<unknown> {
    return this.#inTurn(async () => {
      const owners = await this.session.records.owners().finally(() => (this.isListed = true))
      const own = new Set(owners.filter((it) => it.startsWith(this.session.owner + KEPT) && !this.#dropped.has(it)))
      for (const [key, { owner, isUnwritten }] of this.#queries)
        if (!own.delete(owner) && !isUnwritten) this.#queries.delete(key)
      for (const owner of own) {
        const query = named(owner)
        const other = query && this.#queries.get(query.key)
        if (query && !(other && (other.isUnwritten || other.checkedAt > query.checkedAt))) this.#put(query)
        else this.#remove(owner)
      }
      this.trim()
    })
  }

  /** It is written once `ahead` has ended, however that does. */
  add(key: QueryKey, saved: Saved, times: Pick<KeptQuery, "usedAt" | "checkedAt">, ahead?: () => Promise<unknown>) {
    const state = stateOf(saved)
    const records = new Ledger(this.session.owner, Infinity).plan(state)
    const size = [...records.values()].reduce((sum, text) => sum + text!.length, 0)
    // The last part keeps a name from being used twice, while its former records wait to be removed.
    const owner = this.session.owner + KEPT + JSON.stringify([key, times.usedAt, times.checkedAt, size, Math.random()])
    const contents = { head: records.get(HEAD)!, rows: rowsByShape(key, state) }
    const query: KeptQuery = { key, owner, ...times, size, state, isUnwritten: true, contents }
    const write = async () => {
      try {
        await ahead?.().catch(() => {})
        if (!this.session.isErased && !this.#dropped.has(owner)) await this.session.records.write(owner, records)
      } catch (error) {
        this.drop(query)
        throw error
      } finally {
        query.isUnwritten = false
      }
    }
    if (size > this.limits.maxSize) return this.drop(this.#queries.get(key))
    this.session.awaitBeforeErasing(this.#inTurn(write))
    this.#put(query)
    this.trim()
  }

  /** Puts a query's rows in its `state`, or drops it if they are damaged. */
  async load(query: KeptQuery): Promise<State | undefined> {
    return query.state ?? this.#inTurn(async () => (query.state ??= await this.#read(query)))
  }

  /** The rows of a loaded query that may be shown. It is the same object for as long as they are. */
  shown({ key, state, left }: KeptQuery): State {
    if (!left) return state!
    if (this.#shown.get(state!)?.left !== left) this.#shown.set(state!, { left, state: without(key, state!, left) })
    return this.#shown.get(state!)!.state
  }

  /** Hides rows in every query but `source`, at once in memory, and then in the store. */
  hide(departures: Departures, source?: KeptQuery) {
    const news = { departures, queries: this.isListed ? new Set(this.all.filter((it) => it !== source)) : undefined }
    for (const query of news.queries ?? []) hideIn(query, departures)
    const save = async (query: KeptQuery) => {
      if (!query.contents) await this.#read(query)
      if (!query.left || this.#savedLeft.get(query) === query.left) return
      const { owner, left, contents } = query
      // The head keeps this from bringing back an owner that has been erased.
      await this.session.records.write(owner, new Map([[LEFT, JSON.stringify([...left])]]), contents!.head)
      this.#savedLeft.set(query, left)
    }
    this.#unsaved.add(news)
    void this.#inTurn(async () => {
      for (const query of this.session.isWriting ? (news.queries ?? this.all) : [])
        if (this.get(query.key) === query) await save(query).catch(() => this.drop(query))
    }).then(() => this.#unsaved.delete(news))
  }

  /** Lets go of the rows of all queries but those that are `isOpen`. */
  unload(isOpen: (key: QueryKey) => boolean) {
    for (const query of this.#queries.values()) if (!isOpen(query.key)) query.state = undefined
  }

  drop(query: KeptQuery | undefined) {
    if (!query) return
    if (this.#queries.get(query.key) === query) this.#queries.delete(query.key)
    this.#remove(query.owner)
  }

  /** Drops the queries that are past a limit. */
  trim() {
    for (const query of this.#queries.values()) if (!this.#isValid(query)) this.drop(query)
    let size = 0
    for (const [count, query] of this.all.entries()) {
      size += query.size
      if (size > this.limits.maxSize || count >= this.limits.maxQueries) this.drop(query)
    }
  }

  async #read(query: KeptQuery): Promise<State | undefined> {
    const records = await this.session.records.read(query.owner)
    const saved = new Ledger(this.session.owner, 0).read(records)
    const left = lenientJson(records.get(LEFT) ?? "[]")
    if (!saved?.changes.has(query.key) || !Array.isArray(left)) return void this.drop(query)
    const state = stateOf(saved)
    query.contents ??= { head: records.get(HEAD)!, rows: rowsByShape(query.key, state) }
    if (left.length > 0) query.left = new Set([...left, ...(query.left ?? [])])
    if (query.left?.size === left.length) this.#savedLeft.set(query, query.left)
    for (const { departures, queries } of this.#unsaved) if (queries?.has(query) !== false) hideIn(query, departures)
    return state
  }

  #isValid({ usedAt }: KeptQuery): boolean {
    return !this.session.isErased && Math.abs(Date.now() - usedAt) < this.limits.maxAge
  }

  #put(query: KeptQuery) {
    this.drop(this.#queries.get(query.key))
    this.#queries.set(query.key, query)
  }

  /** One that cannot be removed is listed again, and so is checked again. */
  #remove(owner: string) {
    if (!this.session.isWriting || this.#dropped.has(owner)) return
    this.#dropped.add(owner)
    void this.#inTurn(() => this.session.records.write(owner, new Map()).finally(() => this.#dropped.delete(owner)))
  }

  #inTurn<Result>(task: () => Promise<Result>): Promise<Result | undefined> {
    const result = this.#last.then(task).catch((error): undefined => {
      if (!this.#hasReported) this.session.client.report(error)
      this.#hasReported = true
    })
    this.#last = result
    return result
  }
}

function hideIn(query: KeptQuery, departures: Departures) {
  const rows = query.contents ? leftAmong(query.contents.rows, departures) : []
  if (rows.some((row) => !query.left?.has(row))) query.left = new Set([...(query.left ?? []), ...rows])
}

function named(owner: string): KeptQuery | undefined {
  try {
    const [key, usedAt, checkedAt, size] = JSON.parse(owner.slice(owner.indexOf(KEPT) + KEPT.length))
    const isWhole = typeof key === "string" && [usedAt, checkedAt, size].every(Number.isFinite)
    return isWhole ? { key, owner, usedAt, checkedAt, size } : undefined
  } catch {
    return undefined
  }
}

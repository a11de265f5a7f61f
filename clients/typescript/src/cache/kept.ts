// The closed queries of one session's user. Each is saved as a state of its own, with its own position, so it is read only
// when it is wanted. ../device/README.md has the format.
//
// The names of their owners say all that is needed to choose among them. So there is no index that two tabs could disagree on.

import type { QueryKey } from "../delta.js"
import { Ledger, type Saved } from "../device/format.js"
import { KEPT, type Session } from "../device/session.js"
import { State } from "../state.js"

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
}

export class Kept {
  isListed = false
  readonly #queries = new Map<QueryKey, KeptQuery>()
  /** The owners that are about to be removed. */
  readonly #dropped = new Set<string>()
  /** The store is given one task at a time, so that each finds what the earlier ones have left. */
  #last: Promise<unknown> = Promise.resolve()
  #hasReported = false

  constructor(
    readonly session: Session,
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

  add(key: QueryKey, saved: Saved, times: Pick<KeptQuery, "usedAt" | "checkedAt">) {
    const state = stateOf(saved)
    const records = new Ledger(this.session.owner, Infinity).plan(state)
    const size = [...records.values()].reduce((sum, text) => sum + text!.length, 0)
    // The last part keeps a name from being used twice, while its former records wait to be removed.
    const owner = this.session.owner + KEPT + JSON.stringify([key, times.usedAt, times.checkedAt, size, Math.random()])
    const query: KeptQuery = { key, owner, ...times, size, state, isUnwritten: true }
    const write = async () => {
      try {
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
    const read = async () => {
      if (query.state) return query.state
      const saved = new Ledger(this.session.owner, 0).read(await this.session.records.read(query.owner))
      if (saved?.changes.has(query.key)) query.state = stateOf(saved)
      else this.drop(query)
      return query.state
    }
    return query.state ?? this.#inTurn(read)
  }

  unload() {
    for (const query of this.#queries.values()) query.state = undefined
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

function stateOf({ changes, resume }: Saved): State {
  const state = new State()
  state.apply(changes, resume)
  return state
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

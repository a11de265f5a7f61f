// The live queries behind one collection, and the rows that they have together.

import type { LoadSubsetOptions } from "@tanstack/db"
import type { Client, Narrowing, Query, Snapshot } from "../api.js"
import type { Column } from "../delta.js"
import { limitOf } from "../keys.js"
import { narrowingOf } from "./sql.js"

/** One filter and order. Requests that differ only by their limits share it, and it grows to the largest. */
interface Part<T> {
  readonly name: string
  readonly query: Query<T>
  wasReady?: boolean
}

export class Demands<T> {
  /** All of an eager collection's rows. On demand it has none, and tells only the status and the columns. */
  readonly base: Query<T>
  /** It is called whenever `snapshots` may have changed. */
  onChange = () => {}
  readonly #parts = new Map<string, Part<T>>()
  /** A request has no part until the columns are known. */
  readonly #requests = new Map<LoadSubsetOptions, Part<T> | undefined>()
  #columns?: readonly Column[]

  constructor(
    private readonly client: Client,
    private readonly open: (narrowing?: Narrowing) => Query<T>,
    isOnDemand: boolean,
  ) {
    this.base = open(isOnDemand ? { where: "false" } : undefined)
    this.base.subscribe(() => {
      this.#columns = undefined
      this.onChange()
    })
  }

  /** Until a part has been ready, only its own requests wait for it or fail with it. Then the whole collection does. */
  get snapshots(): Snapshot<T>[] {
    const parts = [...this.#parts.values()]
    for (const part of parts) part.wasReady ||= isReady(part.query)
    return [this.base.snapshot, ...parts.filter(({ wasReady }) => wasReady).map(({ query }) => query.snapshot)]
  }

  get isLoading(): boolean {
    return this.snapshots.some(({ status }) => status === "loading")
  }

  get error(): Error | undefined {
    return this.snapshots.find(({ status }) => status === "error")?.error
  }

  load(request: LoadSubsetOptions): true | Promise<void> {
    if (request.limit === 0) return true
    if (isReady(this.base)) return this.#attach(request)
    this.#requests.set(request, undefined)
    const attached = this.base.ready.then(
      async () => void (this.#requests.has(request) && (await this.#attach(request))),
    )
    return this.#whileWanted(request, attached)
  }

  unload(request: LoadSubsetOptions): void {
    const part = this.#requests.get(request)
    this.#requests.delete(request)
    if (!part || [...this.#requests.values()].includes(part)) return
    this.#parts.delete(part.name)
    part.query.close()
    this.onChange()
  }

  close(): void {
    this.#requests.clear()
    for (const { query } of this.#parts.values()) query.close()
    this.base.close()
  }

  #attach(request: LoadSubsetOptions): true | Promise<void> {
    this.#columns ??= this.client.state().queries.get(this.base.key)!.columns
    const { limit, ...narrowing } = narrowingOf(request, this.#columns)
    const name = JSON.stringify(narrowing, (_, value) => (/^(bigint|number)$/.test(typeof value) ? `${value}` : value))
    const known = this.#parts.get(name)
    const part: Part<T> = known ?? { name, query: this.open({ ...narrowing, limit }) }
    this.#parts.set(name, part)
    this.#requests.set(request, part)
    if (!known) {
      part.query.subscribe(() => this.onChange())
      this.onChange()
    }
    const { query } = part
    // A request waits only for its own limit, since a larger one may be refused, or need a network that is down.
    if (limit !== undefined && limit > limitOf(query.key)!) return this.#whileWanted(request, query.grow(limit))
    return isReady(query) || this.#whileWanted(request, query.ready)
  }

  /** Closing a query rejects its promises, which is no failure if the request has been withdrawn. */
  #whileWanted(request: LoadSubsetOptions, loading: Promise<void>): Promise<void> {
    return loading.catch((error) => {
      if (this.#requests.has(request)) throw error
    })
  }
}

const isReady = ({ status }: Query<unknown>) => status === "live" || status === "behind"

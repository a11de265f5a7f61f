// Collections of TanStack DB that follow queries, and change together. docs/adapters.md is the manual.

import { type BaseCollectionConfig, type CollectionConfig, createCollection, type SyncConfig } from "@tanstack/db"
import type { Client, NamedQuery, ProxiedQuery, Query, Row, Snapshot, TableQuery } from "./api.js"

type Key = string | number

export interface SharedviewCollectionConfig<T extends object, TKey extends Key>
  extends Omit<BaseCollectionConfig<T, TKey>, "syncMode"> {
  client: Client
  /** The name of a shape, or a definition as `client.query` takes it. */
  query: string | ProxiedQuery | TableQuery
  /** A named shape's `request` values. */
  params?: NamedQuery["params"]
  syncMode?: "eager"
}

/** Returns the options for `createCollection`. The query is open while the collection syncs. */
export function sharedviewCollectionOptions<T extends object = Row, TKey extends Key = Key>(
  config: SharedviewCollectionConfig<T, TKey>,
): CollectionConfig<T, TKey> & { schema?: never } {
  const { client, query: what, params, ...options } = config
  if (options.syncMode !== undefined && options.syncMode !== "eager") {
    throw new Error(
      `syncMode "${options.syncMode}" is not supported: a collection holds all of its query's rows. ` +
        "Leave syncMode out, and narrow the query by its params, or give it a limit.",
    )
  }
  // A collection that is ready cannot be loading again, so it must keep its rows through a refetch of any length.
  const patience = Number.POSITIVE_INFINITY
  const open = () =>
    typeof what === "string" ? client.query<T>(what, { params, patience }) : client.query<T>({ ...what, patience })
  const sync: SyncConfig<T, TKey>["sync"] = (target) => {
    const group = groups.get(client) ?? new Group(client)
    groups.set(client, group)
    return group.add(new Copy(open(), target, options.getKey))
  }
  return { ...options, sync: { sync, rowUpdateMode: "full" } }
}

type Target<T extends object, TKey extends Key> = Parameters<SyncConfig<T, TKey>["sync"]>[0]

/** Keeps one collection equal to one query. */
class Copy<T extends object, TKey extends Key> {
  #rows = new Map<TKey, T>()
  #copied?: Snapshot<T>
  #error?: Error
  #isReady = false

  constructor(
    readonly query: Query<T>,
    private readonly target: Target<T, TKey>,
    private readonly getKey: (row: T) => TKey,
  ) {}

  get isStale(): boolean {
    return this.#copied !== this.query.snapshot
  }

  copyRows(): void {
    const { snapshot } = this.query
    const [before, after] = [this.#rows, new Map<TKey, T>()]
    this.#copied = snapshot
    this.#error = snapshot.status === "error" ? snapshot.error : undefined
    try {
      for (const row of snapshot.rows) after.set(this.getKey(row), row)
      if (after.size < snapshot.rows.length) throw new Error("getKey gives two rows one key: use the whole primary key")
    } catch (error) {
      this.#error = error as Error
      after.clear()
    }
    this.#rows = after
    const gone = [...before.keys()].filter((key) => !after.has(key))
    const changed = [...after].filter(([key, value]) => before.get(key) !== value)
    if (gone.length + changed.length === 0) return
    const { begin, write, truncate, commit } = this.target
    begin()
    for (const key of gone) write({ type: "delete", key })
    for (const [key, value] of changed) write({ type: before.has(key) ? "update" : "insert", value })
    if (commit() === true) return
    // A collection holds changes back while one of its writes is in flight, and the others would go on without it. Only
    // replacing all its rows takes effect at once.
    begin()
    truncate()
    for (const value of after.values()) write({ type: "insert", value })
    commit()
  }

  /** It follows the rows, since a live query whose source has failed no longer takes changes, and would keep them. */
  copyStatus(): void {
    const isLoading = this.#copied?.status === "loading"
    const error = this.#error ?? (isLoading && this.#isReady ? new Error(WITHDRAWN) : undefined)
    this.#isReady = !error && !isLoading
    const { status } = this.target.collection
    if (error && status !== "error") this.target.markError(error)
    if (this.#isReady && status !== "ready") this.target.markReady()
  }
}

const WITHDRAWN =
  "the rows were withdrawn, as when the user changes. The collection is ready again when they have loaded."

type AnyCopy = Pick<Copy<object, Key>, "isStale" | "copyRows" | "copyStatus"> & { readonly query: Query<unknown> }

const groups = new WeakMap<Client, Group>()

/** The collections of one client. All its queries change before any is heard from, so the first news copies them all. */
class Group {
  readonly #copies = new Set<AnyCopy>()
  readonly #together = createBatcher()

  constructor(client: Client) {
    client.onClose(() => this.#update())
  }

  /** Returns the function that ends it. */
  add(copy: AnyCopy): () => void {
    this.#copies.add(copy)
    const unsubscribe = copy.query.subscribe(() => this.#update())
    this.#update()
    return () => {
      this.#copies.delete(copy)
      unsubscribe()
      copy.query.close()
    }
  }

  #update(): void {
    const stale = [...this.#copies].filter((copy) => copy.isStale)
    if (stale.length === 0) return
    this.#together(stale.map((copy) => () => copy.isStale && this.#copies.has(copy) && copy.copyRows()))
    this.#together(stale.map((copy) => () => this.#copies.has(copy) && copy.copyStatus()))
  }
}

/**
 * Returns a function that runs some steps, with no live query running between them.
 *
 * TanStack DB cannot commit several collections together, so a join would see one change before the other. But it runs
 * no live query until the listeners of a change have returned, so the steps run in a listener of a private collection.
 * That is not documented, so a test pins it. An empty transaction would do as much, but would swallow any write that
 * the app made from a listener.
 */
function createBatcher(): (steps: (() => unknown)[]) => void {
  let target: Target<{ count: number }, number>
  let [count, isRunning] = [0, false]
  const waiting: (() => unknown)[] = []
  const errors: unknown[] = []
  const counter = createCollection<{ count: number }, number>({
    getKey: () => 0,
    gcTime: 0,
    sync: {
      sync(given) {
        target = given
        given.markReady()
      },
    },
  })
  counter.subscribeChanges(() => {
    for (let step = waiting.shift(); step; step = waiting.shift()) {
      try {
        step()
      } catch (error) {
        // One collection's listener must not leave the others behind.
        errors.push(error)
      }
    }
  })
  return (steps) => {
    waiting.push(...steps)
    if (isRunning) return
    isRunning = true
    while (waiting.length > 0) {
      const [first] = waiting
      try {
        target.begin()
        target.write({ type: count === 0 ? "insert" : "update", value: { count: ++count } })
        target.commit()
      } catch (error) {
        errors.push(error)
      }
      if (waiting[0] === first) break
    }
    isRunning = false
    for (const error of errors.splice(0)) console.error(error)
    if (waiting.splice(0).length > 0) throw new Error("this version of TanStack DB cannot commit collections together")
  }
}

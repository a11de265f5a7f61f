// Collections of TanStack DB that follow queries, and change together. docs/client.md is the manual.

import { type BaseCollectionConfig, type CollectionConfig, createCollection, type SyncConfig } from "@tanstack/db"
import type { Client, NamedQuery, Narrowing, ProxiedQuery, Row, Snapshot, TableQuery } from "./api.js"
import { Demands } from "./tanstack/demands.js"

type Key = string | number

export interface SharedviewCollectionConfig<T extends object, TKey extends Key>
  extends Omit<BaseCollectionConfig<T, TKey>, "syncMode"> {
  client: Client
  /** The name of a shape, or a definition as `client.query` takes it. */
  query: string | ProxiedQuery | TableQuery
  /** A named shape's `request` values. */
  params?: NamedQuery["params"]
  /** On demand, it holds only the rows that its live queries ask for. That needs a named shape. */
  syncMode?: "eager" | "on-demand"
}

/** Returns the options for `createCollection`. The query is open while the collection syncs. */
export function sharedviewCollectionOptions<T extends object = Row, TKey extends Key = Key>(
  config: SharedviewCollectionConfig<T, TKey>,
): CollectionConfig<T, TKey> & { schema?: never } {
  const { client, query: what, params, ...options } = config
  const isOnDemand = options.syncMode === "on-demand"
  if (isOnDemand ? typeof what !== "string" : (options.syncMode ?? "eager") !== "eager") {
    throw new Error(
      `syncMode "${options.syncMode}" is not supported here: it is "eager", or "on-demand" with a named shape`,
    )
  }
  // A collection that is ready cannot be loading again, so it must keep its rows through a refetch of any length.
  const patience = Number.POSITIVE_INFINITY
  const open = (narrowing?: Narrowing) =>
    typeof what === "string"
      ? client.query<T>(what, { params, patience, ...narrowing })
      : client.query<T>({ ...what, patience })
  const sync: SyncConfig<T, TKey>["sync"] = (target) => {
    const group = groups.get(client) ?? new Group(client)
    groups.set(client, group)
    const demands = new Demands(client, open, isOnDemand)
    const cleanup = group.add(new Copy(demands, target, options.getKey))
    if (!isOnDemand) return cleanup
    return {
      cleanup,
      loadSubset: (request) => demands.load(request),
      unloadSubset: (request) => demands.unload(request),
    }
  }
  // With any other order of strings, which timestamps are too, TanStack DB follows a page by asking for every row.
  const defaults = isOnDemand ? { defaultStringCollation: { stringSort: "lexical" as const } } : {}
  return { ...defaults, ...options, sync: { sync, rowUpdateMode: "full" } }
}

type Target<T extends object, TKey extends Key> = Parameters<SyncConfig<T, TKey>["sync"]>[0]

/** Keeps one collection equal to its queries. */
class Copy<T extends object, TKey extends Key> {
  #rows = new Map<TKey, T>()
  #copied: Snapshot<T>[] = []
  #error?: Error
  #isReady = false

  constructor(
    readonly demands: Demands<T>,
    private readonly target: Target<T, TKey>,
    private readonly getKey: (row: T) => TKey,
  ) {}

  get isStale(): boolean {
    const { snapshots } = this.demands
    return snapshots.length !== this.#copied.length || snapshots.some((it, index) => it !== this.#copied[index])
  }

  copyRows(): void {
    const { snapshots, error } = this.demands
    const [before, after] = [this.#rows, new Map<TKey, T>()]
    this.#copied = snapshots
    this.#error = error
    try {
      for (const row of snapshots.flatMap(({ rows }) => rows)) {
        const key = this.getKey(row)
        // Queries that have the same row share its object.
        if ((after.get(key) ?? row) !== row) throw new Error("getKey gives two rows one key: use the whole primary key")
        after.set(key, row)
      }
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
    const { isLoading } = this.demands
    const error = this.#error ?? (isLoading && this.#isReady ? new Error(WITHDRAWN) : undefined)
    this.#isReady = !error && !isLoading
    const { status } = this.target.collection
    if (error && status !== "error") this.target.markError(error)
    if (this.#isReady && status !== "ready") this.target.markReady()
  }
}

const WITHDRAWN =
  "the rows were withdrawn, as when the user changes. The collection is ready again when they have loaded."

type AnyCopy = Pick<Copy<object, Key>, "isStale" | "copyRows" | "copyStatus"> & {
  readonly demands: Pick<Demands<unknown>, "onChange" | "close">
}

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
    copy.demands.onChange = () => this.#update()
    this.#update()
    return () => {
      this.#copies.delete(copy)
      copy.demands.close()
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

// All that the adapter assumes of TanStack DB beyond its documents. The tests pin it, in the oldest version and the newest.

import {
  type Collection,
  CollectionImpl,
  createCollection,
  createLiveQueryCollection,
  LoadSubsetOperationAbortedError,
  type LoadSubsetOptions,
  type SyncConfig,
} from "@tanstack/db"
import { isList, termsOf } from "./sql.js"

export type Key = string | number
export type Target<T extends object, TKey extends Key> = Parameters<SyncConfig<T, TKey>["sync"]>[0]

/** Whether the request adds a list of keys to the filter of its subscription, as only a join's does. */
export function isForJoin({ where, subscription }: LoadSubsetOptions): boolean {
  const { options } = (subscription ?? {}) as { options?: { whereExpression?: unknown } }
  return Boolean(options && where && where !== options.whereExpression && isList(termsOf(where).at(-1)!))
}

/** The adapter changes the classes of the copy that it imports, and has no hold on another's. */
export function checkCopy(collection: object): void {
  if (collection instanceof CollectionImpl) return
  throw new Error(
    "the app has two copies of @tanstack/db, so its live queries could not be exact: install the version that `npm ls @tanstack/db` shows under its other packages",
  )
}

const overrides = new WeakMap<object, Record<string, number>>()

/** Hides one inherited property of an object, until every caller has called the function that it was given. */
export function override(object: object, name: string, get: () => unknown): () => void {
  const counts = overrides.get(object) ?? {}
  overrides.set(object, counts)
  counts[name] = (counts[name] ?? 0) + 1
  Object.defineProperty(object, name, { get, configurable: true })
  return () => {
    if (--counts[name]! === 0) Reflect.deleteProperty(object, name)
  }
}

/**
 * Keeps a subscription's live query from publishing, until the function that it returns is called.
 *
 * A live query takes changes, and keeps its result as it was, while a subscription says that it is being reloaded. It looks
 * again when a join's request has been answered.
 */
export const holdBack = (subscription: object): (() => void) =>
  override(subscription, "hasPendingTruncateReplacement", () => true)

export const isHeldBack = (subscription: object): boolean =>
  Boolean(overrides.get(subscription)?.hasPendingTruncateReplacement)

/** Makes a collection that is ready, or has failed, load again. TanStack DB has no such step, but follows it. */
export function loadAgain(collection: object): void {
  const { _lifecycle: lifecycle, _sync: sync } = collection as Collection
  // Whoever waits for its rows from now on must not be told that it has had some.
  if (lifecycle.hasBeenReady) sync.preloadPromise = null
  lifecycle.hasBeenReady = false
  const end: () => void = override(lifecycle, "validateStatusTransition", () => () => end())
  lifecycle.setStatus("loading")
}

/** Runs a commit that truncates the collection, which would also make it ready. */
function keepingStatus(collection: object, commit: () => unknown): void {
  const end = override((collection as Collection)._lifecycle, "markReady", () => () => {})
  try {
    commit()
  } finally {
    end()
  }
}

/** A collection holds a commit back while one of its writes is in flight. Only replacing all its rows takes effect at once. */
export function commitNow<T extends object, TKey extends Key>(target: Target<T, TKey>, rows: Iterable<T>): void {
  const { begin, write, truncate, commit, collection } = target
  if (commit() === true) return
  begin()
  truncate()
  for (const value of rows) write({ type: "insert", value })
  keepingStatus(collection, commit)
}

/** TanStack DB 0.9 keeps the guess of a write that has ended until its next commit, which other writes would hold back. */
export function dropEndedGuesses({ begin, commit }: Pick<Target<object, Key>, "begin" | "commit">): void {
  ;(begin as (options: { immediate: true }) => void)({ immediate: true })
  commit()
}

/** The loading of some rows for a list. */
export interface Load {
  then(loaded: () => void, failed: () => void): unknown
}

/** What runs a live query. These members are public, since newer builds rename the private ones. */
export interface Builder {
  readonly collections?: Record<string, Collection>
  readonly currentSyncState?: {
    readonly messagesCount: number
    readonly subscribedToAllCollections: boolean
    readonly graph: { pendingWork(): boolean; run(): void }
    flushPendingChanges(): void
  }
  readonly optimizableOrderByCollections: Record<string, { joinedFilterSourceId?: string }>
  getSourceCollections?(): Collection[]
  getConfig(): { sync: { sync(target: Target<object, Key>): () => void } }
  scheduleGraphRun(): void
  maybeRunGraph(...given: unknown[]): void
  /** If a list must not publish before these rows have loaded, it calls `then` at once. */
  trackOrderedLoadPromise(load: Load, mustWait?: boolean): void
  hasActiveWindowOperation(): boolean
  hasPendingSourceRecovery(): boolean
  hasPendingJoinedWork?(sourceId: string): boolean
  getGraphInputRevision?(): number
  settleDemand(plan: string, generation: number): void
  failDemand(plan: string, generation: number, error: unknown): void
}

/** Only a live query has one. */
export function builderOf({ utils }: { utils?: object }): Builder | undefined {
  const key = Object.getOwnPropertySymbols(utils ?? {}).find(({ description }) => description === "liveQueryInternal")
  return key && Reflect.get(utils!, key).getBuilder()
}

export const sourcesOf = (builder: Builder): Collection[] =>
  builder.getSourceCollections?.() ?? Object.values(builder.collections!)

/** Whether a list publishes nothing until it knows which of its rows have partners. */
export const isFilteringByJoin = (builder: Builder): boolean =>
  Object.values(builder.optimizableOrderByCollections).some(
    ({ joinedFilterSourceId: id }) => id !== undefined && builder.hasPendingJoinedWork?.(id),
  )

/** Has a live query publish, although it waits for partners. */
export function withoutPartners(builder: Builder, publish: () => void): void {
  const ends = ["hasPendingSourceRecovery", "hasPendingJoinedWork"].map((name) =>
    override(builder, name, () => () => false),
  )
  try {
    publish()
  } finally {
    for (const end of ends) end()
  }
}

/** Avoids two faults that TanStack DB 0.15 has when a list is answered at once, while its partners are still on their way. */
export function mendJoins(builder: Builder): void {
  const { getGraphInputRevision, failDemand } = Object.getPrototypeOf(builder) as Builder
  // For as long as this number stays the same, it would try the list's next step again and again. The partners resume it.
  builder.getGraphInputRevision = () => (isFilteringByJoin(builder) ? Number.NaN : getGraphInputRevision!.call(builder))
  // It aborts a request for partners once another has loaded all that it needs, and would take that for a failure.
  builder.failDemand = (plan, generation, error) => {
    if (error instanceof LoadSubsetOperationAbortedError) builder.settleDemand(plan, generation)
    else failDemand.call(builder, plan, generation, error)
  }
}

/** It stands between one live query and TanStack DB, from the start of its sync to the end. */
export interface Supervisor {
  /** `run` works out its changes, and then flushes. It does nothing while the live query has failed. */
  run(run: () => void): void
  /** `publish` does nothing while TanStack DB itself waits. */
  flush(publish: () => void): void
  track(load: Load, mustWait: boolean | undefined, track: Builder["trackOrderedLoadPromise"]): void
  becomeReady(markReady: () => void): void
  close(): void
}

/** TanStack DB tells a collection nothing of its live queries, so this wraps the method that makes every one of them. */
export function superviseLiveQueries(supervise: (builder: Builder, target: Target<object, Key>) => Supervisor): void {
  const source = createCollection<object, number>({ getKey: () => 0, sync: { sync() {} } })
  const sample = builderOf(createLiveQueryCollection((q) => q.from({ source })))
  const shared: Builder = Object.getPrototypeOf(sample ?? {})
  const { getConfig } = shared
  const names = [
    "getConfig",
    "maybeRunGraph",
    "scheduleGraphRun",
    "trackOrderedLoadPromise",
    "hasActiveWindowOperation",
    "hasPendingSourceRecovery",
  ]
  if (!names.every((name) => name in shared) || !(sample!.getSourceCollections ?? sample!.collections)) {
    throw new Error("this version of TanStack DB cannot keep its live queries exact")
  }
  shared.getConfig = function () {
    const config = getConfig.call(this)
    // Another copy of this package may have wrapped them already.
    const [{ sync }, run, track] = [config.sync, this.maybeRunGraph.bind(this), this.trackOrderedLoadPromise.bind(this)]
    let supervisor: Supervisor
    let wrapped: unknown
    this.trackOrderedLoadPromise = (load, mustWait) => supervisor.track(load, mustWait, track)
    this.maybeRunGraph = (...given) => {
      const [state, own] = [this.currentSyncState, supervisor]
      if (state && state !== wrapped) {
        const publish = state.flushPendingChanges
        state.flushPendingChanges = () => own.flush(publish)
        wrapped = state
      }
      own.run(() => run(...given))
    }
    config.sync.sync = (target) => {
      const [own, { markReady }] = [supervise(this, target), target]
      supervisor = own
      target.markReady = () => own.becomeReady(markReady)
      try {
        const end = sync(target)
        return () => {
          own.close()
          end()
        }
      } catch (error) {
        own.close()
        throw error
      }
    }
    return config
  }
}

const CHAIN_LENGTH = 200

/** A list that has lost rows asks for others through a chain of promises before it publishes. This outlasts that, and no frame is drawn meanwhile. */
export async function listsHavePublished(): Promise<void> {
  for (let count = 0; count < CHAIN_LENGTH; count++) await undefined
}

/**
 * Returns a function that runs some steps, with no live query running between them.
 *
 * TanStack DB cannot commit several collections together, so a join would see one change before the other. But it runs
 * no live query until the listeners of a change have returned, so the steps run in a listener of a private collection.
 * An empty transaction would do as much, but would swallow any write that the app made from a listener.
 */
export function createBatcher(): (steps: (() => unknown)[]) => void {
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

// All that the adapter assumes of TanStack DB beyond its documents. The tests pin it, in the oldest version and the newest.

import { type CollectionStatus, createCollection, type LoadSubsetOptions, type SyncConfig } from "@tanstack/db"
import { isList, termsOf } from "./sql.js"

export type Key = string | number
export type Target<T extends object, TKey extends Key> = Parameters<SyncConfig<T, TKey>["sync"]>[0]

/** Whether the request adds a list of keys to the filter of its subscription, as only a join's does. */
export function isForJoin({ where, subscription }: LoadSubsetOptions): boolean {
  const { options } = (subscription ?? {}) as { options?: { whereExpression?: unknown } }
  return Boolean(options && where && where !== options.whereExpression && isList(termsOf(where).at(-1)!))
}

const overrides = new WeakMap<object, number>()

/** Hides one inherited property of an object, until every caller has called the function that it was given. */
function override(object: object, name: string, get: () => unknown): () => void {
  overrides.set(object, (overrides.get(object) ?? 0) + 1)
  Object.defineProperty(object, name, { get, configurable: true })
  return () => {
    overrides.set(object, overrides.get(object)! - 1)
    if (overrides.get(object) === 0) Reflect.deleteProperty(object, name)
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

/** It sees through `takeRequests`. */
export const trueStatusOf = (collection: object): CollectionStatus =>
  Reflect.get(Object.getPrototypeOf(collection), "status", collection)

/**
 * Has a collection take requests although it has failed, until the function that it returns is called. TanStack DB would
 * put them off until it is ready, and their lists would keep their rows. Meanwhile it says that it is loading.
 */
export const takeRequests = (collection: object): (() => void) =>
  override(collection, "status", () => trueStatusOf(collection).replace("error", "loading"))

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

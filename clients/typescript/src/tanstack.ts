// Collections of TanStack DB that follow queries, and change together. docs/adapters.md is the manual.

import type { BaseCollectionConfig, CollectionConfig, SyncConfig, Transaction } from "@tanstack/db"
import type { Client, NamedQuery, Narrowing, ProxiedQuery, Row, TableQuery } from "./api.js"
import type { LiveClient } from "./client.js"
import { Copy } from "./tanstack/copy.js"
import { Demands } from "./tanstack/demands.js"
import { governEffects } from "./tanstack/effects.js"
import { groupOf } from "./tanstack/group.js"
import { checkCopy, type Key } from "./tanstack/internals.js"
import { adopt, governLiveQueries } from "./tanstack/live-queries.js"

export interface SharedviewCollectionConfig<T extends object, TKey extends Key>
  extends Omit<BaseCollectionConfig<T, TKey>, "syncMode"> {
  client: Client
  /** The name of a shape, or a definition as `client.query` takes it. */
  query: string | ProxiedQuery | TableQuery
  /** A named shape's `request` values. */
  params?: NamedQuery["params"]
  /** On demand, it holds only the rows that its live queries ask for. That needs a named shape. */
  syncMode?: "eager" | "on-demand"
  /** How many milliseconds all queries wait for its rows before it loads again. It is 10,000, or the client's if that is more. */
  patience?: number
}

/** Effects hear that the rows of a collection that loads again have left. So it outwaits an ordinary refetch. */
const PATIENCE = 10_000

function patienceOf(client: Client): number {
  const { patience, store } = (client as LiveClient).parts().options
  return Math.max(patience ?? store?.patience ?? 0, PATIENCE)
}

/** Returns the options for `createCollection`. The query is open while the collection syncs. */
export function sharedviewCollectionOptions<T extends object = Row, TKey extends Key = Key>(
  config: SharedviewCollectionConfig<T, TKey>,
): CollectionConfig<T, TKey> & { schema?: never } {
  const { client, query: what, params, patience = patienceOf(client), ...options } = config
  const isOnDemand = options.syncMode === "on-demand"
  if (isOnDemand ? typeof what !== "string" : (options.syncMode ?? "eager") !== "eager") {
    throw new Error(
      `syncMode "${options.syncMode}" is not supported here: it is "eager", or "on-demand" with a named shape`,
    )
  }
  governLiveQueries()
  governEffects()
  const open = (narrowing?: Narrowing) =>
    typeof what === "string"
      ? client.query<T>(what, { params, patience, ...narrowing })
      : client.query<T>({ patience, ...what })
  const copies = new WeakMap<object, Copy<T, TKey>>()
  const sync: SyncConfig<T, TKey>["sync"] = (target) => {
    checkCopy(target.collection)
    const group = groupOf(client)
    adopt(target.collection, { holds: group.holds, patience, mayRecover: () => copy.mayRecover })
    const demands = new Demands(client, open, isOnDemand, group.holds)
    const copy = new Copy(demands, target, options.getKey)
    copies.set(target.collection, copy)
    const cleanup = group.add(copy)
    if (!isOnDemand) return cleanup
    return {
      cleanup,
      loadSubset: (request) => demands.load(request),
      unloadSubset: (request) => demands.unload(request),
    }
  }
  for (const name of ["onInsert", "onUpdate", "onDelete"] as const) {
    const handler = options[name]
    if (!handler) continue
    options[name] = async (write: { collection: object; transaction: Pick<Transaction<T>, "isPersisted"> }) => {
      // The app hears of a failure from the same promise.
      write.transaction.isPersisted.promise.then(
        () => copies.get(write.collection)?.endGuess(),
        () => {},
      )
      return handler(write as never)
    }
  }
  // With any other order of strings, which timestamps are too, TanStack DB follows a page by asking for every row.
  const defaults = isOnDemand ? { defaultStringCollation: { stringSort: "lexical" as const } } : {}
  return { ...defaults, ...options, sync: { sync, rowUpdateMode: "full" } }
}

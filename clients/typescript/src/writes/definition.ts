// What a query's key says about the rows that belong in its result.

import type { QueryKey } from "../delta.js"
import { isProxied, limitOf, urlOf } from "../keys.js"
import { isRelationKey } from "../related.js"
import type { Result } from "../state.js"
import { type Filter, filterOf, type Order, orderOf } from "./sql.js"

export interface Definition {
  /** What a guess calls it: the shape's name, the table's, or the proxy's URL. */
  readonly name: string
  /** The name with the `params`. Only the engine knows which rows that has, and `filter` chooses among them. */
  readonly scope: string
  readonly filter: Filter
  readonly primaryKey: readonly string[]
  readonly order?: Order
  readonly limit?: number
  readonly grouping?: { groupBy: string; select: string }
}

const NARROWING = /^(table|where|params\[\d+\]|columns|order_by|limit|group_by|select|include)$/
const known = new WeakMap<Result["saved"], Definition>()

export function definitionOf(key: QueryKey, { saved }: Result): Definition {
  if (known.has(saved)) return known.get(saved)!
  // A relation's key has its query's filter and order, which say nothing of its own rows.
  const [path = "", search] = isRelationKey(key) ? [encodeURIComponent(key)] : urlOf(key).split("?")
  const all = new URLSearchParams(search)
  const given = (name: string) => (isProxied(key) ? undefined : (all.get(name) ?? undefined))
  const name = isProxied(key) ? path : (given("table") ?? decodeURIComponent(path.split("/").at(-1)!))
  const values = [...all].flatMap(([name, value]) => (name.startsWith("params[") ? value : []))
  const keyed = saved.columns.filter(({ keyIndex }) => keyIndex !== undefined)
  const primaryKey = keyed.sort((a, b) => a.keyIndex! - b.keyIndex!).map((column) => column.name)
  const [orderBy, groupBy = "", select = ""] = ["order_by", "group_by", "select"].map(given)
  const params = [...all].filter(([name]) => isProxied(key) || !NARROWING.test(name))
  const definition = {
    name,
    scope: scopeOf(name, params),
    filter: filterOf(given("where"), values),
    primaryKey,
    order: orderBy || groupBy ? orderOf(orderBy || groupBy, primaryKey) : undefined,
    limit: limitOf(key),
    grouping: groupBy || select ? { groupBy, select } : undefined,
  }
  known.set(saved, definition)
  return definition
}

export const scopeOf = (name: string, params: [string, string][]): string => JSON.stringify([name, params.sort()])

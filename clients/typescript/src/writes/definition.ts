// What a query's key, and its named shape's rule, say about the rows that belong in its result.

import type { QueryKey, Relation } from "../delta.js"
import { isProxied, keyOf, limitOf, parametersOf, urlOf, withParameters } from "../keys.js"
import type { Result, State } from "../state.js"
import { Membership } from "./rule.js"
import { type Filter, filterOf, type Order, orderOf } from "./sql.js"

export interface Definition {
  /** What a guess calls it: the shape's name, the table's, or the proxy's URL. */
  readonly name: string
  /** The name with the `params`. Only the engine knows which rows that has, and `filter` chooses among them. */
  readonly scope: string
  /** Whether the `params` choose its rows. A relation's are its query's, if its shape takes any. */
  readonly takesRequest: boolean
  readonly shape: Membership
  readonly filter: Filter
  /** The key of a query for the whole scope, if that can be narrowed. */
  readonly source?: QueryKey
  /** Whether it is one of the queries of `pins.ts`, and not the app's. */
  readonly isPin: boolean
  readonly primaryKey: readonly string[]
  readonly order?: Order
  readonly limit?: number
  readonly grouping?: { groupBy?: string; select?: string }
  /** The result that has a relation's parents. Its `limit` is for each of them. */
  readonly parents?: { key: QueryKey; on: Relation["on"] }
}

/** What a query asks of its own rows or of a relation's, as the parameter `include` spells it. */
interface Choice {
  where?: string
  params?: string[]
  order_by?: string
  limit?: number
  include?: Record<string, Choice>
}

/** A pin's filter begins with this. */
export const PIN = "/* pin */ "

const NARROWING = /^(table|where|params\[\d+\]|columns|order_by|limit|group_by|select|include)$/
const known = new WeakMap<Result["saved"], Definition>()

/** The key is that of a published result, which may be one of a query's relations. */
export function definitionOf(key: QueryKey, { results }: State): Definition {
  const { saved } = results.get(key)!
  if (known.has(saved)) return known.get(saved)!
  const [query = "", number = 0] = key.split("#")
  const [[path = ""], all] = [urlOf(query).split("?"), parametersOf(query)]
  const given = (name: string) => (isProxied(key) ? undefined : all.find(([it]) => it === name)?.[1])
  const relations = [undefined, ...(results.get(query)!.saved.relations ?? [])]
  const choiceOf = (relation?: Relation): Choice =>
    relation
      ? (choiceOf(relations[relation.parent]).include?.[relation.name] ?? {})
      : {
          where: given("where"),
          params: all.flatMap(([name, value]) => (name.startsWith("params[") ? value : [])),
          order_by: given("order_by") ?? given("group_by"),
          limit: limitOf(query),
          include: JSON.parse(given("include") ?? "{}"),
        }
  const relation = relations[Number(number)]
  const rules = results.get(query)!.saved.columns.find((column) => column.rule)?.rule
  const rule = (relation ? rules?.relations?.[Number(number) - 1] : rules) ?? {}
  const { where, params = [], order_by = rule.order_by, limit = rule.limit } = choiceOf(relation)
  const isPin = Boolean(where?.startsWith(PIN))
  const name =
    relation?.shape ?? (isProxied(key) ? path : (given("table") ?? decodeURIComponent(path.split("/").at(-1)!)))
  const keyed = saved.columns.filter(({ keyIndex, aggregate }) => keyIndex !== undefined || aggregate === "group")
  const primaryKey = keyed.sort((a, b) => (a.keyIndex ?? 0) - (b.keyIndex ?? 0)).map((column) => column.name)
  const grouping = saved.columns.some(({ aggregate }) => aggregate)
    ? { groupBy: given("group_by"), select: given("select") }
    : undefined
  const takesRequest = !relation || (rule.has_request !== undefined && !isProxied(key))
  const own = takesRequest ? all.filter(([name]) => isProxied(key) || !NARROWING.test(name)) : []
  const scope = scopeOf(name, own)
  const whole = { table: given("table"), columns: given("columns"), ...Object.fromEntries(own) }
  // A relation may take only some of its query's `params`, and the client is not told which.
  const source = !relation ? withParameters(path, whole) : takesRequest ? undefined : keyOf(name)
  const definition = {
    name,
    scope,
    takesRequest,
    shape: new Membership(rule, scope, scopeOf(name, []).slice(0, -2)),
    filter: filterOf(isPin ? where!.slice(PIN.length) : where, params),
    source: isProxied(key) || rule.limit || grouping ? undefined : source,
    isPin,
    primaryKey,
    order: order_by ? orderOf(order_by, primaryKey) : undefined,
    limit,
    grouping,
    parents: relation && { key: relation.parent ? `${query}#${relation.parent}` : query, on: relation.on },
  }
  known.set(saved, definition)
  return definition
}

export const scopeOf = (name: string, params: [string, string][]): string => JSON.stringify([name, params.sort()])

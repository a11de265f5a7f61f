// A query's key says how to ask for it, so that a saved query can resume before the app has opened it again.

import type { Grouping, Include, NamedQuery, Narrowing, ProxiedQuery, TableQuery, Value } from "./api.js"
import type { QueryKey } from "./delta.js"
import { print } from "./values.js"

const PROXY = "proxy "
const NAMED = "/v1/shapes/"
const NARROWING = ["where", "values", "orderBy", "limit", "groupBy", "select"]
const RESERVED = ["offset", "handle", "expired_handle", "live", "live_sse", "cursor", "log", "cache-buster"]

export const isProxied = (key: QueryKey): boolean => key.startsWith(PROXY)

/** Whether the query's rows depend on who the user is. */
export const isPersonal = (key: QueryKey): boolean => isProxied(key) || key.startsWith(NAMED)

/** The proxy's URL, or else a path on the engine. */
export const urlOf = (key: QueryKey): string => (isProxied(key) ? key.slice(PROXY.length) : key)

const LIMIT = /&limit=(\d+)$/

/** A window's limit, unless a proxy decides it. */
export const limitOf = (key: QueryKey): number | undefined =>
  isProxied(key) ? undefined : Number(LIMIT.exec(key)?.[1]) || undefined

export const withLimit = (key: QueryKey, limit: number): QueryKey => key.replace(LIMIT, `&limit=${limit}`)

export function withParameters(url: string, parameters: Record<string, string | number | undefined>): string {
  const given = Object.entries(parameters).filter((pair): pair is [string, string] => pair[1] !== undefined)
  const search = given.map((pair) => pair.map(encode).join("=")).join("&")
  return given.length > 0 ? `${url}${url.includes("?") ? "&" : "?"}${search}` : url
}

/** As `URLSearchParams` does it, which older versions of React Native have only in part. Saved keys depend on every byte. */
export const encode = (text: string): string =>
  encodeURIComponent(`${text}`.replace(/[\ud800-\udfff]/gu, "\ufffd")).replace(/[!'()~]|%20/g, (it) =>
    it.length > 1 ? "+" : `%${it.charCodeAt(0).toString(16).toUpperCase()}`,
  )

/** The parameters of a key, in their order. A proxy's URL may have any text, which is left as it is if it is not encoded. */
export function parametersOf(url: string): [string, string][] {
  const decode = (text = "") => {
    try {
      return decodeURIComponent(text.replaceAll("+", " "))
    } catch {
      return text
    }
  }
  const pairs = url.split("?")[1]?.split("&").filter(Boolean) ?? []
  return pairs.map((pair) => /([^=]*)=?(.*)/s.exec(pair)!).map(([, name, value]) => [decode(name), decode(value)])
}

export function keyOf(query: string | ProxiedQuery | TableQuery, options: NamedQuery = {}): QueryKey {
  if (typeof query === "string" && query !== "") {
    allowOnly(options, "a named shape", ["params", "include", ...NARROWING])
    const shape = withParameters(NAMED + encodeURIComponent(query), printed(options.params))
    return withParameters(shape, { include: JSON.stringify(included(options.include)), ...chosen(options) })
  }
  if (typeof query === "object" && query && "url" in query && typeof query.url === "string") {
    allowOnly(query, "a query through a proxy", ["url", "params"])
    return PROXY + withParameters(query.url.replace(/#.*/, ""), printed(query.params))
  }
  if (typeof query === "object" && query && "table" in query && typeof query.table === "string") {
    allowOnly(query, "a query of a table", ["table", "columns", ...NARROWING])
    const columns = typeof query.columns === "string" ? query.columns : query.columns?.map(quoted).join(",")
    return withParameters("/v1/shape", { table: query.table, ...chosen(query, columns) })
  }
  throw new TypeError("a query is a shape's name, or an object with a `url` or a `table`")
}

const quoted = (name: string) => `"${name.replaceAll('"', '""')}"`

function grouped({ groupBy, select }: Grouping) {
  if (groupBy === undefined && select === undefined) return {}
  const isValid = Array.isArray(groupBy ?? []) && typeof (select ?? {}) === "object" && !Array.isArray(select)
  const aggregates = Object.entries(select ?? {}).map(([name, sql]) => `${sql} AS ${quoted(name)}`)
  if (!isValid || aggregates.length + (groupBy?.length ?? 0) === 0) {
    throw new TypeError('an aggregate is written as in { groupBy: ["status"], select: { n: "count(*)" } }')
  }
  return { group_by: groupBy?.length ? groupBy.join() : undefined, select: aggregates.join() || undefined }
}

/** The parameters that choose rows and columns. Saved keys have them in this order. */
function chosen({ where, values = [], orderBy, limit, ...grouping }: Narrowing & Grouping, columns?: string) {
  return {
    where,
    ...Object.fromEntries(Array.from(values, (value, index) => [`params[${index + 1}]`, print(value)])),
    columns,
    ...grouped(grouping),
    order_by: orderBy,
    limit: limit ?? undefined,
  }
}

/** The value of the parameter `include`, or nothing if no relation is wanted. */
function included(include: Include = {}): object | undefined {
  if (typeof include !== "object" || Array.isArray(include)) {
    throw new TypeError("`include` is an object, such as { assignee: true }")
  }
  const names = Object.keys(include).filter((name) => include[name])
  const relations = names.sort().map((name) => {
    const options = include[name] === true ? {} : include[name]
    if (typeof options !== "object") throw new TypeError(`the relation \`${name}\` takes true, or an object of options`)
    allowOnly(options, `the relation \`${name}\``, ["where", "values", "orderBy", "limit", "include"], [])
    const { where, values, orderBy, limit } = options
    const params = values?.length ? values.map(print) : undefined
    return [name, { where, params, order_by: orderBy, limit, include: included(options.include) }]
  })
  return relations.length > 0 ? Object.fromEntries(relations) : undefined
}

/** An option that was ignored, such as a misspelt `where`, would give other rows than the app meant. */
function allowOnly(options: object, kind: string, names: string[], common = ["raw", "local", "patience"]) {
  const all = [...names, ...common]
  for (const [name, value] of Object.entries(options)) {
    if (value !== undefined && !all.includes(name)) {
      throw new TypeError(
        `${kind} has no option \`${name}\`: it takes ${all.slice(0, -1).join(", ")} and ${all.at(-1)}`,
      )
    }
  }
}

function printed(params: Readonly<Record<string, Value>> = {}): Record<string, string> {
  const names = Object.keys(params).sort()
  const reserved = names.find((name) => RESERVED.includes(name))
  if (reserved) throw new TypeError(`\`${reserved}\` belongs to the protocol, and cannot be a query's parameter`)
  return Object.fromEntries(names.map((name) => [name, print(params[name]!)]))
}

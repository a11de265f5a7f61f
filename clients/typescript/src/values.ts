// Converts between Postgres's text and JavaScript's values.

import { NO_NAME } from "./aggregates.js"
import type { Parsers, Row, Value } from "./api.js"
import type { Column, TextRow } from "./delta.js"
import { LongFraction, parseJson } from "./json.js"

/** A number stays a `number` unless that would print other digits, so whatever JavaScript wrote comes back. */
const exact = (parse: (digits: string) => unknown) => (it: string) =>
  significant(it) === significant(`${+it}`) ? +it : parse(it)

const significant = (number: string) => /[1-9](\d*[1-9])?/.exec(number.replace(/\.|e.*/gi, ""))?.[0]

const json = (text: string) =>
  parseJson(
    text,
    exact(BigInt),
    exact((it) => new LongFraction(it)),
  )

/** Any other type stays text, since a number or a `Date` would round a `numeric` or a timestamp. */
const PARSERS: Parsers = {
  bool: (text) => text === "t" || text === "true",
  int2: Number,
  int4: Number,
  oid: Number,
  int8: BigInt,
  float4: Number,
  float8: Number,
  json,
  jsonb: json,
}

/** The engine describes an array whose `typdelim` is not a comma as a plain type. The last two are PostGIS's. */
const SEPARATORS = new Map([
  ["_box", ";"],
  ["_geometry", ":"],
  ["_geography", ":"],
])

export type Reader = (text: TextRow) => Row

/** Makes a function that takes the columns from a row, and parses them unless `parsers` is left out. */
export function reader(all: readonly Column[], parsers?: Parsers): Reader {
  const columns = all.filter(({ name }) => name !== NO_NAME)
  const known = new Map(parsers && Object.entries({ ...PARSERS, ...parsers }))
  const fields = columns.map(({ name, type, isArray }) => {
    const separator = isArray ? "," : known.has(type) ? undefined : SEPARATORS.get(type)
    const item = known.get(separator && !isArray ? type.slice(1) : type) ?? String
    const parse = separator && parsers ? (text: string) => parseArray(text, separator, item) : item
    return { name, parse }
  })
  // A copy of this has a column called `__proto__` as its own property, which an assignment would not create.
  const blank: Row = Object.fromEntries(columns.map(({ name }) => [name, null]))
  return (text) => {
    const row: Record<string, unknown> = { ...blank }
    for (const { name, parse } of fields) {
      const value = text[name]
      if (value != null) row[name] = parse(value)
    }
    return row
  }
}

/** Reads an array of any number of dimensions. Bounds such as `[0:1]=` are dropped. */
function parseArray(text: string, separator: string, parse: (item: string) => unknown): unknown[] {
  const open: unknown[][] = [[]]
  for (let at = text.indexOf("{"); at < text.length; at++) {
    const items = open.at(-1)!
    const first = text[at]
    let end = at + 1
    if (first === "{") {
      open.push([])
      items.push(open.at(-1))
    } else if (first === "}") {
      open.pop()
    } else if (first === '"') {
      while (end < text.length && text[end] !== '"') end += text[end] === "\\" ? 2 : 1
      items.push(parse(text.slice(at + 1, end).replace(/\\(.)/g, "$1")))
      at = end
    } else if (first !== separator) {
      while (end < text.length && text[end] !== separator && text[end] !== "}") end++
      const item = text.slice(at, end)
      items.push(item === "NULL" ? null : parse(item))
      at = end - 1
    }
  }
  return open[0]![0] as unknown[]
}

/** Writes a parameter as Postgres reads it. */
export function print(value: Value): string {
  if (value instanceof Date) return value.toISOString()
  if (Array.isArray(value)) return `{${value.map(printItem).join(",")}}`
  if (["string", "number", "bigint", "boolean"].includes(typeof value?.valueOf())) return String(value)
  throw new TypeError(`a query's value cannot be ${value === null ? "null: write IS NULL" : typeof value}`)
}

function printItem(item: Value | null): string {
  if (item === null) return "NULL"
  return Array.isArray(item) ? print(item) : `"${print(item).replace(/["\\]/g, "\\$&")}"`
}

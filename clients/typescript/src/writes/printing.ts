// Writes a guess's value as Postgres would, so that each query can parse it in its own way.

import type { Parsers, Value } from "../api.js"
import type { Column } from "../delta.js"
import { print, reader } from "../values.js"
import { printJson } from "./json.js"

const TIMES = ["date", "timestamp", "timestamptz"]

export function printed(value: unknown, column: Column | undefined, parsers: Parsers = {}): string | null {
  const type = column?.type ?? ""
  if (value === null) return null
  if (type === "json" || type === "jsonb") {
    return column!.isArray ? print((value as unknown[]).map(printJson)) : printJson(value)
  }
  const textsOf = (it: unknown): unknown => (Array.isArray(it) ? it.map(textsOf) : printed(it, column, parsers))
  if (Array.isArray(value)) return print(textsOf(value) as Value)
  if (value instanceof Date) return printedDate(value, type, parsers)
  // If the app's parser does not give milliseconds, `checkParsing` finds that out.
  if (Number.isFinite(value) && TIMES.includes(type) && parsers[type])
    return printedDate(new Date(value as number), type, parsers)
  if (typeof value === "boolean") return value ? "t" : "f"
  if (typeof value !== "object") return print(value as Value)
  // An object such as a decimal or one of Temporal's stands for the text that the API will be sent.
  const json = printJson(value)
  return json.startsWith('"') ? JSON.parse(json) : json
}

/**
 * Throws unless the column's parser makes the value of its text again. Nothing can undo a parser such as one that gives cents.
 * A parser may round or tidy a value, though, and may be given one in another form than its own, such as Postgres's text.
 */
export function checkParsing(value: unknown, text: string | null, column: Column, parsers: Parsers) {
  const { name, type } = column
  const parse = (it: string | null) => reader([column], parsers)({ [name]: it })[name]
  const parsed = parse(text)
  if (!parsers[type] || formOf(value) === "string") return
  const isStable = (again: string | null) => again === text || again === printed(parse(again), column, parsers)
  if (hasNaN(parsed) ? hasNaN(value) : formOf(parsed) !== formOf(value) || isStable(printed(parsed, column, parsers)))
    return
  throw new TypeError(`the parser of ${type} would change a guess's \`${name}\`: give that value as Postgres's text`)
}

const formOf = (value: unknown) => typeof [value].flat(Infinity).find((it) => it !== null)

const isNotANumber = (it: unknown) => Number.isNaN(it instanceof Date ? it.getTime() : it)
const hasNaN = (value: unknown) => [value, ...Object.values(Object(value))].some(isNotANumber)

/** A type that has no zone is in the device's if the app's parser reads it so, and otherwise in UTC. */
function printedDate(date: Date, type: string, parsers: Parsers): string {
  const textOf = (it: Date) => {
    const text = it.toISOString().replace("T", " ")
    return type === "date" ? text.slice(0, 10) : text.replace(/(\.000|0*)Z/, type === "timestamp" ? "" : "+00")
  }
  if (type !== "date" && type !== "timestamp") return textOf(date)
  const local = textOf(new Date(date.getTime() - date.getTimezoneOffset() * 60_000))
  const parsed = parsers[type]?.(local)
  const isLocal = Number(parsed) === Date.parse(type === "date" ? `${local}T00:00` : local.replace(" ", "T"))
  return isLocal ? local : textOf(date)
}

// Writes a guess's value as Postgres would, so that each query can parse it in its own way.

import type { Parsers, Value } from "../api.js"
import type { Column } from "../delta.js"
import { print } from "../values.js"
import { printJson } from "./json.js"

export function printed(value: unknown, column: Column | undefined, parsers: Parsers = {}): string | null {
  const type = column?.type ?? ""
  if (value === null) return null
  if (type === "json" || type === "jsonb") {
    return column!.isArray ? print((value as unknown[]).map(printJson)) : printJson(value)
  }
  const textsOf = (it: unknown): unknown => (Array.isArray(it) ? it.map(textsOf) : printed(it, column, parsers))
  if (Array.isArray(value)) return print(textsOf(value) as Value)
  if (value instanceof Date) return printedDate(value, type, parsers)
  if (typeof value === "boolean") return value ? "t" : "f"
  if (typeof value !== "object") return print(value as Value)
  // An object such as a decimal or one of Temporal's stands for the text that the API will be sent.
  const json = printJson(value)
  return json.startsWith('"') ? JSON.parse(json) : json
}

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

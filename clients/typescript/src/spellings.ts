// How the engine spells values, for code that compares them by their text.

import type { Column } from "./delta.js"

export const isText = (type: string): boolean => type === "text" || type === "varchar"

/** Whether Postgres prints every equal value as this text. The engine refuses to compare in a nondeterministic collation. */
export const isOnlySpelling = (text: string, column: Column): boolean =>
  !column.isArray && Boolean(column.enum || isText(column.type) || SPELLINGS.get(column.type)?.test(text))

const SPELLINGS = new Map<string, RegExp>([
  ...["int2", "int4", "int8", "oid"].map((type): [string, RegExp] => [type, /^(0|-?[1-9]\d*)$/]),
  ["bool", /^[tf]$/],
  ["uuid", /^[\da-f]{8}(-[\da-f]{4}){3}-[\da-f]{12}$/],
  ["bytea", /^\\x([\da-f]{2})*$/],
  ["date", /^(\d{4}-\d\d-\d\d|-?infinity)$/],
  ["time", /^\d\d:\d\d:\d\d(\.\d{0,5}[1-9])?$/],
  ["timestamp", /^(\d{4}-\d\d-\d\d ([01]\d|2[0-3]):\d\d:[0-5]\d(\.\d{0,5}[1-9])?|-?infinity)$/],
  ["timestamptz", /^(\d{4}-\d\d-\d\d ([01]\d|2[0-3]):\d\d:[0-5]\d(\.\d{0,5}[1-9])?\+00|-?infinity)$/],
])

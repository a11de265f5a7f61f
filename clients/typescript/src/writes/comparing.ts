// Compares two values of a column as Postgres does, or answers `undefined` if only Postgres can tell. A guess may spell a
// value in any way, so texts that differ need not be values that do.

import { add } from "../decimals.js"
import type { Column } from "../delta.js"
import { isOnlySpelling } from "../spellings.js"

/** Gives -1, 0 or 1. */
type Comparer = (a: string, b: string, column: Column) => number | undefined

export const truthOf = (text: string): boolean => /^\s*(t|y|on|1)/i.test(text)

export function compare(a: string, b: string, column: Column | undefined): number | undefined {
  const order = column && !column.isArray ? COMPARERS.get(column.type)?.(a, b, column) : undefined
  return order ?? (a === b && column?.type !== "float4" ? 0 : undefined)
}

export function areEqual(a: string, b: string, column: Column | undefined): boolean | undefined {
  if (column && isOnlySpelling(a, column) && isOnlySpelling(b, column)) return a === b
  const order = compare(a, b, column)
  return order === undefined ? undefined : order === 0
}

const by =
  (rank: (text: string, column: Column) => number | bigint | string | undefined): Comparer =>
  (a, b, column) => {
    const [x, y] = [rank(a, column), rank(b, column)]
    return x === undefined || y === undefined ? undefined : Number(x > y) - Number(x < y)
  }

const floats = by((text) => (/^-?(\d+(\.\d+)?(e[+-]?\d+)?|Infinity)$/.test(text) ? Number(text) : undefined))

/** Numbers that are one float may still differ. */
const decimals: Comparer = (a, b, column) => {
  const order = floats(a, b, column)
  if (order !== 0 || /[eI]/.test(a + b)) return order || undefined
  const difference = add(a, b.startsWith("-") ? b.slice(1) : `-${b}`)
  return difference.startsWith("-") ? -1 : Number(/[1-9]/.test(difference))
}

/** Postgres rounds a parameter to a `float4`, and does not round a literal. */
const reals: Comparer = (a, b, column) => {
  const [x, y] = [Math.fround(Number(a)), Math.fround(Number(b))]
  return x !== y || (x === Number(a) && y === Number(b)) ? floats(a, b, column) : undefined
}

const TIME = /^(\d{4}-\d\d-\d\d)(?:[ T](\d\d:\d\d(?::\d\d)?)(?:\.(\d{1,6}))?(?:(Z)|([+-]\d\d):?(\d\d)?)?)?$/

/** In microseconds. Only a `timestamptz` heeds a zone, and one that names none depends on the database's. */
const instants = by((text, { type }) => {
  const [, day, time = "00:00", fraction = "", utc, hours, minutes = "00"] = TIME.exec(text) ?? []
  const zone = type === "timestamptz" ? (utc ?? (hours && `${hours}:${minutes}`)) : "Z"
  if (type === "date" || !day) return day
  const milliseconds = zone ? Date.parse(`${day}T${time}${zone}`) : Number.NaN
  return Number.isNaN(milliseconds) ? undefined : BigInt(milliseconds) * 1000n + BigInt(fraction.padEnd(6, "0"))
})

/** The first characters that differ. A text that has ended has an empty one. */
function differenceOf(a: string, b: string): [string, string] {
  const [first, second] = [[...a], [...b]]
  let at = 0
  while (at < first.length && first[at] === second[at]) at++
  return [first[at] ?? "", second[at] ?? ""]
}

const characters = by((character) => character.codePointAt(0) ?? -1)
const lettersOf = (text: string) =>
  text
    .normalize("NFD")
    .replace(/([a-z])[\u0300-\u030c\u0327]+/gi, "$1")
    .toLowerCase()

/** Libraries disagree about punctuation and about other alphabets, so in English only a letter or a digit decides. */
const texts: Comparer = (a, b, column) => {
  const { collation } = column
  const byBytes = characters(...differenceOf(a, b), column)
  if (collation === "C") return byBytes
  const [x, y] = differenceOf(lettersOf(a), lettersOf(b))
  const inEnglish = /^[a-z\d]+$/.test(x + y) ? characters(x, y, column) : undefined
  return collation === "en" || (collation === undefined && inEnglish === byBytes) ? inEnglish : undefined
}

const COMPARERS = new Map<string, Comparer>([
  ...["int2", "int4", "int8", "oid", "numeric"].map((type): [string, Comparer] => [type, decimals]),
  ...["date", "timestamp", "timestamptz"].map((type): [string, Comparer] => [type, instants]),
  ["float4", reals],
  ["float8", floats],
  ["text", texts],
  ["varchar", texts],
  ["time", by((text, column) => [text, `${text}:00`].find((it) => isOnlySpelling(it, column)))],
  ["uuid", by((text) => text.toLowerCase().replace(/[{}-]/g, ""))],
  ["bool", by((text) => Number(truthOf(text)))],
])

// Enough of SQL to guess where a changed row belongs. It answers `undefined` for whatever it does not understand, and the
// row then stays where the engine put it. No confirmed row depends on this file.

import type { Column, TextRow } from "../delta.js"
import { reader } from "../values.js"

/** The columns that the client knows a table to have, by name. */
export type Columns = ReadonlyMap<string, Column>

/** `null` is SQL's NULL, and `undefined` means that only Postgres can tell. */
type Truth = boolean | null | undefined
type Test = (row: TextRow, columns: Columns) => Truth
type Operand = (row: TextRow) => string | null | undefined

export type Filter = (row: TextRow, columns: Columns) => boolean | undefined
export type Order = (a: TextRow, b: TextRow, columns: Columns) => number | undefined

const TOKEN = /"(?:[^"]|"")*"|'(?:[^']|'')*'|-?\d+(?:\.\d+)?|[\w$\P{ASCII}]+|[<>!=]+|::|\S/gu
const KEYWORDS = new Map([
  ["true", "t"],
  ["false", "f"],
  ["null", null],
])
const SIGNS = new Map(Object.entries({ "<": [-1], "<=": [-1, 0], ">": [1], ">=": [0, 1] }))

export const tokensOf = (sql: string): string[] =>
  Array.from(sql.match(TOKEN) ?? [], (it) => (/^["']/.test(it) ? it : it.replace(/[A-Z]/g, (it) => it.toLowerCase())))

/** The column that a token names, if it names one. */
export function nameIn(token = ""): string | undefined {
  if (token.startsWith('"')) return token.slice(1, -1).replaceAll('""', '"')
  return /^[a-z_\P{ASCII}]/u.test(token) && !KEYWORDS.has(token) ? token : undefined
}

/** Splits at each separator that is outside all brackets. */
export function split(tokens: string[], separator: string): string[][] {
  const parts: string[][] = [[]]
  let depth = 0
  for (const token of tokens) {
    depth += Number(["(", "[", "case"].includes(token)) - Number([")", "]", "end"].includes(token))
    if (token === separator && depth === 0) parts.push([])
    else parts.at(-1)!.push(token)
  }
  return parts
}

export function filterOf(where: string | undefined, values: readonly string[]): Filter {
  if (!where) return () => true
  const test = testOf(tokensOf(where), values)
  return (row, columns) => {
    const truth = test(row, columns)
    return truth === null ? false : truth
  }
}

/** Ties are broken by the primary key, as in the engine. */
export function orderOf(orderBy: string, primaryKey: readonly string[], isByBytes: boolean): Order {
  const terms = split(tokensOf(orderBy), ",").map(([first, ...rest]) => ({ name: nameIn(first) ?? "", rest }))
  terms.push(...primaryKey.map((name) => ({ name, rest: [] })))
  return (first, second, columns) => {
    for (const { name, rest } of terms) {
      const [a, b, sign] = [first[name], second[name], rest.includes("desc") ? -1 : 1]
      if (a === undefined || b === undefined) return
      if (a === b) continue
      if (a === null || b === null) {
        const areNullsFirst = rest.includes("nulls") ? rest.includes("first") : sign < 0
        return (a === null) === areNullsFirst ? -1 : 1
      }
      const order = compare(a, b, columns.get(name), isByBytes || rest.includes('"C"'))
      if (order !== 0) return order && sign * order
    }
    return 0
  }
}

export function testOf(tokens: string[], values: readonly string[]): Test {
  for (const word of ["or", "and"]) {
    const parts = split(tokens, word)
    if (parts.length === 1) continue
    const tests = parts.map((part) => testOf(part, values))
    return (row, columns) => {
      const truths = tests.map((test) => test(row, columns))
      return word === "or" ? some(truths) : not(some(truths.map(not)))
    }
  }
  if (tokens[0] === "not") return negated(testOf(tokens.slice(1), values))
  const inner = tokens.slice(1, -1)
  // In `(a) = (b)`, the first bracket is closed before the end.
  let depth = 0
  const isBalanced = inner.every((token) => {
    depth += Number(token === "(") - Number(token === ")")
    return depth >= 0
  })
  if (tokens[0] === "(" && tokens.at(-1) === ")" && isBalanced) return testOf(inner, values)
  // A cast of a constant only repeats the type of the column that it is compared with.
  const isCast = (at: number) => tokens[at] === "::" && /^['$]/.test(tokens[at - 1] ?? "")
  const plain = tokens.filter((_, at) => !isCast(at) && !isCast(at - 1))
  return comparisonOf(plain, values) ?? (() => undefined)
}

function comparisonOf([first = "", operator, ...rest]: string[], values: readonly string[]): Test | undefined {
  const [left, name] = [operandOf([first], values), nameIn(first)]
  const listed = rest.slice(rest.indexOf("(") + 1, -1)
  if (!operator) return (row, columns) => (columns.get(name!)?.type === "bool" ? truthOf(left(row)) : undefined)
  if (operator === "not") return negated(testOf([first, ...rest], values))
  if (operator === "<>" || operator === "!=") {
    return rest.length === 1 ? negated(testOf([first, "=", ...rest], values)) : undefined
  }
  if (operator === "is" && ["null", "not null"].includes(rest.join(" "))) {
    return (row) => (left(row) === undefined ? undefined : (left(row) === null) === (rest.length === 1))
  }
  if (operator === "in" && rest[0] === "(" && rest.at(-1) === ")") {
    const items = split(listed, ",").map((item) => operandOf(item, values))
    return (row, columns) => some(items.map((item) => equals(left(row), item(row), columns.get(name!))))
  }
  const isAny = operator === "=" && rest[0] === "any" && rest.at(-1) === ")"
  const others = isAny ? listed.filter((token) => !"[]".includes(token)) : rest
  const right = operandOf(others, values)
  if (operator !== "=" && !SIGNS.has(operator)) return
  return (row, columns) => {
    const [a, b, column] = [left(row), right(row), columns.get(name ?? nameIn(others[0])!)]
    if (a === undefined || b === undefined) return
    if (a === null || b === null) return null
    if (isAny) return some(itemsOf(b).map((item) => equals(a, item, column && { ...column, isArray: false })))
    if (operator === "=") return equals(a, b, column)
    const order = compare(a, b, column)
    return order === undefined ? undefined : SIGNS.get(operator)!.includes(order)
  }
}

function operandOf([token = "", ...more]: string[], values: readonly string[]): Operand {
  const name = nameIn(token)
  if (more.length > 0) return () => undefined
  if (name !== undefined) return (row) => (Object.hasOwn(row, name) ? row[name] : undefined)
  if (token.startsWith("'")) return () => token.slice(1, -1).replaceAll("''", "'")
  if (token.startsWith("$")) return () => values[Number(token.slice(1)) - 1]
  return () => (/^-?\d/.test(token) ? token : KEYWORDS.get(token))
}

const readList = reader([{ name: "list", type: "text", isArray: true }], {})
const itemsOf = (list: string) => (list.startsWith("{") ? (readList({ list }).list as (string | null)[]) : [undefined])

const truthOf = (text: string | null | undefined): Truth => (text == null ? text : /^(t|y|on|1)/i.test(text))
const not = (truth: Truth): Truth => (truth == null ? truth : !truth)
const some = (truths: Truth[]): Truth =>
  [true, undefined, null, false].find((it) => it === false || truths.includes(it))

function negated(test: Test): Test {
  return (row, columns) => not(test(row, columns))
}

/** Values of a type that cannot be ordered here, such as an enum, are taken to differ if their texts do. */
function equals(a: string | null | undefined, b: string | null | undefined, column: Column | undefined): Truth {
  if (a === undefined || b === undefined) return
  if (a === null || b === null) return null
  return a === b || (column && compare(a, b, column, true) === 0)
}

const time = (text: string) =>
  Date.parse(
    text
      .replace(" ", "T")
      .replace(/T[\d:.]+$/, "$&Z")
      .replace(/T[\d:.]+[+-]\d\d$/, "$&:00"),
  )
const whole = (text: string) => (/^-?\d+$/.test(text) ? BigInt(text) : Number(text))

const RANKS = new Map<string, (text: string) => number | bigint | string>([
  ...["int2", "int4", "int8", "oid", "numeric", "float4", "float8"].map((type) => [type, whole] as const),
  ...["date", "timestamp", "timestamptz"].map((type) => [type, time] as const),
  ...["text", "varchar", "time"].map((type) => [type, String] as const),
  ["uuid", (text) => text.toLowerCase()],
  ["bool", (text) => Number(truthOf(text))],
])

/** Returns -1, 0 or 1. The runtime's collation stands in for the column's. */
function compare(a: string, b: string, column: Column | undefined, isByBytes = false): number | undefined {
  if (a === b) return 0
  const rank = column && !column.isArray && RANKS.get(column.type)
  if (!rank) return
  if (rank === String && !isByBytes) return Math.sign(a.localeCompare(b))
  const [x, y] = [rank(a), rank(b)]
  return x < y ? -1 : x > y ? 1 : x >= y ? 0 : undefined
}

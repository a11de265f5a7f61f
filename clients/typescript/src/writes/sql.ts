// Enough of SQL to guess where a changed row belongs. It answers `undefined` for whatever it does not understand, and the
// row then stays where the engine put it. No confirmed row depends on this file.

import type { Column, TextRow } from "../delta.js"
import { isText } from "../spellings.js"
import { reader } from "../values.js"
import { areEqual, compare, truthOf } from "./comparing.js"

/** The columns that the client knows a table to have, by name. */
export type Columns = ReadonlyMap<string, Column>

/** `null` is SQL's NULL, and `undefined` means that only Postgres can tell. */
type Truth = boolean | null | undefined
type Test = (row: TextRow, columns: Columns) => Truth
type Operand = (row: TextRow) => string | null | undefined

/** One of the terms that a filter joins by AND. Terms with the same `text` mean the same, in any query of one table. */
export interface Condition {
  readonly text: string
  /** It reads no other columns than these. */
  readonly names: readonly string[]
}

export interface Filter {
  /** `isMet` is asked about each condition that only Postgres can test. */
  (row: TextRow, columns: Columns, isMet?: (condition: Condition) => boolean): boolean | undefined
  readonly conditions: readonly Condition[]
}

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

/** Splits at each separator that is outside all brackets, and does not belong to a BETWEEN. */
export function split(tokens: string[], separator: string): string[][] {
  const parts: string[][] = [[]]
  let [depth, isBetween] = [0, false]
  for (const token of tokens) {
    depth += Number(["(", "[", "case"].includes(token)) - Number([")", "]", "end"].includes(token))
    if (token === separator && depth === 0 && !isBetween) parts.push([])
    else parts.at(-1)!.push(token)
    if (depth === 0 && (token === "between" || token === "and")) isBetween = token === "between"
  }
  return parts
}

export function filterOf(where: string | undefined, values: readonly string[]): Filter {
  const conditions = (where ? termsOf(tokensOf(where)) : []).map((tokens) => ({
    text: JSON.stringify(tokens.map((token) => (/^\$\d+$/.test(token) ? [values[Number(token.slice(1)) - 1]] : token))),
    names: tokens.flatMap((token) => nameIn(token) ?? []),
    test: testOf(tokens, values),
    // The same write may have changed the rows that a subquery reads.
    hasSubquery: tokens.includes("select"),
  }))
  const filter = (row: TextRow, columns: Columns, isMet?: (condition: Condition) => boolean) => {
    const truths = conditions.map(({ test }) => test(row, columns))
    if (truths.includes(false) || truths.includes(null)) return false
    return conditions.every((it, at) => truths[at] ?? (!it.hasSubquery && isMet?.(it))) || undefined
  }
  return Object.assign(filter, { conditions })
}

function termsOf(tokens: string[]): string[][] {
  const [inner, terms] = [bracketed(tokens), split(tokens, "and")]
  if (inner) return termsOf(inner)
  return terms.length === 1 || split(tokens, "or").length > 1 || tokens[0] === "select"
    ? [tokens]
    : terms.flatMap(termsOf)
}

/** What one pair of brackets around all the tokens holds. In `(a) = (b)`, the first is closed before the end. */
function bracketed(tokens: string[]): string[] | undefined {
  const inner = tokens.slice(1, -1)
  let depth = 0
  const isBalanced = inner.every((token) => {
    depth += Number(token === "(") - Number(token === ")")
    return depth >= 0
  })
  return tokens[0] === "(" && tokens.at(-1) === ")" && isBalanced ? inner : undefined
}

/** Ties are broken by the primary key, as in the engine. */
export function orderOf(orderBy: string, primaryKey: readonly string[]): Order {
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
      const column = columns.get(name)
      const order = compare(a, b, column && { ...column, collation: collationIn(rest) ?? column.collation })
      if (order !== 0) return order && sign * order
    }
    return 0
  }
}

function collationIn(tokens: string[]): string | undefined {
  if (tokens[0] !== "collate") return
  const name = nameIn(tokens[tokens[2] === "." ? 3 : 1])
  return name === "POSIX" ? "C" : name === "unicode" ? "en" : name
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
  const inner = bracketed(tokens)
  if (inner) return inner[0] === "select" ? () => undefined : testOf(inner, values)
  const isCast = (at: number) => tokens[at] === "::" && /^['$]/.test(tokens[at - 1] ?? "")
  const casts = tokens.filter((_, at) => isCast(at - 1)).map((token) => nameIn(token) ?? "")
  const plain = tokens.filter((_, at) => !isCast(at) && !isCast(at - 1))
  const [test, names] = [comparisonOf(plain, values), plain.flatMap((token) => nameIn(token) ?? [])]
  // A cast to another type, or a column of one, changes how Postgres compares.
  return (row, columns) => {
    const types = [...casts, ...names.flatMap((name) => columns.get(name)?.type ?? [])]
    return new Set(types.map(kindOf)).size > 1 ? undefined : test?.(row, columns)
  }
}

const EXACT_NUMBER = /^(int[248]?|integer|(small|big)int|numeric|decimal)$/
const kindOf = (type: string) =>
  isText(type) ? "text" : EXACT_NUMBER.test(type) ? "numeric" : type.replace("boolean", "bool")

function comparisonOf([first = "", operator, ...rest]: string[], values: readonly string[]): Test | undefined {
  const [left, name] = [operandOf([first], values), nameIn(first)]
  const listed = rest.slice(rest.indexOf("(") + 1, -1)
  if (!operator) return (row, columns) => (columns.get(name!)?.type === "bool" ? truthIn(left(row)) : undefined)
  if (operator === "not") return negated(testOf([first, ...rest], values))
  if (operator === "<>" || operator === "!=") {
    return rest.length === 1 ? negated(testOf([first, "=", ...rest], values)) : undefined
  }
  if (operator === "is" && ["null", "not null"].includes(rest.join(" "))) {
    return (row) => (left(row) === undefined ? undefined : (left(row) === null) === (rest.length === 1))
  }
  if (operator === "like" || operator === "ilike") {
    const pattern = operandOf(rest, values)
    return (row, columns) => isLike(left(row), pattern(row), operator === "ilike", columns.get(name!))
  }
  if (operator === "in" && rest[0] === "(" && rest.at(-1) === ")" && !rest.includes("select")) {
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
    if (b === null) return null
    // Not even NULL is compared with an empty array's items, so that is false.
    if (isAny) return some(itemsOf(b).map((item) => equals(a, item, column && { ...column, isArray: false })))
    if (a === null) return null
    if (operator === "=") return equals(a, b, column)
    const order = compare(a, b, column)
    return order === undefined ? undefined : SIGNS.get(operator)!.includes(order)
  }
}

/** What the case of a letter beyond ASCII is depends on the collation. */
function isLike(text: ReturnType<Operand>, pattern: ReturnType<Operand>, ignoresCase: boolean, column?: Column): Truth {
  if (text === undefined || pattern === undefined || !column || column.isArray) return
  if (!["text", "varchar"].includes(column.type) || !["C", "en", undefined].includes(column.collation)) return
  if (text === null || pattern === null) return null
  const isCased = (it: string) => it > "\x7f" && it.toLowerCase() !== it.toUpperCase()
  const fold = (it: string) => (ignoresCase ? it.replace(/[A-Z]/g, (letter) => letter.toLowerCase()) : it)
  const [characters, parts] = [[...fold(text)], fold(pattern).match(/\\?./gsu) ?? []]
  if (parts.at(-1) === "\\") return
  // The lengths of the text's beginnings that the pattern matches so far. A regular expression could take exponential time.
  let ends = [0]
  for (const part of parts) {
    const [from] = ends
    if (part === "%" && from !== undefined)
      ends = Array.from({ length: characters.length + 1 - from }, (_, at) => from + at)
    else
      ends = ends.flatMap((at) =>
        at < characters.length && [characters[at], "_", `\\${characters[at]}`].includes(part) ? at + 1 : [],
      )
  }
  return ends.includes(characters.length) || (ignoresCase && [...(text + pattern)].some(isCased) ? undefined : false)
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

/** It reads an array only as Postgres prints one, and not as people write it, such as `{a, null}`. */
function itemsOf(list: string): ReturnType<Operand>[] {
  if (!list.startsWith("{") || /[\s\\]|null/i.test(list.replace(/"(\\.|[^"\\])*"|NULL/gs, ""))) return [undefined]
  return (readList({ list }).list as unknown[]).flat(Infinity) as (string | null)[]
}

const truthIn = (text: string | null | undefined): Truth => (text == null ? text : truthOf(text))
const not = (truth: Truth): Truth => (truth == null ? truth : !truth)
const some = (truths: Truth[]): Truth =>
  [true, undefined, null, false].find((it) => it === false || truths.includes(it))

function negated(test: Test): Test {
  return (row, columns) => not(test(row, columns))
}

function equals(a: string | null | undefined, b: string | null | undefined, column: Column | undefined): Truth {
  if (a === undefined || b === undefined) return
  return a === null || b === null ? null : areEqual(a, b, column)
}

// Writes what TanStack DB asks for as a narrowing. Both must choose the same rows, so what would differ is refused.

import type { IR, LoadSubsetOptions } from "@tanstack/db"
import type { Narrowing, Value } from "../api.js"
import type { Column } from "../delta.js"

type Expression = IR.BasicExpression

const ORDERING = new Map(Object.entries({ gt: ">", gte: ">=", lt: "<", lte: "<=" }))
const INFIX = new Map(Object.entries({ eq: "=", and: "AND", or: "OR" }))
const ARITHMETIC = new Map(Object.entries({ add: "+", subtract: "-", multiply: "*" }))
const FUNCTIONS = ["upper", "lower", "coalesce"]
const TEXT = ["text", "varchar"]
/** JavaScript orders the parsed values of these types as Postgres does. A `numeric` or an enum is text to it. */
const ORDERED_ALIKE = /^(int[248]|float[48]|oid|bool|uuid|date|time|timestamp|timestamptz)$/

/** A cursor is ignored: a window has every row from the first, so that none can fall between two pages. */
export function narrowingOf({ where, orderBy, limit, offset = 0 }: LoadSubsetOptions, columns: readonly Column[]) {
  const writer = new Writer(columns)
  const narrowing: Narrowing = { where: where && writer.write(where), values: writer.values }
  if (!limit || !orderBy?.length) return narrowing
  return { ...narrowing, orderBy: orderBy.map((item) => writer.sortItem(item)).join(", "), limit: offset + limit }
}

class Writer {
  readonly values: Value[] = []

  constructor(private readonly columns: readonly Column[]) {}

  write(expression: Expression): string {
    if (expression.type === "ref") return `"${this.#column(expression).name.replaceAll('"', '""')}"`
    if (expression.type === "val") return expression.value == null ? "NULL" : `$${this.values.push(expression.value)}`
    const { name, args } = expression
    if (name === "in") return this.#membership(args[0]!, args[1]!)
    const all = args.map((argument) => this.write(argument))
    const [first, second] = all
    if (ORDERING.has(name)) {
      const isText = args.filter(({ type }) => type !== "val").some((argument) => this.#isText(argument))
      return `(${first}${isText ? ' COLLATE "C"' : ""} ${ORDERING.get(name)} ${second})`
    }
    if (INFIX.has(name)) return `(${all.join(` ${INFIX.get(name)} `)})`
    if (ARITHMETIC.has(name)) {
      // TanStack DB takes NULL for zero.
      const operands = all.map((text) => (text.startsWith("$") ? text : `coalesce(${text}, 0)`))
      return `(${operands.join(` ${ARITHMETIC.get(name)} `)})`
    }
    if (FUNCTIONS.includes(name)) return `${name}(${all.join(", ")})`
    // To TanStack DB a backslash is an ordinary character.
    if (name === "like" || name === "ilike") return `(${first} ${name} ${second} ESCAPE '')`
    if (name === "not") return `(NOT ${first})`
    if (name === "isNull") return `(${first} IS NULL)`
    if (name === "isUndefined" && args[0]?.type === "ref") return "false"
    throw new Error(`an on-demand collection cannot load rows by \`${name}\`: test that with fn.where`)
  }

  sortItem({ expression, compareOptions: options }: IR.OrderByClause): string {
    const isText = this.#isText(expression)
    if (isText && options.stringSort !== "lexical") {
      throw new Error('an on-demand collection orders text only with stringSort: "lexical"')
    }
    return `${this.write(expression)}${isText ? ' COLLATE "C"' : ""} ${options.direction} NULLS ${options.nulls}`
  }

  /** To TanStack DB it is NULL only if the item is, whereas in SQL a NULL in the list, or an empty one, matters too. */
  #membership(item: Expression, list: Expression): string {
    const text = this.write(item)
    if (list.type !== "val")
      return `(CASE WHEN ${text} IS NOT NULL THEN (${text} = ANY(${this.write(list)})) IS TRUE END)`
    const values = Array.isArray(list.value) ? list.value.filter((value) => value != null) : []
    return values.length > 0 ? `(${text} = ANY($${this.values.push(values)}))` : `(${text} <> ${text})`
  }

  /** It throws if the two would order the expression differently, whatever its collation. */
  #isText(expression: Expression): boolean {
    if (expression.type === "val") return false
    if (expression.type === "func") return expression.args.some((argument) => this.#isText(argument))
    const { name, type, isArray } = this.#column(expression)
    if (!isArray && (TEXT.includes(type) || ORDERED_ALIKE.test(type))) return TEXT.includes(type)
    throw new Error(`TanStack DB and Postgres order "${name}" differently, since it is a ${type}: use client.query`)
  }

  #column({ path }: IR.PropRef): Column {
    const column = this.columns.find(({ name }) => path.length === 1 && name === path[0])
    if (column) return column
    throw new Error(`an on-demand collection loads rows only by their columns, and has none called ${path.join(".")}`)
  }
}

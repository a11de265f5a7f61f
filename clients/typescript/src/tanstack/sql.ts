// Writes what TanStack DB asks for in SQL. Both must choose the same rows, so a condition or an order is sent only
// where they are known to agree. Otherwise the rows are loaded without it, unless it is the app's mistake, which is refused.

import type { IR, LoadSubsetOptions } from "@tanstack/db"
import type { Value } from "../api.js"
import { print } from "../values.js"
import { type Case, inCase } from "./cases.js"
import { hasHighCharacter, Page } from "./pages.js"
import { type Field, isNumber } from "./values.js"

type Expression = IR.BasicExpression

export interface Need {
  /** Requests with an equal choice share their queries. It has an order if there is a `page`, or a column if there are `keys`. */
  readonly choice: { where?: string; values: readonly Value[]; orderBy?: string; column?: string }
  readonly page?: Page
  readonly keys?: readonly string[]
}

const ORDERING = new Map(Object.entries({ gt: ">", gte: ">=", lt: "<", lte: "<=" }))
const MIRRORED = new Map(Object.entries({ gt: "lt", gte: "lte", lt: "gt", lte: "gte" }))
const ARITHMETIC = new Map(Object.entries({ add: "+", subtract: "-", multiply: "*" }))
/** A longer list of times that each stand for a range is left to TanStack DB. */
const MAX_RANGES = 20

/** Only TanStack DB can work the expression out, so the engine is asked for the rows without it. */
class Untestable extends Error {}

function sendOnlyIf(agrees: unknown): asserts agrees {
  if (!agrees) throw new Untestable()
}

/**
 * The app's own values are checked in a live query's first request. Later ones come from rows, as do a join's keys, and may
 * be guesses.
 */
export function needOf(
  request: LoadSubsetOptions,
  fields: readonly Field[],
  { isFirst, isJoin }: { isFirst: boolean; isJoin: boolean },
): Need {
  const { where, orderBy = [], limit } = request
  const [writer, terms] = [new Writer(fields, isFirst), where ? termsOf(where) : []]
  const order = limit ? writer.order(orderBy) : undefined
  const lists = order ? [] : terms.filter(isList)
  const list = lists.filter((it) => isJoin || !writer.hasRanges(it)).at(-1)
  const conditions = terms.filter((term) => term !== list).map((term) => writer.condition(term))
  const choice = { where: conditions.filter(Boolean).join(" AND ") || undefined, values: writer.values }
  if (order && conditions.every(Boolean)) {
    const texts = orderBy
      .map(({ expression }) => expression)
      .filter((it) => writer.fieldsIn(it).some(({ isText }) => isText))
    return { choice: { ...choice, orderBy: order }, page: new Page(request, texts) }
  }
  if (!list) return { choice }
  const [field, items] = [writer.fieldsIn(list)[0]!, itemsOf(list.args[1] as IR.Value)]
  const keys = items.flatMap((item) => (isJoin ? field.keyOf(item) : writer.textOf(field, item)) ?? [])
  // TanStack DB would join no rows at all, as when one column is an `int4` and the other an `int8`.
  if (isFirst && items.length > 0 && items.every((item) => field.hasOtherType(item))) throw field.refusalOf(items[0])
  if (!keys.some((key) => field.lastOf(key))) return { choice: { ...choice, column: field.sql }, keys }
  // Such a key stands for a millisecond. The engine can look up a second, of whose rows TanStack DB keeps the right ones.
  const time = field.column.type === "timestamptz" ? `${field.sql} AT TIME ZONE 'UTC'` : field.sql
  const seconds = keys.map((key) => key.replace(/(\.\d+)?(\+00)?$/, ""))
  return { choice: { ...choice, column: `date_trunc('second', ${time})` }, keys: seconds }
}

export const termsOf = (expression: Expression): Expression[] =>
  expression.type === "func" && expression.name === "and" ? expression.args.flatMap(termsOf) : [expression]

export const isList = (it: Expression): it is IR.Func =>
  it.type === "func" && it.name === "in" && it.args[0]!.type === "ref" && it.args[1]!.type === "val"

const itemsOf = ({ value }: IR.Value): unknown[] => (Array.isArray(value) ? value.filter((item) => item != null) : [])

class Writer {
  readonly values: Value[] = []

  constructor(
    private readonly fields: readonly Field[],
    private readonly isStrict: boolean,
  ) {}

  condition(expression: Expression): string | undefined {
    return this.#attempt(() => this.#write(expression))
  }

  order(items: IR.OrderBy): string | undefined {
    return this.#attempt(() => items.map((item) => this.#sortItem(item)).join(", "))
  }

  #attempt(write: () => string): string | undefined {
    const { length } = this.values
    try {
      return write()
    } catch (error) {
      if (!(error instanceof Untestable)) throw error
      this.values.length = length
      return undefined
    }
  }

  #sortItem({ expression, compareOptions: options }: IR.OrderByClause): string {
    const collation = this.#collationOf([expression])
    if (collation && options.stringSort !== "lexical") {
      throw new Error('an on-demand collection orders text only with stringSort: "lexical"')
    }
    return `${this.#write(expression)}${collation} ${options.direction} NULLS ${options.nulls}`
  }

  /** It is `undefined` for a value that TanStack DB would find in no row. */
  textOf(field: Field, value: unknown): string | undefined {
    const text = field.textOf(value)
    if (text === undefined && this.isStrict) throw field.refusalOf(value)
    return text
  }

  /** Whether an item of the list equals several of Postgres's values. */
  hasRanges(list: IR.Func): boolean {
    const field = this.fieldsIn(list)[0]!
    return itemsOf(list.args[1] as IR.Value).some((item) => field.lastOf(field.textOf(item) ?? ""))
  }

  fieldsIn(expression: Expression): Field[] {
    if (expression.type === "val") return []
    if (expression.type === "func") return expression.args.flatMap((argument) => this.fieldsIn(argument))
    const { path } = expression
    const field = this.fields.find(({ column }) => path.length === 1 && column.name === path[0])
    if (field) return [field]
    throw new Error(`an on-demand collection loads rows only by their columns, and has none called ${path.join(".")}`)
  }

  /** `other` has the constants that the expression is compared with, if it is compared with nothing else. */
  #write(expression: Expression, other?: string): string {
    if (expression.type === "ref") {
      const field = this.fieldsIn(expression)[0]!
      sendOnlyIf(!field.hasOwnNull)
      return field.sql
    }
    if (expression.type === "val") return expression.value == null ? "NULL" : this.#parameter(expression.value)
    const { name, args } = expression
    const [first, second] = args as [Expression, Expression]
    const all = (other?: string) => args.map((argument) => this.#write(argument, other))
    if (name === "eq") return first.type === "val" ? this.#equality(second, first) : this.#equality(first, second)
    if (name === "in") return this.#membership(first, second)
    if (ORDERING.has(name)) return this.#ordering(name, first, second)
    if (name === "and" || name === "or") return `(${all().join(` ${name.toUpperCase()} `)})`
    if (ARITHMETIC.has(name)) {
      const { column } = this.fieldsIn(expression).find((field) => !field.isNumber) ?? {}
      if (column) throw new Error(`TanStack DB cannot calculate with "${column.name}", which is not parsed as a number`)
      sendOnlyIf(this.fieldsIn(expression).every(({ isCalculatedAlike }) => isCalculatedAlike))
      // TanStack DB takes NULL for zero.
      const operands = all().map((text) => (text.startsWith("$") ? text : `coalesce(${text}, 0)`))
      return `(${operands.join(` ${ARITHMETIC.get(name)} `)})`
    }
    if (name === "coalesce") {
      this.#checkAlike(args)
      const field = this.#typeOf(expression)
      for (const it of args) if (field && it.type === "val") sendOnlyIf(it.value == null || field.isExact(it.value))
      return `coalesce(${all(other).join(", ")})`
    }
    if (name === "lower" || name === "upper") return this.#inCase(name, first, other)
    if (name === "like" || name === "ilike") return this.#likeness(name === "ilike", first, second)
    if (name === "not") return `(NOT ${this.#write(first)})`
    if (name === "isNull") return `(${this.#write(first, "")} IS NULL)`
    if (name === "isUndefined" && first.type === "ref" && this.fieldsIn(first)) return "false"
    throw new Error(`an on-demand collection cannot load rows by \`${name}\`: test that with fn.where`)
  }

  #parameter(value: unknown): string {
    return `$${this.values.push(print(value as Value))}`
  }

  /** The column whose type the expression has. A test has none. */
  #typeOf(expression: Expression): Field | undefined {
    const isTest = expression.type === "func" && !ARITHMETIC.has(expression.name) && expression.name !== "coalesce"
    return isTest ? undefined : this.fieldsIn(expression)[0]
  }

  /** Postgres converts the values of two columns to one type before it compares them, and JavaScript does not. */
  #checkAlike(expressions: Expression[]): void {
    const [first, ...others] = expressions.flatMap((it) => this.#typeOf(it) ?? [])
    sendOnlyIf(others.every((other) => first!.comparesWith(other)))
  }

  #equality(item: Expression, other: Expression): string {
    if (other.type === "val" && other.value != null) return this.#oneOf(item, [other.value], false)
    this.#checkAlike([item, other])
    return `(${this.#write(item)} = ${this.#write(other)})`
  }

  /** To TanStack DB it is NULL only if the item is, whereas in SQL a NULL in the list, or an empty one, matters too. */
  #membership(item: Expression, list: Expression): string {
    if (list.type === "val") return this.#oneOf(item, itemsOf(list), true)
    const field = this.#typeOf(list)?.item
    if (field && item.type === "val" && item.value != null) this.textOf(field, item.value)
    const own = this.#typeOf(item)
    sendOnlyIf(field && (own ? field.comparesWith(own) : item.type === "val" && field.isExact(item.value)))
    const [text, items] = [this.#write(item), this.#write(list)]
    // TanStack DB does not look inside the arrays of an array.
    return `(CASE WHEN ${text} IS NOT NULL THEN (${text} = ANY(${items}) AND array_ndims(${items}) = 1) IS TRUE END)`
  }

  #oneOf(item: Expression, values: unknown[], isList: boolean): string {
    const field = this.#typeOf(item)
    const texts = values.flatMap((value) => (field ? (this.textOf(field, value) ?? []) : print(value as Value)))
    sendOnlyIf(!field || values.every((value) => field.isExact(value)))
    const sql = this.#write(item, texts.join(""))
    if (texts.length === 0) return `(${sql} <> ${sql})`
    if (texts.some((text) => field?.lastOf(text))) {
      sendOnlyIf(texts.length <= MAX_RANGES)
      const ranges = texts.map(
        (text) => `${sql} >= ${this.#parameter(text)} AND ${sql} <= ${this.#parameter(field!.lastOf(text) ?? text)}`,
      )
      return `(${ranges.join(" OR ")})`
    }
    return `(${sql} = ${isList ? `ANY(${this.#parameter(texts)})` : this.#parameter(texts[0])})`
  }

  #ordering(name: string, first: Expression, second: Expression): string {
    if (first.type === "val" && second.type !== "val") return this.#ordering(MIRRORED.get(name)!, second, first)
    const [left, field] = [`${this.#write(first)}${this.#collationOf([first, second])}`, this.#typeOf(first)]
    const value: unknown = second.type === "val" ? second.value : undefined
    this.#checkAlike([first, second])
    if (second.type === "val") sendOnlyIf(!hasHighCharacter(value) && (!field || field.isExact(value)))
    else sendOnlyIf(!this.fieldsIn(first).some(({ isText }) => isText))
    // JavaScript orders a number and a bigint rightly.
    if (value == null || !field || (field.isNumber && isNumber(value)))
      return `(${left} ${ORDERING.get(name)} ${this.#write(second)})`
    const isStart = name === "gte" || name === "lt"
    const text = field.boundOf(value, isStart)
    if (text !== undefined)
      return `(${left} ${ORDERING.get(name)} ${this.#parameter(isStart ? text : (field.lastOf(text) ?? text))})`
    const day = field.dayOf(value)
    if (day !== undefined) return `(${left} ${name.startsWith("gt") ? ">" : "<="} ${this.#parameter(day)})`
    throw this.isStrict ? field.refusalOf(value) : new Untestable()
  }

  #likeness(ignoresCase: boolean, item: Expression, pattern: Expression): string {
    const given = pattern.type === "val" && typeof pattern.value === "string" ? pattern.value : undefined
    // To TanStack DB `_` is one unit of UTF-16, and so half of an emoji.
    sendOnlyIf(given !== undefined && !given.includes("_"))
    const lower = given.toLowerCase()
    const [text, like] = ignoresCase
      ? [this.#inCase("lower", item, lower), this.#parameter(lower)]
      : [this.#asText(item, given), this.#write(pattern)]
    // To TanStack DB a backslash is an ordinary character.
    return `(${text} like ${like} ESCAPE '')`
  }

  #inCase(wanted: Case, item: Expression, other: string | undefined): string {
    const sql = other !== undefined && inCase(wanted, this.#asText(item), other)
    sendOnlyIf(sql)
    return sql
  }

  /** To TanStack DB a `citext` is text like any other. Postgres would drop the padding of a `char(n)`. */
  #asText(item: Expression, other?: string): string {
    sendOnlyIf(this.fieldsIn(item).every(({ isText, column }) => isText || column.type === "citext"))
    return `${this.#write(item, other)}${this.#typeOf(item)?.column.type === "citext" ? "::text" : ""}`
  }

  #collationOf(expressions: Expression[]): string {
    const fields = expressions.flatMap((expression) => this.fieldsIn(expression))
    for (const field of fields) field.checkOrder()
    return fields.some(({ isText }) => isText) ? ' COLLATE "C"' : ""
  }
}

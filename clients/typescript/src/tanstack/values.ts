// TanStack DB applies each filter and order again, to the parsed values. This says where it then agrees with Postgres.

import type { Column } from "../delta.js"
import { isOnlySpelling, isText } from "../spellings.js"

const NUMBER = /^(int[248]|float[48]|oid|numeric)$/
/** Equal values of these types have many spellings, or are objects. A type that is not listed here may be an enum. */
const UNCOMPARED = /^(citext|interval|timetz|jsonb?|inet|cidr|macaddr8?|money)$/
const SPELT = /^(int[248]|oid|bool|uuid|bytea|date|time|timestamp|timestamptz)$/

const TIME_ENDINGS = ["", ":00", " 00:00:00"].flatMap((time) => [time, `${time}+00`])
const DAY = 86_400_000

/** Ascending values of each type that JavaScript can order. They show whether a parser keeps that order. */
const SAMPLES: [type: RegExp, texts: string[]][] = [
  [/^(int[248]|oid)$/, ["2", "9", "10"]],
  [/^(float[48]|numeric)$/, ["2", "2.5", "10"]],
  [/^bool$/, ["f", "t"]],
  [/^(text|varchar)$/, ["10", "9", "B", "a"]],
  [/^uuid$/, ["9", "a"].map((digit) => `${digit}0000000-0000-4000-8000-000000000000`)],
  [/^date$/, ["1999-12-31", "2000-01-02", "2000-02-01"]],
  [/^time$/, ["09:00:00", "10:00:00", "13:00:00"]],
  [/^timestamp$/, ["1999-12-31 23:00:00", "2000-01-02 09:00:00", "2000-01-02 09:00:00.5"]],
  [/^timestamptz$/, ["1999-12-31 23:00:00+00", "2000-01-02 09:00:00+00", "2000-01-02 09:00:00.5+00"]],
]

/** A column, as the rows of a collection have it. */
export class Field {
  readonly sql: string
  readonly #samples: unknown[]

  constructor(
    readonly column: Column,
    private readonly parse: (column: Column, text: string) => unknown,
  ) {
    this.sql = `"${column.name.replaceAll('"', '""')}"`
    const [, texts = []] = (!column.isArray && SAMPLES.find(([type]) => type.test(column.type))) || []
    this.#samples = texts.map((text) => this.#parsed(text))
  }

  /** An array's items. */
  get item(): Field {
    return new Field({ ...this.column, isArray: false }, this.parse)
  }

  get isText(): boolean {
    return isText(this.column.type)
  }

  get isNumber(): boolean {
    return NUMBER.test(this.column.type) && isNumber(this.#samples[0])
  }

  /** Whether a value that is not NULL can be parsed as `null`. */
  get hasOwnNull(): boolean {
    return /^jsonb?$/.test(this.column.type) && !this.column.isArray
  }

  /** JavaScript calculates with a `float8`. A `numeric` is more exact, and a `float4` is not the number that it prints as. */
  get isCalculatedAlike(): boolean {
    return /^(int[248]|float8)$/.test(this.column.type)
  }

  /** Whether the two find the same values of these columns equal. */
  comparesWith(other: Field): boolean {
    const kindOf = (it: Field) => (it.isText ? "text" : it.isNumber && it.isCalculatedAlike ? "number" : it.column.type)
    const [mine, theirs] = [this.#samples.at(-1), other.#samples.at(-1)]
    if (kindOf(this) !== kindOf(other) || this.column.isArray || other.column.isArray) return false
    if (this.column.enum) return true
    // The digits of a `numeric` depend on its scale, and a parser may drop those of a time.
    const isLossy = this.column.type === "numeric" || this.lastOf(this.#print(mine)) !== undefined
    const isPrimitive = mine !== undefined && typeof primitiveOf(mine) !== "object"
    return isPrimitive && !isLossy && typeof mine === typeof theirs
  }

  /** Whether Postgres takes a constant for what it is. It rounds one that is compared with a `float4`. */
  isExact(value: unknown): boolean {
    if (this.column.type !== "float4" || typeof value !== "number") return true
    const spellings = Array.from({ length: 9 }, (_, at) => Number(Math.fround(value).toPrecision(at + 1)))
    return spellings.find((it) => Math.fround(it) === Math.fround(value)) === value
  }

  /** It throws if the two would order the column differently, whatever its collation. */
  checkOrder(): void {
    const ranks = this.#samples.map(primitiveOf)
    if (ranks.length > 0 && ranks.slice(1).every((rank, at) => isBefore(ranks[at], rank))) return
    const { name, type } = this.column
    throw new Error(
      `TanStack DB and Postgres order "${name}" differently, as this client parses a ${type}: use client.query`,
    )
  }

  /** Postgres's text for a value, if a row with an equal value would have just this one. */
  textOf(value: unknown): string | undefined {
    const text = this.#print(value)
    const parsed = this.#isSpelling(text, value) ? this.#parsed(text) : undefined
    return typeof parsed === typeof value && [primitiveOf(parsed)].includes(primitiveOf(value)) ? text : undefined
  }

  /**
   * The same for the bound of a range. As text, a time that is cut short comes just before the whole one, which does for
   * `>=` and `<`. One whose fraction ends in zeros comes just after, which does for `>` and `<=`.
   */
  boundOf(value: unknown, mayPrecede: boolean): string | undefined {
    if (typeof value !== "string" || !this.column.type.startsWith("time")) return this.textOf(value)
    const others = mayPrecede ? TIME_ENDINGS.map((ending) => value + ending) : [withoutZeros(value)]
    return [value, ...others].flatMap((it) => this.textOf(it) ?? [])[0]
  }

  /** The last microsecond of a time's millisecond, if the parser drops microseconds, as a `Date` does. */
  lastOf(text: string): string | undefined {
    const [, second, fraction = "", zone = ""] = /^(.* [\d:]{8})(?:\.(\d{1,3}))?(\+00)?$/.exec(text) ?? []
    if (!second || !this.column.type.startsWith("timestamp")) return
    const last = `${second}.${fraction.padEnd(3, "0")}999${zone}`
    return primitiveOf(this.#parsed(last)) === primitiveOf(this.#parsed(text)) ? last : undefined
  }

  /** The `date` on which an instant falls, if the column's days are parsed as the instants at which they begin. */
  dayOf(value: unknown): string | undefined {
    const time = primitiveOf(value)
    if (this.column.type !== "date" || typeof time !== "number" || this.hasOtherType(value)) return
    const days = [1, 0, -1].flatMap((count) => new Date(time + count * DAY).toJSON()?.slice(0, 10) ?? [])
    return days.find((day) => isOnlySpelling(day, this.column) && (primitiveOf(this.#parsed(day)) as number) <= time)
  }

  /** The same for a join's key. That is another row's value, so it is spelt as Postgres spells it. */
  keyOf(value: unknown): string | undefined {
    const isOwnText = typeof value === "string" && !SPELT.test(this.column.type) && this.#parsed(value) === value
    return isOwnText ? value : this.textOf(value)
  }

  hasOtherType(value: unknown): boolean {
    return this.#samples.some((sample) => sample !== undefined && typeof sample !== typeof value)
  }

  refusalOf(value: unknown): Error {
    const { name, type, scale } = this.column
    const sample =
      type === "numeric" && !this.isNumber
        ? scale !== undefined && (2).toFixed(Math.min(Math.max(scale, 0), 100))
        : this.#samples.at(-1)
    const advice = sample ? `write it as the rows do, such as ${shown(sample)}` : "use client.query"
    return new Error(
      `TanStack DB would not compare ${shown(value)} with the ${type} "${name}" as Postgres does: ${advice}`,
    )
  }

  #print(value: unknown): string {
    const { type } = this.column
    if (typeof value === "boolean") return value ? "t" : "f"
    // A parser may give the rows ISO's spelling.
    if (typeof value === "string" && type.startsWith("timestamp"))
      return withoutZeros(value.replace("T", " ").replace(/(Z|\+00:00)$/, type === "timestamp" ? "" : "+00"))
    const time = /^(date|timestamp)/.test(type) && typeof primitiveOf(value) === "number" && new Date(value as Date)
    if (!time || Number.isNaN(time.getTime())) return String(value)
    // A parser may take a time that has no zone for one in UTC, or for a local one.
    const texts = [0, time.getTimezoneOffset()].map((minutes) => {
      const text = new Date(time.getTime() - minutes * 60_000).toISOString().replace("T", " ")
      return type === "date" ? text.slice(0, 10) : text.replace(/(\.000|0*)Z/, type === "timestamp" ? "" : "+00")
    })
    return texts.find((text) => primitiveOf(this.#parsed(text)) === time.getTime()) ?? texts[0]!
  }

  #isSpelling(text: string, value: unknown): boolean {
    const { type, isArray, scale, length } = this.column
    if (isArray || UNCOMPARED.test(type)) return false
    if (SPELT.test(type)) return isOnlySpelling(text, this.column)
    if (type === "bpchar") return [...text].length === length
    if (!NUMBER.test(type) || isNumber(value)) return true
    if (type !== "numeric") return String(Number(text)) === text
    const [isDecimal, fraction = ""] = /^-?(?:0|[1-9]\d*)(?:\.(\d+))?$/.exec(text) ?? []
    return isDecimal !== undefined && scale !== undefined && fraction.length === Math.max(scale, 0)
  }

  #parsed(text: string): unknown {
    try {
      return this.parse(this.column, text)
    } catch {
      // No row can have a value that the app's parser rejects.
      return undefined
    }
  }
}

export const isNumber = (value: unknown): boolean => typeof value === "number" || typeof value === "bigint"

const primitiveOf = (value: unknown): unknown => (value instanceof Date ? value.getTime() : value)

const withoutZeros = (time: string): string => time.replace(/(?:\.0+|(\.\d*[1-9])0+)(?!\d)/, "$1")

/** The only objects that TanStack DB orders by their values are dates and Temporal's. */
function isBefore(a: unknown, b: unknown): boolean {
  if (typeof a !== "object" && typeof b !== "object") return (a as number) < (b as number)
  const { [Symbol.toStringTag]: tag, constructor: type } = Object(a)
  return /^Temporal\./.test(tag) && type.compare?.(a, b) < 0
}

function shown(value: unknown): string {
  if (value instanceof Date) return `new Date(${JSON.stringify(value)})`
  return typeof value === "bigint" ? `${value}n` : typeof value === "string" ? JSON.stringify(value) : String(value)
}

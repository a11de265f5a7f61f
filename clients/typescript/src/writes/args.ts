// A write's arguments, as they are saved.

import { LongFraction } from "../json.js"

export interface Packed {
  /** JSON. */
  readonly args: string
  /** A letter for each string in `args`: `n` if it was a `bigint`, `d` if a `Date`, `f` if a long fraction, and otherwise `s`. */
  readonly kinds: string
}

/** A guess is given its arguments as they come back from the store, so it does the same before and after a reload. */
export function pack(given: unknown): Packed {
  let kinds = ""
  const args = JSON.stringify(given ?? null, function (name, value) {
    if (value instanceof LongFraction) {
      kinds += "f"
      return value.digits
    }
    const isPlain = typeof value !== "object" || / (Object|Array|Null)]/.test({}.toString.call(value))
    if (!isPlain || typeof value === "function" || (typeof value === "number" && !Number.isFinite(value))) {
      throw new TypeError(`a write's arguments must be JSON, bigints or Dates, and ${name || "this"} is not`)
    }
    if (typeof value === "string") kinds += this[name] instanceof Date ? "d" : "s"
    if (typeof value !== "bigint") return value
    kinds += "n"
    return `${value}`
  })
  return { args, kinds }
}

export function unpack({ args, kinds }: Packed): unknown {
  let at = 0
  return JSON.parse(args, (_, value) => {
    const kind = typeof value === "string" && kinds[at++]
    if (kind === "f") return new LongFraction(value)
    return kind === "n" ? BigInt(value) : kind === "d" ? new Date(value) : value
  })
}

/** The API is sent a `bigint` and a `Date` as strings. */
export const unpackToSend = ({ args, kinds }: Packed): unknown => unpack({ args, kinds: kinds.replace(/[nd]/g, "s") })

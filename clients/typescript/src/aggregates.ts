// Adds up the differences that an aggregate is sent, and makes rows of the totals. docs/protocol.md has the messages.
//
// Each row also holds its group's totals, in a column with no name. So whatever saves rows or copies them to another tab
// carries all that is needed to go on.

import { add, divide, withScale } from "./decimals.js"
import type { Column, QueryKey, RowKey, Table, TextRow } from "./delta.js"
import { outOfRange, printInterval } from "./intervals.js"
import type { Extremes, Message, Sum, Total } from "./protocol.js"
import type { Edit, State } from "./state.js"

/** Postgres allows no column or table to have this name. */
export const NO_NAME = ""

/** The fewest values of a `min` or a `max` that are kept, if as many are known. */
const FEWEST_KEPT = 32

/** Every change copies a group's values, so it asks for very many only if fewer have not lasted even until it was shown. */
export const moreSpare = (wasTooFew: boolean, spare = 8): number =>
  Math.min(4 * spare, wasTooFew ? 8192 : Math.max(spare, 512))

interface Group {
  value: TextRow
  sortKey: string
  rows: number
  /** By the place of each aggregate. */
  totals: Total[]
}

export class Groups {
  declare readonly columns: readonly Column[]
  readonly #query: QueryKey
  readonly #table: Table
  readonly #aggregates: readonly Column[]
  readonly #kept: number
  readonly #groups = new Map<RowKey, Group>()
  readonly #changed = new Set<RowKey>()

  /** Returns nothing unless the columns are an aggregate's. `spare` is how many values its first sync has asked for. */
  static of(query: QueryKey, columns: readonly Column[], spare = 0): Groups | undefined {
    return columns.some(({ aggregate }) => aggregate) ? new Groups(query, columns, spare) : undefined
  }

  /** Those of a query that has been published. */
  static restored(query: QueryKey, { results, rows }: State): Groups | undefined {
    const { saved, members } = results.get(query)!
    const groups = Groups.of(query, saved.columns)
    if (!groups) return
    groups.#changed.clear()
    for (const [key, sortKey] of members) {
      const value = rows.get(key)!.text
      const [count, ...totals] = JSON.parse(value[NO_NAME]!)
      groups.#groups.set(key, { value, sortKey, rows: count, totals })
    }
    return groups
  }

  private constructor(query: QueryKey, columns: readonly Column[], spare: number) {
    const named = columns.filter(({ name }) => name !== NO_NAME)
    const primaryKey = named.filter(({ aggregate }) => aggregate === "group").map(({ name }) => name)
    this.columns = [...named, { name: NO_NAME, type: "text", isArray: false }]
    this.#query = query
    this.#table = { schema: NO_NAME, name: NO_NAME, primaryKey }
    this.#aggregates = named.filter(({ aggregate }) => aggregate !== "group")
    this.#kept = Math.max(FEWEST_KEPT, spare)
    // Without `groupBy` there is one row, even if it counts nothing.
    if (primaryKey.length === 0) this.add([{ key: "[]", value: {}, rows: 0, add: {}, headers: {} }])
  }

  add(messages: readonly Message[]) {
    for (const { key, value, rows, add, headers } of messages) {
      if (key === undefined) continue
      const own = `${this.#query} ${key}`
      const group = this.#groups.get(own) ?? { value: value!, sortKey: "", rows: 0, totals: this.#aggregates.map(zero) }
      this.#groups.set(own, group)
      this.#changed.add(own)
      group.sortKey = headers.sort_key ?? ""
      group.rows += rows!
      for (const [place, { name }] of this.#aggregates.entries()) {
        if (Object.hasOwn(add!, name)) group.totals[place] = sumOf(group.totals[place]!, add![name]!, this.#kept)
      }
    }
  }

  /**
   * Turns the groups that have changed into edits. It may be called only at a checkpoint, since a part of a transaction can
   * take away more than there is. Returns false if a `min` or a `max` has lost all the values that were known,
   * and throws where Postgres would raise an error.
   */
  settle(edits: Map<RowKey, Edit>): boolean {
    for (const key of this.#changed) {
      const { value, sortKey, rows, totals } = this.#groups.get(key)!
      if (rows === 0 && this.#table.primaryKey.length > 0) {
        this.#groups.delete(key)
        edits.set(key, null)
        continue
      }
      const results = this.#aggregates.map((column, place) => [column.name, resultOf(column, totals[place]!)])
      if (results.some(([, result]) => result === undefined)) return false
      const text = { ...value, ...Object.fromEntries(results), [NO_NAME]: JSON.stringify([rows, ...totals]) }
      edits.set(key, { table: this.#table, text, sortKey })
    }
    this.#changed.clear()
    return true
  }
}

function zero({ aggregate }: Column): Total {
  if (aggregate === "count") return 0
  return aggregate === "min" || aggregate === "max" ? { count: 0, values: [] } : { sum: "0", counts: {} }
}

function sumOf(total: Total, difference: Total, kept: number): Total {
  if (typeof total === "number") return total + (difference as number)
  if ("values" in total) return addValues(total, difference as Extremes, kept)
  const { sum, counts } = difference as Sum
  for (const [kind, count] of Object.entries(counts)) {
    total.counts[kind] = (total.counts[kind] ?? 0) + count
    if (total.counts[kind] === 0) delete total.counts[kind]
  }
  const parts = sum.split(" ").map((part, place) => add(part, total.sum.split(" ")[place] ?? "0"))
  return { sum: parts.join(" "), counts: total.counts }
}

function addValues(total: Extremes, difference: Extremes, kept: number): Extremes {
  const byText = new Map(total.values.map((value) => [value[1], value]))
  for (const [key, text, count] of difference.values)
    byText.set(text, [key, text, count + (byText.get(text)?.[2] ?? 0)])
  const values = [...byText.values()].filter(([, , count]) => count !== 0)
  values.sort((a, b) => ((a[0] === b[0] ? a[1] < b[1] : a[0] < b[0]) ? -1 : 1))
  const [end] = [total.end, difference.end, values[kept]?.[0]].sort()
  return { count: total.count + difference.count, values: end ? values.filter(([key]) => key < end) : values, end }
}

/** What Postgres prints, or nothing if that is not known. */
function resultOf({ aggregate, type }: Column, total: Total): string | null | undefined {
  if (typeof total === "number") return String(total)
  if ("values" in total) {
    // With none beyond the end, every value is known again.
    if (total.values.reduce((sum, [, , count]) => sum + count, 0) === total.count) total.end = undefined
    return total.count === 0 ? null : total.values[0]?.[1]
  }
  const { sum, counts } = total
  if (counts.NaN || (counts.Infinity && counts["-Infinity"])) return "NaN"
  if (counts.infinity && counts["-infinity"]) throw outOfRange()
  const infinity = Object.keys(counts).find((kind) => kind.endsWith("nfinity"))
  if (infinity) return infinity
  const count = Object.values(counts).reduce((sum, count) => sum + count, 0)
  if (count === 0) return null
  if (type === "interval") return printInterval(sum, aggregate === "avg" ? count : undefined)
  const exact = withScale(sum, Math.max(...Object.keys(counts).map(Number)))
  return aggregate === "sum" ? exact : divide(exact, count)
}

// What guessed rows do to an aggregate. Counts, and sums of whole numbers, follow at once. Others wait for the engine.

import { NO_NAME } from "../aggregates.js"
import type { Column, QueryKey, RowKey, TextRow } from "../delta.js"
import type { Sum } from "../protocol.js"
import { isOnlySpelling } from "../spellings.js"
import type { Result, State } from "../state.js"
import type { Definition } from "./definition.js"
import type { Differences, Drafted, GuessedRow } from "./guessed.js"
import { matches } from "./matching.js"
import { type Columns, nameIn, type Order, split, testOf, tokensOf } from "./sql.js"

/** A row that is added to a group, or taken from it. */
type Term = [row: TextRow, sign: number, columns: Columns]

export function totalsOf(
  key: QueryKey,
  result: Result,
  definition: Definition,
  draft: Drafted,
  state: State,
): Differences {
  const { primaryKey, grouping } = definition
  const measures = measuresOf(definition)
  const differences: Differences = new Map()
  // A group that is an expression may have been given the name of a column.
  if (tokensOf(grouping!.groupBy ?? "").includes("as")) return differences
  for (const [group, terms] of termsOf(key, result, definition, draft, state)) {
    const own = `${key} ${group}`
    const known = result.members.has(own) ? state.rows.get(own)!.text : undefined
    const [, ...totals] = JSON.parse(known?.[NO_NAME] ?? "[]")
    if (primaryKey.length > 0 && isEmptied(known, terms)) {
      if (known) differences.set(own, undefined)
      continue
    }
    const text = { ...Object.fromEntries(primaryKey.map((name) => [name, terms[0]![0][name]])), ...known }
    const names = result.saved.columns.flatMap(({ name, aggregate }) => (aggregate === "group" ? [] : name))
    for (const tokens of measures) {
      const name = nameIn(tokens.at(-1))!
      const measured = measure(tokens, terms, totals[names.indexOf(name)])
      text[name] = measured === undefined ? known?.[name] : measured
    }
    const values = Object.entries(text)
    if (values.some(([, value]) => value === undefined) || values.every(([name, it]) => known?.[name] === it)) continue
    differences.set(own, { table: { schema: NO_NAME, name: NO_NAME, primaryKey }, text: text as TextRow })
  }
  // The groups that go come first, since a new one may have no place beside them.
  return new Map([...differences].sort(([, a], [, b]) => Number(Boolean(a)) - Number(Boolean(b))))
}

/**
 * An aggregate's columns, with the collations that order its groups. Only the table's columns say which those are, and a
 * node that lacks one orders by bytes. So English counts as unknown, where only what it shares with bytes is assumed.
 */
export function groupColumnsOf({ saved }: Result, { name }: Definition, draft: Drafted): Columns {
  const columns = saved.columns.map((column) => {
    const { collation } = draft.columnsOf(name).get(column.name) ?? { collation: "only Postgres knows" }
    return { ...column, collation: collation === "en" ? undefined : collation }
  })
  return new Map(columns.map((column) => [column.name, column]))
}

/** Groups that the client cannot compare, such as an enum's, are in the order in which the engine has had them. */
export function groupOrderOf(query: QueryKey, { order, primaryKey }: Definition, draft: Drafted): Order {
  const sortKeyOf = (row: TextRow) =>
    draft.sortKeys.get(query)?.get(`${query} ${JSON.stringify(primaryKey.map((name) => row[name]))}`)
  return (first, second, columns) => {
    const [a, b] = [sortKeyOf(first), sortKeyOf(second)]
    // Sort keys can be compared only if they are the same up to the dot.
    if (a && b && a.split(".")[0] === b.split(".")[0]) return Number(a > b) - Number(a < b)
    return order?.(first, second, columns)
  }
}

/** Those of the rows that an aggregate would have to count, in groups that are too small to have them all. */
export function uncounted(
  query: QueryKey,
  { shape, filter, primaryKey, grouping, limit }: Definition,
  rows: ReadonlyMap<RowKey, GuessedRow>,
  state: State,
): RowKey[] {
  if (tokensOf(grouping!.groupBy ?? "").includes("as")) return []
  const { members, saved } = state.results.get(query)!
  const grouped = saved.columns.filter(({ aggregate }) => aggregate === "group")
  const groups = new Map<string, RowKey[]>()
  for (const [key, guessed] of rows) {
    const row = guessed.after!
    const isPlain = (it: Column) => row[it.name] === null || (it.name in row && isOnlySpelling(row[it.name]!, it))
    if (!shape.has(row, guessed) || !matches(filter, row, guessed) || !grouped.every(isPlain)) continue
    const group = `${query} ${JSON.stringify(primaryKey.map((name) => row[name]))}`
    if (!groups.get(group)?.push(key)) groups.set(group, [key])
  }
  return [...groups].flatMap(([group, keys]) => {
    const isShort = members.has(group) ? sizeOf(state.rows.get(group)!.text) < keys.length : members.size !== limit
    return isShort ? keys : []
  })
}

/** By group. A row counts only if the client can tell where it counted before, and where it does now. */
function termsOf(
  query: QueryKey,
  result: Result,
  definition: Definition,
  draft: Drafted,
  state: State,
): Map<string, Term[]> {
  const [{ members, saved }, { shape, filter, primaryKey }] = [result, definition]
  const groupOf = (row: TextRow) => JSON.stringify(primaryKey.map((name) => row[name]))
  const grouped = saved.columns.filter(({ aggregate }) => aggregate === "group")
  const known = new Map(Array.from(members.keys(), (key) => [key.slice(query.length + 1), state.rows.get(key)!.text]))
  // A value that has several spellings may belong to a group that has another.
  const hasGroup = (row: TextRow) =>
    primaryKey.every((name) => name in row) &&
    (known.has(groupOf(row)) ||
      grouped.every((column) => row[column.name] === null || isOnlySpelling(row[column.name]!, column)))
  let moves: [group: string, term: Term][][] = []
  for (const guessed of draft.rows.values()) {
    const { before, after, columns } = guessed
    const terms = [
      [before, -1, columns],
      [after, 1, columns],
    ].filter(([row]) => shape.has(row as TextRow | undefined, guessed)) as Term[]
    const passes = ([row]: Term) => matches(filter, row, guessed)
    if (terms.some((term) => passes(term) === undefined)) continue
    const counted = terms.filter(passes)
    if (counted.every(([row]) => hasGroup(row))) moves.push(counted.map((term) => [groupOf(term[0]), term]))
  }
  // A new group needs all its values, and a place among those that stay. The rows of one that lacks either stay where they
  // were, as may their groups.
  const measures = measuresOf(definition)
  const [ordered, order] = [groupColumnsOf(result, definition, draft), groupOrderOf(query, definition, draft)]
  for (;;) {
    const [groups, shown] = [new Map<string, Term[]>(), new Map(known)]
    for (const [group, term] of moves.flat()) if (!groups.get(group)?.push(term)) groups.set(group, [term])
    for (const [group, terms] of groups) {
      if (isEmptied(known.get(group), terms)) shown.delete(group)
      else if (!known.has(group)) shown.set(group, terms[0]![0])
    }
    const rows = [...shown.values()]
    const hasPlace = (row: TextRow) => rows.every((it) => it === row || order(it, row, ordered) !== undefined)
    const added = [...shown.keys()].filter((group) => !known.has(group)).reverse()
    const lost =
      added.find((group) => measures.some((tokens) => measure(tokens, groups.get(group)!) === undefined)) ??
      added.find((group) => !hasPlace(shown.get(group)!))
    if (lost === undefined) return groups
    moves = moves.filter((move) => move.every(([group]) => group !== lost))
  }
}

const measuresOf = ({ grouping }: Definition) => (grouping!.select ? split(tokensOf(grouping!.select), ",") : [])

const sizeOf = (group: TextRow | undefined): number => JSON.parse(group?.[NO_NAME] ?? "[0]")[0]

const isEmptied = (known: TextRow | undefined, terms: Term[]) => sizeOf(known) + signsOf(terms) <= 0

const signsOf = (terms: Term[]) => terms.reduce((sum, [, sign]) => sum + sign, 0)

/** Takes the tokens of `call(argument) FILTER (WHERE …) AS name`, with or without the filter. Returns `undefined` if only the engine can tell. */
function measure(
  [call, , argument, end, ...rest]: string[],
  terms: Term[],
  total?: number | Sum,
): string | null | undefined {
  const inputOf = ([row]: Term) => (argument === "*" ? "" : row[nameIn(argument)!])
  const test = rest[0] === "filter" ? testOf(rest.slice(3, -3), []) : () => rest.length === 2 || undefined
  const passes = ([row, , columns]: Term) => test(row, columns)
  if (end !== ")" || terms.some((term) => inputOf(term) === undefined || passes(term) === undefined)) return
  const inputs = terms.filter((term) => inputOf(term) !== null && passes(term))
  if (call === "count") return `${Math.max(0, Number(total ?? 0) + signsOf(inputs))}`
  if (call !== "sum") return
  const { sum = "0", counts = {} } = (total ?? {}) as Partial<Sum>
  const isWhole = [sum, ...inputs.map(inputOf)].every((text) => /^-?\d+$/.test(text!))
  if (!isWhole || Object.keys(counts).some((scale) => scale !== "0")) return
  if ((counts[0] ?? 0) + signsOf(inputs) === 0) return null
  return `${inputs.reduce((all, term) => all + BigInt(inputOf(term)!) * BigInt(term[1]), BigInt(sum))}`
}

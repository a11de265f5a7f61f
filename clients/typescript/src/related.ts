// Related rows. The engine sends each relation as a flat set, which the state keeps as a result of its own. They are nested
// only when the app reads them.

import type { Row } from "./api.js"
import type { QueryKey, Relation, SavedQuery, TextRow } from "./delta.js"
import type { Rows } from "./results.js"

const NONE: readonly Row[] = Object.freeze([])

/** No query's own key has a `#`. */
export const isRelationKey = (key: QueryKey): boolean => key.includes("#")

/** The key of a query's own rows, and then those of its relations. */
export const resultKeys = (key: QueryKey, saved: Pick<SavedQuery, "relations"> | undefined): QueryKey[] => [
  key,
  ...(saved?.relations ?? []).map((_, index) => `${key}#${index + 1}`),
]

/** The keys of the results that belong to a query which has all of its own. A store may have lost some. */
export function keysOfWholeQueries(results: ReadonlyMap<QueryKey, { saved: SavedQuery }>): Set<QueryKey> {
  const queries = [...results].filter(([key]) => !isRelationKey(key)).map(([key, { saved }]) => resultKeys(key, saved))
  return new Set(queries.filter((keys) => keys.every((key) => results.has(key))).flat())
}

/** The query's own rows, or those of one relation. */
interface Level {
  flat?: Rows
  nested: readonly Row[]
  /** The nested rows by the values that link them to their parents. */
  groups: ReadonlyMap<string, readonly Row[]>
  /** What each flat row was last nested as. */
  readonly known: WeakMap<Row, Row>
}

/** Nests one query's rows again and again. A row or an array is the same object as before unless something in it changed. */
export class Nest {
  readonly #levels: Level[] = []

  /** `lists` has the query's own rows, and then those of each relation. */
  rows(relations: readonly Relation[], lists: readonly Rows[]): readonly Row[] {
    const hasChanged = lists.map((flat, number) => this.#levels[number]?.flat?.rows !== flat.rows)
    // A relation's number is greater than its parent's.
    for (let number = lists.length - 1; number >= 0; number--) {
      if (!hasChanged[number]) continue
      this.#levels[number] ??= { nested: NONE, groups: new Map(), known: new WeakMap() }
      const level = this.#levels[number]!
      const flat = lists[number]!
      const own = relations[number - 1]
      level.flat = flat
      level.nested = this.#nested(level, flat, relations, number)
      if (!own) continue
      level.groups = grouped(level, flat, Object.values(own.on))
      hasChanged[own.parent] = true
    }
    return this.#levels[0]!.nested
  }

  #nested({ known }: Level, flat: Rows, relations: readonly Relation[], number: number): readonly Row[] {
    const children = relations.flatMap(({ name, parent, one, on }, index) =>
      parent === number ? [{ name, one, columns: Object.keys(on), groups: this.#levels[index + 1]!.groups }] : [],
    )
    if (children.length === 0) return flat.rows
    return flat.rows.map((row, at) => {
      const fields = children.map(({ name, one, columns, groups }) => {
        const rows = groups.get(linkOf(flat.sources[at]!.text, columns)!) ?? NONE
        return [name, one ? (rows[0] ?? null) : rows] as const
      })
      const former = known.get(row)
      if (former && fields.every(([name, value]) => former[name] === value)) return former
      const nested = { ...row, ...Object.fromEntries(fields) }
      known.set(row, nested)
      return nested
    })
  }
}

/** The engine links only columns whose values are equal exactly when their texts are. A NULL links to nothing. */
export function linkOf(text: TextRow, columns: readonly string[]): string | undefined {
  if (columns.length === 1) return text[columns[0]!] ?? undefined
  const values = columns.map((name) => text[name])
  return values.some((value) => value == null) ? undefined : values.join("\0")
}

function grouped({ nested, groups: former }: Level, flat: Rows, columns: readonly string[]): Level["groups"] {
  const groups = new Map<string, readonly Row[]>()
  for (const [at, row] of nested.entries()) {
    const link = linkOf(flat.sources[at]!.text, columns)
    if (link === undefined) continue
    const rows = groups.get(link) as Row[] | undefined
    if (rows) rows.push(row)
    else groups.set(link, [row])
  }
  for (const [link, rows] of groups) {
    const before = former.get(link)
    if (before?.length === rows.length && before.every((row, at) => row === rows[at])) groups.set(link, before)
  }
  return groups
}

// The client's state as records of text, with no I/O. README.md specifies them.
//
// Each query is a list of segments: a base with all its rows, and then the rows that have changed since. So a change
// writes one small record and the head, and a reload parses a few large ones. The head has a checksum of every query's
// segments, so whatever is lost, damaged or left from another write costs that query a download.

import { checksum } from "../checksum.js"
import type { QueryKey, ResumeToken, RowKey, SavedQuery, Table } from "../delta.js"
import { isRelationKey, keysOfWholeQueries } from "../related.js"
import type { Advance, Changes, Edit, Result, State } from "../state.js"
import { HEAD } from "./records.js"

const FORMAT = 1
/** A query that includes relations is `related`, and so is each of those. */
const KINDS = [undefined, "related", "aggregate"]
const SEGMENT_ROWS = 1000
/** When a base is followed by this many segments, they are merged. */
const MAX_LATER_SEGMENTS = 128

/** A row that has left is only its key. */
type Item = [key: RowKey, sortKey?: string, ...values: (string | null)[]]

export interface Saved {
  changes: Changes
  resume: ResumeToken
}

interface Head {
  format: number
  owner: string
  resume: ResumeToken
  queries: Listing[]
}

interface Listing {
  /** A later build gives one to a listing that this build would misread. */
  kind?: string
  key: QueryKey
  saved: SavedQuery
  table?: Table
  id: number
  base: number
  count: number
  sum: number
}

/** The first segments of a query: how many, their checksum, and their length. */
interface Extent {
  readonly count: number
  readonly sum: number
  readonly size: number
}

interface Layout {
  readonly id: number
  base: Extent
  all: Extent
  /** The rows in the segments after the base. */
  readonly later: Set<RowKey>
}

const NOTHING: Extent = { count: 0, sum: 0, size: 0 }

/** Knows what one owner's records hold, and works out the writes that bring them to the client's state. */
export class Ledger {
  /** The head that was last read or planned. With none, the next write replaces everything. */
  head?: string
  readonly #owner: string
  readonly #maxSize: number
  readonly #layouts = new Map<QueryKey, Layout>()
  readonly #unsaved = new Map<QueryKey, Set<RowKey> | "all">()
  /** The length of a row in each query that did not fit. It spares encoding the query to find that again. */
  readonly #oversized = new WeakMap<Result, number>()
  #lastId = 0

  constructor(owner: string, maxSize: number) {
    this.#owner = owner
    this.#maxSize = maxSize
  }

  /** Returns the queries that are whole. */
  read(records: ReadonlyMap<string, unknown>): Saved | undefined {
    const head = this.#headIn(records)
    if (!head) return
    const { resume, queries } = head
    const changes = new Map<QueryKey, Advance>()
    let used = 1
    for (const listing of queries) {
      const found = KINDS.includes(listing.kind) && readQuery(listing, records)
      if (!found) continue
      changes.set(listing.key, { saved: listing.saved, edits: found.edits, isWhole: true })
      this.#layouts.set(listing.key, found.layout)
      this.#lastId = Math.max(this.#lastId, listing.id)
      used += listing.count
    }
    const whole = keysOfWholeQueries(changes)
    // Only replacing everything removes the records that nothing lists.
    if (used === records.size && whole.size === changes.size) this.head = records.get(HEAD) as string
    else this.#layouts.clear()
    return { changes: new Map([...changes].filter(([key]) => whole.has(key))), resume }
  }

  /** Names the records of the queries that are open or small. It returns nothing if there are no others. */
  urgentIn(records: ReadonlyMap<string, unknown>, isOpen: (key: QueryKey) => boolean): string[] | undefined {
    const queries = this.#headIn(records)?.queries ?? []
    const urgent = queries.filter(({ key, base }) => base <= 1 || isOpen(key.split("#")[0]!))
    if (urgent.length === queries.length) return
    return urgent.flatMap(({ id, count }) => Array.from({ length: count }, (_, number) => `${id}.${number}`))
  }

  #headIn(records: ReadonlyMap<string, unknown>): Head | undefined {
    const text = records.get(HEAD)
    if (typeof text !== "string") return
    const json = text.slice(text.indexOf(" ") + 1)
    if (text !== sealed(json)) return
    const head: Head = JSON.parse(json)
    return head.format === FORMAT && head.owner === this.#owner && head.resume.version === 1 ? head : undefined
  }

  note(changes: Changes) {
    for (const [key, advance] of changes) {
      if (!this.#layouts.has(key)) continue
      const unsaved = !advance || advance.isWhole ? "all" : (this.#unsaved.get(key) ?? new Set<RowKey>())
      if (unsaved !== "all") for (const row of advance!.edits.keys()) unsaved.add(row)
      this.#unsaved.set(key, unsaved)
    }
  }

  /** Returns the records to write, and takes them for written. If they are not, the ledger must be thrown away. */
  plan(state: State): Map<string, string | null> {
    const records = new Map<string, string | null>()
    const queries: Listing[] = []
    const remove = ({ id, all }: Layout, from: number) => {
      for (let number = from; number < all.count; number++) records.set(`${id}.${number}`, null)
    }
    let room = this.#maxSize
    // The smallest come first, so that one huge query cannot crowd out a screen's worth of others.
    for (const [key, result] of [...state.results].sort(([, a], [, b]) => a.members.size - b.members.size)) {
      const { members, saved } = result
      if ((this.#oversized.get(result) ?? 0) * members.size > room) continue
      const known = this.#layouts.get(key)
      const layout = known ?? { id: ++this.#lastId, base: NOTHING, all: NOTHING, later: new Set() }
      const { kept, rows, isBase } = choose(layout, known ? this.#unsaved.get(key) : "all", result)
      const texts: string[] = []
      let all = kept
      for (let at = 0; at < rows.length && all.size <= room; at += SEGMENT_ROWS) {
        texts.push(encode(rows.slice(at, at + SEGMENT_ROWS), result, state))
        all = extended(all, texts.at(-1)!)
      }
      if (all.size > room) {
        const encoded = Math.min(members.size, isBase ? texts.length * SEGMENT_ROWS : Infinity)
        // The margin keeps a query that is near the limit from being written and removed in turn.
        this.#oversized.set(result, (1.25 * all.size) / (encoded || 1))
        continue
      }
      this.#oversized.delete(result)
      remove(layout, all.count)
      for (const [index, text] of texts.entries()) records.set(`${layout.id}.${kept.count + index}`, text)
      this.#layouts.set(key, Object.assign(layout, { all, base: isBase ? all : layout.base }))
      room -= all.size
      const table = state.rows.get(members.keys().next().value!)?.table
      const isAggregate = saved.columns.some(({ aggregate }) => aggregate)
      const kind = isAggregate ? "aggregate" : saved.relations || isRelationKey(key) ? "related" : undefined
      queries.push({ kind, key, saved, table, id: layout.id, base: layout.base.count, count: all.count, sum: all.sum })
    }
    const listed = new Set(queries.map(({ key }) => key))
    for (const [key, layout] of this.#layouts) if (!listed.has(key) && this.#layouts.delete(key)) remove(layout, 0)
    this.#unsaved.clear()
    const head: Head = { format: FORMAT, owner: this.#owner, resume: state.resume, queries }
    this.head = sealed(JSON.stringify(head))
    return records.set(HEAD, this.head)
  }
}

/** Chooses which of a query's segments stay, and which rows are written after them. */
function choose({ base, all, later }: Layout, unsaved: Iterable<RowKey> | "all" = [], { members }: Result) {
  if (unsaved !== "all") for (const key of unsaved) later.add(key)
  if (unsaved === "all" || later.size > members.size / 2) {
    later.clear()
    return { kept: NOTHING, rows: [...members.keys()], isBase: true }
  }
  const rows = [...unsaved]
  const isLong = all.count - base.count >= MAX_LATER_SEGMENTS + later.size / SEGMENT_ROWS || all.size > 2 * base.size
  return isLong && rows.length > 0 ? { kept: base, rows: [...later] } : { kept: all, rows }
}

function encode(keys: RowKey[], { members, saved }: Result, { rows }: State): string {
  const itemOf = (key: RowKey): Item => {
    const sortKey = members.get(key)
    if (sortKey === undefined) return [key]
    const item: Item = [key, sortKey]
    const { text } = rows.get(key)!
    for (const { name } of saved.columns) item.push(text[name] ?? null)
    return item
  }
  return JSON.stringify(keys.map(itemOf))
}

function readQuery({ saved, table, id, base, count, sum }: Listing, records: ReadonlyMap<string, unknown>) {
  const layout: Layout = { id, base: NOTHING, all: NOTHING, later: new Set() }
  const texts: string[] = []
  while (texts.length < count) {
    const text = records.get(`${id}.${texts.length}`)
    if (typeof text !== "string") return
    layout.all = extended(layout.all, text)
    if (texts.push(text) === base) layout.base = layout.all
  }
  if (layout.all.sum !== sum) return
  const names = saved.columns.map(({ name }) => name)
  // A copy of this has a column called `__proto__` as its own property, which an assignment would not create.
  const blank: Record<string, string | null> = Object.fromEntries(names.map((name) => [name, null]))
  const edits = new Map<RowKey, Edit>()
  for (const [number, segment] of texts.entries()) {
    for (const item of JSON.parse(segment) as Item[]) {
      if (number >= base) layout.later.add(item[0])
      if (item.length === 1) {
        edits.delete(item[0])
        continue
      }
      const text = { ...blank }
      for (let index = 0; index < names.length; index++) text[names[index]!] = item[index + 2] ?? null
      edits.set(item[0], { table: table!, text, sortKey: item[1] })
    }
  }
  return { layout, edits }
}

function extended({ count, sum, size }: Extent, text: string): Extent {
  return { count: count + 1, sum: checksum(text, sum), size: size + text.length }
}

export const sealed = (json: string): string => `${checksum(json, 0)} ${json}`

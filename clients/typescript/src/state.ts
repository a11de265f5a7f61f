// The published state: what listeners and stores see. It changes only by whole deltas.

import type { Column, Delta, QueryKey, ResumeToken, RowChange, RowKey, SavedQuery, Table, TextRow } from "./delta.js"

/** What has happened to one row of one query. An update has only the columns that changed. `null` is a deletion. */
export type Edit = { table: Table; text: TextRow; sortKey?: string } | null

/** Takes a query from the published position to another. */
export interface Advance {
  saved: SavedQuery
  edits: ReadonlyMap<RowKey, Edit>
  /** The edits are a whole result, so any other row has left. */
  isWhole: boolean
}

/** Some queries advance, and those with `null` are withdrawn. */
export type Changes = ReadonlyMap<QueryKey, Advance | null>

export interface Result {
  saved: SavedQuery
  /** Each row's sort key. */
  readonly members: Map<RowKey, string>
  /** It changes whenever one of the rows does. */
  revision: number
  /** How it differs from the revision before, if that is in few rows. */
  patch?: Patch
}

export interface Patch {
  revision: number
  rows: Map<SharedRow, RowKey>
  /** Those that have entered or moved, with their sort keys, and those that have left, with `null`. */
  moves: ReadonlyMap<RowKey, string | null>
}

/** Queries at one position agree about a row, so it is kept once, with the columns of all that hold it. */
export interface SharedRow {
  table: Table
  text: TextRow
  /** The rows that only one query holds share its array. */
  holders: readonly Result[]
}

/** With more, listing a result again is about as fast as patching it. */
const MAX_PATCH_ROWS = 1000
const NOBODY: readonly Result[] = []

export class State {
  seq = 0
  resume: ResumeToken = { version: 1 }
  readonly results = new Map<QueryKey, Result>()
  readonly rows = new Map<RowKey, SharedRow>()
  #revisions = 0

  /** Takes on a saved state. Returns false if that is not whole, in which case the caller must withdraw all of it. */
  restore({ seq, resume, rows, queries, members }: Delta): boolean {
    this.seq = seq
    this.resume = resume
    let isWhole = true
    for (const [key, { table, after }] of rows) if (after) this.rows.set(key, { table, text: after, holders: NOBODY })
    for (const [query, saved] of queries) {
      if (!saved) continue
      const result: Result = { saved, members: new Map(), revision: ++this.#revisions }
      this.results.set(query, result)
      const alone = [result]
      for (const [key, sortKey] of members.get(query) ?? []) {
        if (sortKey === null) continue
        result.members.set(key, sortKey)
        const row = this.rows.get(key)
        if (row) hold(row, alone)
        else isWhole = false
      }
    }
    return isWhole
  }

  whole(): Delta {
    const results = [...this.results]
    return {
      after: 0,
      seq: this.seq,
      resume: this.resume,
      rows: new Map(Array.from(this.rows, ([key, { table, text }]) => [key, { table, after: text }])),
      queries: new Map(results.map(([query, { saved }]) => [query, saved])),
      members: new Map(results.map(([query, { members }]) => [query, new Map(members)])),
    }
  }

  /** Returns nothing if that changes nothing. */
  apply(changes: Changes, resume: ResumeToken): Delta | undefined {
    const queries = new Map<QueryKey, SavedQuery | null>()
    const members = new Map<QueryKey, Map<RowKey, string | null>>()
    const rows = new Map<RowKey, RowChange>()
    /** The rows whose change is known only at the end. That of a row which merely arrives is known at once. */
    const touched = new Map<RowKey, RowChange>()
    const touch = (key: RowKey, { table, text }: SharedRow) =>
      touched.has(key) || touched.set(key, rows.get(key) ?? { table, before: text })

    for (const [query, advance] of changes) {
      const known = this.results.get(query)
      const result: Result | null =
        known ?? (advance && { saved: advance.saved, members: new Map<RowKey, string>(), revision: 0 })
      if (!result) continue
      const moves = new Map<RowKey, string | null>()
      const alone = [result]
      const leave = (key: RowKey) => {
        const row = this.rows.get(key)
        if (!result.members.delete(key)) return
        moves.set(key, null)
        if (!row) return
        touch(key, row)
        row.holders = row.holders.filter((holder) => holder !== result)
      }
      if (!advance || advance.isWhole) for (const key of result.members.keys()) if (!advance?.edits.get(key)) leave(key)
      for (const [key, edit] of advance?.edits ?? []) {
        if (!edit) {
          leave(key)
          continue
        }
        const held = this.rows.get(key)
        const place = held && result.members.get(key)
        const row = held ?? { table: edit.table, text: edit.text, holders: NOBODY }
        if (held) {
          touch(key, row)
          row.table = edit.table
          row.text = { ...row.text, ...edit.text }
        } else {
          this.rows.set(key, row)
          rows.set(key, { table: row.table, before: undefined, after: row.text })
        }
        if (place === undefined) hold(row, alone)
        const sortKey = edit.sortKey ?? place ?? ""
        if (sortKey === place) continue
        result.members.set(key, sortKey)
        moves.set(key, sortKey)
      }
      if (moves.size > 0) members.set(query, moves)
      if (!advance || !known || advance.saved !== known.saved) queries.set(query, advance?.saved ?? null)
      if (!advance) {
        this.results.delete(query)
        continue
      }
      if (advance.isWhole || advance.edits.size > 0) this.#revise(result, advance, moves)
      result.saved = advance.saved
      this.results.set(query, result)
    }

    for (const [key, { table, before }] of touched) {
      const row = this.rows.get(key)!
      if (row.holders.length === 0) {
        this.rows.delete(key)
        rows.set(key, { table, before })
        continue
      }
      if (before) row.text = withoutOrphans(row)
      if (before && isSame(before, row.text)) row.text = before
      else rows.set(key, { table: row.table, before, after: row.text })
    }
    if (rows.size + queries.size + members.size === 0 && isSame(resume, this.resume)) return
    this.resume = resume
    return { after: this.seq, seq: ++this.seq, resume, rows, queries, members }
  }

  #revise(result: Result, { edits, isWhole }: Advance, moves: Patch["moves"]) {
    result.patch = undefined
    if (!isWhole && edits.size <= MAX_PATCH_ROWS) {
      result.patch = { revision: result.revision, rows: new Map(), moves }
      for (const key of edits.keys()) if (this.rows.has(key)) result.patch.rows.set(this.rows.get(key)!, key)
    }
    result.revision = ++this.#revisions
  }
}

function hold(row: SharedRow, holder: readonly Result[]) {
  row.holders = row.holders.length > 0 ? row.holders.concat(holder) : holder
}

/** The columns of all the queries that hold a row. */
export function columnsOf({ holders }: SharedRow): readonly Column[] {
  const lists = new Set(holders.map(({ saved }) => saved.columns))
  if (lists.size === 1) return holders[0]!.saved.columns
  return [...new Map([...lists].flat().map((column) => [column.name, column])).values()]
}

/** Drops the columns that no holder has, since they would go stale. */
function withoutOrphans(row: SharedRow): TextRow {
  const count = Object.keys(row.text).length
  if (row.holders.some(({ saved }) => saved.columns.length === count)) return row.text
  return Object.fromEntries(columnsOf(row).map(({ name }) => [name, row.text[name] ?? null]))
}

export function isSame(a: object, b: object): boolean {
  const entries = Object.entries(a)
  return entries.length === Object.keys(b).length && entries.every(([name, value]) => value === b[name as keyof object])
}

// Writes changed rows into the app's own tables.

import { NO_NAME } from "../aggregates.js"
import type { RowChange, Table, TextRow } from "../delta.js"
import { columnBatches } from "./batches.js"
import type { OwnValues } from "./own-values.js"
import type { Statements } from "./transactions.js"

/**
 * Each table that has had a row, with a value that changes when the app creates, truncates or alters its local table.
 * It is `null` if there is no local table.
 */
export type Layouts = Record<string, { readonly table: Table; readonly layout: string | null }>

interface LocalTable {
  readonly name: string
  readonly layout: string
  /** The type of each column that can be written. It has no length, since a cast would cut a value to that silently. */
  readonly types: ReadonlyMap<string, string>
  /** The SQL for what an insert gives a column that it leaves out, if that is always the same. */
  readonly defaults: ReadonlyMap<string, string | null>
}

/** What a row had in the columns that its change lacks. `isBlank` if a new row would get the same. */
type Removed = { cells: TextRow; isBlank: (name: string) => boolean }

/** A row to insert, with the values of the app's own columns. */
type Arrival = { change: RowChange; own?: TextRow; hasStayed: boolean }

export const quote = (name: string): string => `"${name.replaceAll('"', '""')}"`

const DESCRIBE = `
  SELECT name, concat_ws(' ', c.oid, relfilenode, array_agg((attnum, attname, atttypid, atttypmod) ORDER BY attnum)) AS layout,
    json_agg(ARRAY[attname::text, format_type(atttypid, -1)]) AS types,
    json_agg(ARRAY[attname::text, CASE WHEN starts_with(adbin::text, '{CONST') THEN pg_get_expr(adbin, adrelid)
      WHEN adbin IS NULL AND attidentity = '' AND typdefault IS NULL THEN 'NULL' END]) AS defaults
  FROM unnest($1::text[]) name JOIN pg_class c ON c.oid = to_regclass(name)
    JOIN pg_attribute ON attrelid = c.oid AND attnum > 0 AND NOT attisdropped AND attgenerated = ''
    JOIN pg_type ON pg_type.oid = atttypid LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum)
  GROUP BY name, c.oid, relfilenode`

// As in Postgres's own replication, foreign keys are not checked and do not cascade, and triggers do not fire. A query
// may hold a row without its parent, and whatever Postgres's triggers did is in the rows already. But PGlite's live
// queries learn of changes by triggers.
const ACT_AS_A_REPLICA = `
  SET LOCAL session_replication_role = replica;
  DO $$ DECLARE it record; BEGIN
    FOR it IN SELECT tgrelid, tgname FROM pg_trigger WHERE starts_with(tgname, '_notify_trigger_') AND tgenabled = 'O' LOOP
      EXECUTE format('ALTER TABLE %s ENABLE ALWAYS TRIGGER %I', it.tgrelid::regclass, it.tgname);
    END LOOP;
  END $$`

export class Mirror {
  constructor(
    private readonly transaction: Statements,
    private readonly localName: (table: Table) => string | null,
    private readonly own: OwnValues,
  ) {}

  /** Returns the new layouts. A table whose layout is not the `known` one is written again from `everything`. */
  async apply(
    changes: Iterable<RowChange>,
    known: Layouts,
    everything: () => Promise<Iterable<RowChange>>,
  ): Promise<Layouts> {
    // An aggregate's groups belong to no table.
    const changed = byTable([...changes].filter(({ table }) => table.name !== NO_NAME))
    const sources = new Map(Object.entries(known).map(([id, { table }]) => [id, table]))
    for (const [id, [first]] of changed) sources.set(id, first!.table)
    const locals = await this.#describe([...sources.values()].flatMap((table) => this.localName(table) ?? []))
    await this.transaction.exec(ACT_AS_A_REPLICA)

    const layouts: Layouts = {}
    let whole: Map<string, RowChange[]> | undefined
    for (const [id, table] of sources) {
      const [name, some] = [this.localName(table), changed.get(id) ?? []]
      const local = name === null ? undefined : locals.get(name)
      if (name !== null && !local && some.some(({ after }) => after)) {
        throw new Error(`PGlite has no table ${name}: create it, or have the store's \`table\` return null for it`)
      }
      layouts[id] = { table, layout: local?.layout ?? null }
      if (!local) continue
      if (!(id in known)) await this.#refuseOtherRows(local, 0)
      const isAltered = id in known && known[id]!.layout !== local.layout
      if (isAltered) whole ??= byTable(await everything())
      const all = whole?.get(id) ?? []
      if (isAltered && (await this.#hasOnlySyncedRows(local, known[id]!.layout, some, all))) {
        // The keys of the rows that leave may no longer fit the table.
        const leaving = some.filter(({ after }) => !after)
        await this.#attempt(() => this.#replace(local, leaving))
        const changes = groupBy(
          some.filter(({ after }) => after),
          primaryKeyOf,
        )
        await this.#replace(
          local,
          all.map((row) => changes.get(primaryKeyOf(row))?.[0] ?? row),
          true,
        )
        continue
      }
      if (id in known) await this.#removeNamesakes(local, known[id]!.table, some)
      await this.#replace(local, some)
      if (!isAltered) continue
      const written = new Set(some.map(identityOf))
      await this.#replace(
        local,
        all.filter((row) => !written.has(identityOf(row))),
      )
      // A table that has been renamed in Postgres has no rows, and its local table may have another use by now.
      if (all.length > 0) await this.#refuseOtherRows(local, all.length)
    }
    return layouts
  }

  async #describe(names: string[]): Promise<Map<string, LocalTable>> {
    type Described = { name: string; layout: string; types: [string, string][]; defaults: [string, string | null][] }
    const { rows } = await this.transaction.query<Described>(DESCRIBE, [[...new Set(names)]])
    return new Map(rows.map((it) => [it.name, { ...it, types: new Map(it.types), defaults: new Map(it.defaults) }]))
  }

  /** Whether the table is empty, or is the one that the store has filled, with as many rows as it had before `some`. */
  async #hasOnlySyncedRows(
    table: LocalTable,
    former: string | null,
    some: RowChange[],
    all: RowChange[],
  ): Promise<boolean> {
    const written = all.length - some.filter(({ after }) => after).length + some.filter(({ before }) => before).length
    const count = await this.#count(table)
    return count === 0 || (count === written && oidIn(former) === oidIn(table.layout))
  }

  /**
   * Deletes every changed row before it inserts any, so that rows can swap the values of a unique index. With `isWhole`
   * it deletes all others too, whose keys a migration may have changed.
   */
  async #replace(table: LocalTable, changes: RowChange[], isWhole = false): Promise<void> {
    const rows: Arrival[] = []
    for (const alike of groupBy(changes, (change) => JSON.stringify(change.table.primaryKey)).values()) {
      for (const row of await this.#withOwnValues(table, alike)) rows.push(row)
    }
    if (isWhole) await this.transaction.exec(`DELETE FROM ${table.name}`)
    // If two own values clash in a unique index, the one that has been in the table stays.
    await this.#insertWithOwnValues(
      table,
      rows.sort((a, b) => Number(b.hasStayed) - Number(a.hasStayed)),
    )
  }

  /** An own value that breaks a constraint is dropped, or it would stop every write. Halving finds its row. */
  async #insertWithOwnValues(table: LocalTable, rows: Arrival[]): Promise<void> {
    const insert = () =>
      this.#insert(
        table,
        rows.map(({ own, change }) => ({ ...own, ...change.after })),
      )
    if (rows.every(({ own }) => !own || Object.keys(own).length === 0)) return insert()
    if (await this.#attempt(insert)) return
    if (rows.length > 1) {
      await this.#insertWithOwnValues(table, rows.slice(0, rows.length >> 1))
      return this.#insertWithOwnValues(table, rows.slice(rows.length >> 1))
    }
    const { own, change } = rows[0]!
    const [after, { primaryKey }] = [change.after!, change.table]
    await this.#insert(table, [after])
    const { source, values } = unnest(table, primaryKey)
    for (const [name, value] of Object.entries(own!).filter(([name]) => !Object.hasOwn(after, name))) {
      const sql = `UPDATE ${table.name} t SET ${quote(name)} = $${primaryKey.length + 1}::text::${table.types.get(name)}
        FROM ${source} WHERE (${primaryKey.map((name) => `t.${quote(name)}`)}) = (${values})`
      await this.#attempt(() => this.transaction.query(sql, [...primaryKey.map((name) => [after[name]]), value]))
    }
  }

  /** Returns false, and changes nothing, if the work fails. */
  async #attempt(work: () => Promise<unknown>): Promise<boolean> {
    await this.transaction.exec("SAVEPOINT attempt")
    const hasWorked = await work().then(
      () => true,
      () => false,
    )
    await this.transaction.exec(`${hasWorked ? "" : "ROLLBACK TO attempt;"} RELEASE attempt`)
    return hasWorked
  }

  async #insert(table: LocalTable, rows: TextRow[]): Promise<void> {
    const columnsOf = (row: TextRow) => [...table.types.keys()].filter((name) => Object.hasOwn(row, name))
    for (const alike of groupBy(rows, (row) => JSON.stringify(columnsOf(row))).values()) {
      const columns = columnsOf(alike[0]!)
      const { source, values } = unnest(table, columns)
      const sql = `INSERT INTO ${table.name} (${columns.map(quote)}) OVERRIDING SYSTEM VALUE SELECT ${values} FROM ${source}`
      for (const batch of columnBatches(alike.map((row) => columns.map((name) => row[name])))) {
        await this.transaction.query(sql, batch)
      }
    }
  }

  /** Deletes the changed rows, and returns those to insert. Columns that no query has had are the app's own. */
  async #withOwnValues(table: LocalTable, changes: RowChange[]): Promise<Arrival[]> {
    const removed = await this.#remove(table, changes)
    const [staying, leaving] = [new Map<RowChange, TextRow>(), new Map<string, TextRow>()]
    for (const [index, { cells, isBlank }] of removed) {
      const change = changes[index]!
      const own = Object.entries(cells).filter(([name]) => !Object.hasOwn(change.before ?? change.after!, name))
      if (change.after && !this.own.areAnothers) staying.set(change, Object.fromEntries(own))
      else if (own.some(([name]) => !isBlank(name))) leaving.set(identityOf(change), Object.fromEntries(own))
    }
    await this.own.putAside(table.name, leaving)
    const arriving = changes.filter((change) => change.after && !staying.has(change))
    const returned = await this.own.takeBack(table.name, arriving.map(identityOf))
    return changes
      .filter(({ after }) => after)
      .map((change) => ({
        change,
        own: staying.get(change) ?? returned.get(identityOf(change)),
        hasStayed: staying.has(change),
      }))
  }

  /** Under a new primary key, a row can have the `RowKey` that another had. That other is found by the `former` key. */
  async #removeNamesakes(local: LocalTable, former: Table, changes: RowChange[]): Promise<void> {
    const replaced = changes
      .filter(({ table, before, after }) => before && after && table.primaryKey.some((it) => before[it] !== after[it]))
      .map(({ before }) => ({ table: former, before }))
    if (replaced.length > 0 && former.primaryKey.every((it) => local.types.has(it))) await this.#remove(local, replaced)
  }

  /** The changes have one primary key. Returns the values that they would not restore, by the index of the change. */
  async #remove(table: LocalTable, changes: RowChange[]): Promise<Map<number, Removed>> {
    const { primaryKey } = changes[0]!.table
    const lacking = primaryKey.find((name) => !table.types.has(name))
    if (lacking) throw new Error(`PGlite's table ${table.name} needs the column ${quote(lacking)}, of the primary key`)
    const others = [...table.types.keys()].filter((name) =>
      changes.some(({ before, after }) => !Object.hasOwn((after ?? before)!, name)),
    )
    const blanks = others.map((name) => {
      const usual = table.defaults.get(name)
      return usual ? `t.${quote(name)}::text IS NOT DISTINCT FROM (${usual})::text` : "false"
    })
    const { source, values } = unnest(table, primaryKey)
    const sql = `DELETE FROM ${table.name} t USING ${source} WHERE (${primaryKey.map((name) => `t.${quote(name)}`)}) = (${values})
      RETURNING given.place::int, to_json(ARRAY[${others.map((name) => `t.${quote(name)}::text`)}]::text[]) AS texts,
        to_json(ARRAY[${blanks}]::bool[]) AS blanks`
    const keys = changes.map(({ before, after }) => primaryKey.map((name) => (after ?? before)![name]))
    const removed = new Map<number, Removed>()
    let first = 0
    for (const batch of columnBatches(keys)) {
      type Returned = { place: number; texts: (string | null)[]; blanks: boolean[] }
      for (const { place, texts, blanks } of (await this.transaction.query<Returned>(sql, batch)).rows) {
        const cells = Object.fromEntries(others.map((name, index) => [name, texts[index] ?? null]))
        removed.set(first + place - 1, { cells, isBlank: (name) => blanks[others.indexOf(name)]! })
      }
      first += batch[0]!.length
    }
    return removed
  }

  /** Nothing would ever remove a row that the store did not write, and it may be the app's only copy. */
  async #refuseOtherRows(table: LocalTable, expected: number): Promise<void> {
    if ((await this.#count(table)) !== expected)
      throw new Error(`PGlite's table ${table.name} has rows that were not synced: delete them`)
  }

  async #count({ name }: LocalTable): Promise<number> {
    return (await this.transaction.query<{ count: number }>(`SELECT count(*)::int FROM ${name}`)).rows[0]!.count
  }
}

const oidIn = (layout: string | null) => layout?.split(" ")[0]

const primaryKeyOf = ({ table, after }: RowChange) => JSON.stringify(table.primaryKey.map((name) => after![name]))

/** Names a row among those of all tables, whichever local table it is in. */
const identityOf = ({ table, before, after }: RowChange) =>
  JSON.stringify([table.schema, table.name, ...table.primaryKey.map((name) => [name, (after ?? before)![name]])])

/** The SQL that reads a parameter for each of these columns as rows, and that gives their values the columns' types. */
function unnest(table: LocalTable, columns: readonly string[]): { source: string; values: string } {
  const [parameters, names] = [columns.map((_, at) => `$${at + 1}::text[]`), columns.map((_, at) => `c${at}`)]
  return {
    source: `unnest(${parameters}) WITH ORDINALITY given(${names}, place)`,
    values: columns.map((name, at) => `given.c${at}::${table.types.get(name)}`).join(),
  }
}

const byTable = (changes: Iterable<RowChange>) =>
  groupBy(changes, ({ table }) => JSON.stringify([table.schema, table.name]))

function groupBy<Item>(items: Iterable<Item>, keyOf: (item: Item) => string): Map<string, Item[]> {
  const groups = new Map<string, Item[]>()
  for (const item of items) {
    const key = keyOf(item)
    if (groups.has(key)) groups.get(key)!.push(item)
    else groups.set(key, [item])
  }
  return groups
}

// Writes changed rows into the app's own tables.

import { NO_NAME } from "../aggregates.js"
import type { RowChange, Table, TextRow } from "../delta.js"
import { columnBatches } from "./batches.js"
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
}

export const quote = (name: string): string => `"${name.replaceAll('"', '""')}"`

const DESCRIBE = `
  SELECT name, concat_ws(' ', c.oid, relfilenode, array_agg((attnum, attname, atttypid, atttypmod) ORDER BY attnum)) AS layout,
    json_agg(ARRAY[attname::text, format_type(atttypid, -1)]) AS types
  FROM unnest($1::text[]) name JOIN pg_class c ON c.oid = to_regclass(name)
    JOIN pg_attribute ON attrelid = c.oid AND attnum > 0 AND NOT attisdropped AND attgenerated = ''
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
      await this.#replace(local, all)
      // A table that has been renamed in Postgres has no rows, and its local table may have another use by now.
      if (all.length > 0) await this.#refuseOtherRows(local, all.length)
    }
    return layouts
  }

  async #describe(names: string[]): Promise<Map<string, LocalTable>> {
    type Described = { name: string; layout: string; types: [string, string][] }
    const { rows } = await this.transaction.query<Described>(DESCRIBE, [[...new Set(names)]])
    return new Map(rows.map((table) => [table.name, { ...table, types: new Map(table.types) }]))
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
    const rows: TextRow[] = []
    for (const alike of groupBy(changes, (change) => JSON.stringify(change.table.primaryKey)).values()) {
      const removed = await this.#remove(table, alike)
      alike.forEach(({ before = {}, after }, index) => {
        // Columns that no query has had are the app's own, and keep their values.
        const own = Object.entries(removed.get(index) ?? {}).filter(([name]) => !Object.hasOwn(before, name))
        if (after) rows.push({ ...Object.fromEntries(own), ...after })
      })
    }
    if (isWhole) await this.transaction.exec(`DELETE FROM ${table.name}`)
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

  /** Under a new primary key, a row can have the `RowKey` that another had. That other is found by the `former` key. */
  async #removeNamesakes(local: LocalTable, former: Table, changes: RowChange[]): Promise<void> {
    const replaced = changes
      .filter(({ table, before, after }) => before && after && table.primaryKey.some((it) => before[it] !== after[it]))
      .map(({ before }) => ({ table: former, before }))
    if (replaced.length > 0 && former.primaryKey.every((it) => local.types.has(it))) await this.#remove(local, replaced)
  }

  /** The changes have one primary key. Returns the values that they would not restore, by the index of the change. */
  async #remove(table: LocalTable, changes: RowChange[]): Promise<Map<number, TextRow>> {
    const { primaryKey } = changes[0]!.table
    const lacking = primaryKey.find((name) => !table.types.has(name))
    if (lacking) throw new Error(`PGlite's table ${table.name} needs the column ${quote(lacking)}, of the primary key`)
    const others = [...table.types.keys()].filter((name) =>
      changes.some(({ after }) => after && !Object.hasOwn(after, name)),
    )
    const { source, values } = unnest(table, primaryKey)
    const sql = `DELETE FROM ${table.name} t USING ${source} WHERE (${primaryKey.map((name) => `t.${quote(name)}`)}) = (${values})
      RETURNING given.place::int, to_json(ARRAY[${others.map((name) => `t.${quote(name)}::text`)}]::text[]) AS texts`
    const keys = changes.map(({ before, after }) => primaryKey.map((name) => (after ?? before)![name]))
    const removed = new Map<number, TextRow>()
    let first = 0
    for (const batch of columnBatches(keys)) {
      const { rows } = await this.transaction.query<{ place: number; texts: (string | null)[] }>(sql, batch)
      for (const { place, texts } of rows) {
        removed.set(first + place - 1, Object.fromEntries(others.map((name, index) => [name, texts[index] ?? null])))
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

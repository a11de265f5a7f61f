// Keeps what the app has written to its own columns while their row is in no query, so that it returns with the row.

import type { ResumeToken, TextRow } from "../delta.js"
import { columnBatches } from "./batches.js"
import type { Statements } from "./transactions.js"

/** The `user` of every token that is not a JWT. */
const UNNAMED = "[null,null]"

/** A token's subject outlasts every session. It is empty if nothing says who the user is. */
const ownerOf = ({ user, account }: ResumeToken): string => (user && user !== UNNAMED ? user : (account ?? ""))

export const createOwnValues = (schema: string): string => `
  CREATE TABLE IF NOT EXISTS ${schema}.own (key text NOT NULL, owner text NOT NULL, relation oid NOT NULL, cells jsonb);
  CREATE INDEX IF NOT EXISTS own_key ON ${schema}.own USING hash (key)`

export class OwnValues {
  readonly #table: string
  readonly #former: string
  readonly #present: string

  /** The transaction takes the store from the state `former` to `present`. */
  constructor(
    private readonly transaction: Statements,
    schema: string,
    former: ResumeToken,
    present: ResumeToken,
  ) {
    this.#table = `${schema}.own`
    this.#former = ownerOf(former)
    this.#present = ownerOf(present)
  }

  /** Whether the values that are in the app's tables belong to somebody else than the new rows do. */
  get areAnothers(): boolean {
    return this.#former !== "" && this.#former !== this.#present
  }

  /** Takes each row's key and values. A column's number is kept too, by which it is found if the app renames it. */
  async putAside(localName: string, rows: ReadonlyMap<string, TextRow>): Promise<void> {
    const sql = `INSERT INTO ${this.#table} SELECT given.key, $3, $4::text::regclass,
        (SELECT jsonb_agg(jsonb_build_object('name', attname, 'number', attnum, 'value', cell.value))
         FROM jsonb_each_text(given.cells::jsonb) cell JOIN pg_attribute ON attrelid = $4::text::regclass AND attname = cell.key)
      FROM unnest($1::text[], $2::text[]) given(key, cells)`
    for (const batch of columnBatches(Array.from(rows, ([key, cells]) => [key, JSON.stringify(cells)]))) {
      await this.transaction.query(sql, [...batch, this.#former, localName])
    }
  }

  /** Leaves out a value that its column's type no longer takes. */
  async takeBack(localName: string, keys: readonly string[]): Promise<Map<string, TextRow>> {
    const sql = `DELETE FROM ${this.#table} own WHERE key = ANY ($1::text[]) AND owner IN ($2, '') RETURNING key,
      (SELECT json_object_agg(attname, value) FROM jsonb_to_recordset(cells) cell(name text, number int, value text)
       JOIN pg_attribute ON attrelid = $3::text::regclass AND CASE relation WHEN attrelid THEN attnum = number ELSE attname = name END
       WHERE CASE WHEN NOT attisdropped THEN coalesce(pg_input_is_valid(value, format_type(atttypid, atttypmod)), NOT attnotnull) END
      ) AS cells`
    const found = new Map<string, TextRow>()
    for (const [batch] of columnBatches(keys.map((key) => [key]))) {
      type Found = { key: string; cells: TextRow | null }
      const { rows } = await this.transaction.query<Found>(sql, [batch, this.#present, localName])
      for (const { key, cells } of rows) found.set(key, cells ?? {})
    }
    return found
  }

  async erase(): Promise<void> {
    await this.transaction.exec(`TRUNCATE ${this.#table}`)
  }
}

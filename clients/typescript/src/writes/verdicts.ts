// On the API's side: the only errors that refuse a write. Any other may be mended by a deploy or an operator, however long
// that takes, so the write is kept.

import { Refusal } from "./api.js"
import type { Connection } from "./connection.js"

/** What node-postgres says of an error. */
export interface Failure {
  name?: string
  message?: string
  code?: string
  severity?: string
  routine?: string
  where?: string
  detail?: string
  schema?: string
  column?: string
  constraint?: string
  cause?: Failure
}

/** An error as Postgres sent it, with its statement if that is known. */
export interface Rejection extends Failure {
  sent?: { text: string; values: readonly unknown[] }
}

const [NOT_NULL, UNIQUE, CHECK, TOO_LONG] = ["23502", "23505", "23514", "22001"]
/** Integrity constraints, and a view's `CHECK OPTION`. */
const CONSTRAINT = /^(23...|44000)$/
/** Types such as `ltree` report a bad value as a syntax error. */
const BAD_VALUE = /^(22...|42601)$/
/** No text or JSON in Postgres has a NUL, or half of an emoji. */
const UNSTORABLE = [
  { error: /^(22021 .*0x00|22P05 .*\\u0000)/s, character: /\0/ },
  { error: /^22P02 .*surrogate/s, character: /\p{Surrogate}/u },
]
const PARAMETER = /portal.* parameter \$(\d+)/

/** An app may have a second copy of this package, whose class is another. */
export const isRefusal = (error: unknown): error is Refusal =>
  error instanceof Refusal || (error as Failure | undefined)?.name === "Refusal"

/** A query builder may have wrapped Postgres's error. Other services' errors have codes too, but no severity. */
export const rejectionIn = (error: Failure | undefined): Rejection | undefined =>
  [error?.cause, error].find((it) => it?.severity && typeof it.code === "string")

/** Whether a constraint, or a column's type, has judged values that the write itself has brought. */
export async function isVerdict(rejection: Rejection, args: unknown, database: Connection): Promise<boolean> {
  const { code = "", routine, message = "", where = "", detail = "", constraint, sent } = rejection
  // A trigger that is a constraint says so by its code. Any other `RAISE` may be about maintenance, or a late migration.
  if (routine === "exec_stmt_raise") return CONSTRAINT.test(code)
  const own = fieldsIn(args)
  const value = sent?.values[Number(PARAMETER.exec(where)?.[1]) - 1]
  // A domain names no column, but the parameter.
  if (code === NOT_NULL) return value === null ? own.some(([, it]) => it === null) : isOwnNull(rejection, own)
  if (code === UNIQUE) return !(await isFromSequence(rejection, own, database))
  // A row for which there is no partition has broken no constraint.
  if (code === CHECK) return constraint !== undefined
  if (CONSTRAINT.test(code)) return true
  if (code === TOO_LONG) {
    const limit = Number(/\((\d+)\)/.exec(message)?.[1])
    return own.some(([, value]) => typeof value === "string" && value.length > limit)
  }
  if (routine === "apply_typmod") return isOwnOverflow(rejection, own)
  const { character } = UNSTORABLE.find(({ error }) => error.test(`${code} ${message} ${detail}`)) ?? {}
  if (character) return own.some(([name, it]) => character.test(`${name} ${typeof it === "string" ? it : ""}`))
  // An enum may be about to gain the label.
  if (!BAD_VALUE.test(code) || routine === "enum_in") return false
  // Types quote the value that they cannot read, wherever that has come from.
  const isQuoted = (it: unknown) => code.startsWith("22") && message.includes(`"${textOf(it)}"`)
  return own.some(([, it]) => isQuoted(it) || (value !== undefined && textOf(it) === textOf(value)))
}

type Field = [name: string, value: unknown]

/** The arguments, and all that is in them. */
function fieldsIn(args: unknown): Field[] {
  const [fields, seen]: [Field[], Set<unknown>] = [[["", args]], new Set()]
  for (const [, value] of fields) {
    if (typeof value !== "object" || !value || seen.has(value)) continue
    seen.add(value)
    for (const field of Object.entries(value)) fields.push(field)
  }
  return fields
}

const textOf = (value: unknown) => (typeof value === "object" ? JSON.stringify(value) : `${value}`)

const lettersOf = (name: string) => name.toLowerCase().replaceAll("_", "")

/** A column that the statement leaves out, or for which the write has no field, is ahead of the API or of the client. */
function isOwnNull({ column, sent }: Rejection, own: Field[]): boolean {
  const nulls = own.flatMap(([name, value]) => (value === null ? lettersOf(name) : []))
  if (!column || nulls.length === 0) return false
  if (nulls.includes(lettersOf(column))) return true
  const values = sent?.values ?? []
  return names(sent, column) && values.includes(null) && !values.includes(undefined) && nulls.some(Boolean)
}

/** Whether the statement had one of the write's numbers that is too large for a `numeric(precision, scale)`. */
function isOwnOverflow({ detail = "", sent }: Rejection, own: Field[]): boolean {
  const [precision, scale] = Array.from(detail.matchAll(/-?\d+/g), Number) as [number, number]
  const isTooLarge = (it: unknown) => Math.round(Math.abs(Number(textOf(it))) * 10 ** scale) >= 10 ** precision
  const given = new Set(fieldsIn(sent?.values).map(([, it]) => textOf(it)))
  return own.some(([, it]) => isTooLarge(it) && given.has(textOf(it)))
}

/** Whether a statement names a column, other than to return it. */
const names = (sent: Rejection["sent"], column: string): boolean =>
  sent?.text
    .toLowerCase()
    .replace(/\breturning\b.*/s, "")
    .split(/\W+/)
    .includes(column.toLowerCase()) === true

/** Whether a duplicate key came from a sequence, which can be behind its table after an import. */
async function isFromSequence(rejection: Rejection, own: Field[], database: Connection): Promise<boolean> {
  const { schema, constraint, detail = "", sent } = rejection
  const { rows } = await database.query(
    `SELECT attname FROM pg_index i JOIN pg_class c ON c.oid = i.indexrelid JOIN pg_namespace n ON n.oid = c.relnamespace
     JOIN pg_attribute a ON a.attrelid = i.indrelid AND a.attnum = ANY (i.indkey)
     LEFT JOIN pg_attrdef d ON (d.adrelid, d.adnum) = (a.attrelid, a.attnum)
     WHERE (n.nspname, c.relname) = ($1, $2) AND (a.attidentity <> '' OR pg_get_expr(d.adbin, d.adrelid) LIKE 'nextval(%')`,
    [schema, constraint],
  )
  const key = /\)=\((.*)\)/s.exec(detail)?.[1]?.split(", ")
  const isGiven = key?.every((part) => own.some(([, it]) => textOf(it) === part))
  return rows.some(({ attname }) => !(isGiven && names(sent, `${attname}`)))
}

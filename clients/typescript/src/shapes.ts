// The types of an app's named shapes. `sharedview types` prints a file that fills `Shapes` in.

import type { Narrowing, QueryOptions, Row, Value } from "./api.js"
import type { Shapes } from "./index.js"

type Part<Name, Key extends string, Otherwise> = Name extends keyof Shapes
  ? Shapes[Name] extends Record<Key, infer Found>
    ? Found
    : Otherwise
  : Otherwise

/** The name of any shape. It is any string unless the app has the output of `sharedview types`. */
export type ShapeName = [keyof Shapes] extends [never] ? string : keyof Shapes

/** One row of a named shape. */
export type RowOf<Name> = Part<Name, "row", Row>

/** The columns of its primary key. */
export type KeyOf<Name> = Pick<RowOf<Name>, Part<Name, "key", string> & keyof RowOf<Name>>

/** Its `request` values. */
export type ParamsOf<Name> = Part<Name, "params", Readonly<Record<string, Value>>>

export type KnownName = keyof Shapes

/** A query whose type of row is given by hand can have any name. */
export type OtherName<T> = [KnownName] extends [never] ? string : Row extends T ? never : string

type RelationsOf<Name> = Part<Name, "relations", Record<never, never>>
type Target<Relation> = Relation extends { shape: infer Name } ? Name : never

type IncludeOf<Name> = {
  readonly [Key in keyof RelationsOf<Name>]?:
    | boolean
    | (Narrowing & { include?: IncludeOf<Target<RelationsOf<Name>[Key]>> })
}

/** What a query of that shape can ask for. */
export type OptionsOf<Name> = QueryOptions &
  Narrowing &
  (string extends keyof ParamsOf<Name> ? { params?: Record<string, never> } : { params: ParamsOf<Name> }) & {
    include?: IncludeOf<Name>
    groupBy?: readonly ((keyof RowOf<Name> & string) | `"${keyof RowOf<Name> & string}"` | Aliased<string>)[]
    select?: Readonly<Record<string, string>>
  }

/** The shapes that have no `request` values, and so need no options. */
export type PlainName = { [Name in KnownName]: string extends keyof ParamsOf<Name> ? Name : never }[KnownName]

/** One of the `rows` of such a query. */
export type ResultOf<Name, Options = never> = [Options] extends [never]
  ? RowOf<Name>
  : Options extends { groupBy: unknown } | { select: unknown }
    ? Flat<Parsed<Group<RowOf<Name>, Options>, Options>>
    : Nested<Name, Options, Options>

type Flat<Parts> = { readonly [Key in keyof Parts]: Parts[Key] } & {}

type Parsed<Columns, Options> = Options extends { raw: true }
  ? { [Key in keyof Columns]: null extends Columns[Key] ? string | null : string }
  : Columns

type Nested<Name, Choice, Options> = Choice extends { include: infer Include }
  ? Flat<
      Parsed<RowOf<Name>, Options> & {
        [Key in keyof Include & keyof RelationsOf<Name>]: Related<RelationsOf<Name>[Key], Include[Key], Options>
      }
    >
  : Parsed<RowOf<Name>, Options>

type Related<Relation, Choice, Options> = Choice extends false | undefined
  ? undefined
  : Relation extends { one: true }
    ? Nested<Target<Relation>, Choice, Options> | null
    : readonly Nested<Target<Relation>, Choice, Options>[]

type Aliased<Name extends string> = `${string} ${"AS" | "as"} ${Name}`
type Unquoted<Sql> = Sql extends `"${infer Name}"` ? Name : Sql

type Group<Columns, Options> = (Options extends { groupBy: readonly (infer Key)[] }
  ? Pick<Columns, Unquoted<Key> & keyof Columns> & {
      [Item in Key & string as Item extends Aliased<infer As> ? Unquoted<As> : never]: unknown
    }
  : unknown) &
  (Options extends { select: infer Select } ? { [Key in keyof Select]: Measure<Columns, Select[Key]> } : unknown)

/** As in Postgres, the sum of an `int4` is an `int8`, and any other sum or average is a `numeric`, which stays text. */
type Measure<Columns, Sql> = Sql extends `${infer Call}(${infer Argument})`
  ? Lowercase<Call> extends "count"
    ? bigint
    : Unquoted<Argument> extends infer Input extends keyof Columns
      ? Lowercase<Call> extends "min" | "max"
        ? Columns[Input] | null
        : ([Lowercase<Call>, NonNullable<Columns[Input]>] extends ["sum", number] ? bigint : string) | null
      : unknown
  : unknown

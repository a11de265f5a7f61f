// The types of an app's named shapes. `sharedview types` prints a file that fills `Shapes` in.

import type { Narrowing, QueryOptions, Row, Value } from "./query-options.js"

/** The app's named shapes, by name. The file that `sharedview types` prints adds them. */
// biome-ignore lint/suspicious/noEmptyInterface: only an interface can be added to.
export interface Shapes {}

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

/** TypeScript looks for no unknown properties in options whose type it infers. This refuses those relations and parameters. */
export type Checked<Name, Options> = Options &
  KnownRelations<Name, Options> &
  (Options extends { params?: infer Given } ? { params?: Only<Given, ParamsOf<Name>> } : unknown)

type Only<Given, Known> = { readonly [Key in Exclude<keyof Given, keyof Known>]?: never }

type KnownRelations<Name, Choice> = Choice extends { include?: infer Given }
  ? {
      include?: {
        [Key in keyof Given]: Key extends keyof RelationsOf<Name>
          ? KnownRelations<Target<RelationsOf<Name>[Key]>, Given[Key]>
          : never
      }
    }
  : unknown

/** The shapes that have no `request` values, and so need no options. */
export type PlainName = { [Name in KnownName]: string extends keyof ParamsOf<Name> ? Name : never }[KnownName]

/** One of the `rows` of such a query. */
export type ResultOf<Name, Options = never> = [Options] extends [never]
  ? RowOf<Name>
  : Options extends { groupBy: unknown } | { select: unknown }
    ? Flat<Parsed<Group<Name, Options>, Options>>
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

type Group<Name, Options, Columns = RowOf<Name>> = (Options extends { groupBy: readonly (infer Key)[] }
  ? Pick<Columns, Unquoted<Key> & keyof Columns> & {
      [Item in Key & string as Item extends Aliased<infer As> ? Unquoted<As> : never]: unknown
    }
  : unknown) &
  (Options extends { select: infer Select } ? { [Key in keyof Select]: Measure<Name, Select[Key]> } : unknown)

type Measure<Name, Sql> = Sql extends `${infer Call}(${infer Argument})`
  ? Lowercase<Call> extends "count"
    ? Part<Name, "count", bigint>
    : Unquoted<Argument> extends infer Input extends keyof RowOf<Name>
      ? Lowercase<Call> extends "min" | "max"
        ? Total<Part<Name, "extreme", unknown>, Input, RowOf<Name>[Input]> | null
        : Total<Part<Name, Lowercase<Call>, Unparsed<RowOf<Name>, Lowercase<Call>>>, Input> | null
      : unknown
  : unknown

type Total<Totals, Input, Otherwise = unknown> = Input extends keyof Totals ? Totals[Input] : Otherwise

/** With no parsers, the sum of an `int4` is a `bigint`. Any other sum or average is a `numeric` or an interval, and stays text. */
type Unparsed<Columns, Call> = {
  [Key in keyof Columns]: [Call, NonNullable<Columns[Key]>] extends ["sum", number] ? bigint : string
}

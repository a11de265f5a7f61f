// The types of an app's named shapes. `sharedview types` prints a file that fills `Shapes` in.

import type { Row, Value } from "./api.js"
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

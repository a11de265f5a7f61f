# An imported function changed a collation

A model's review of the permissions at `e2cbe868` found it. It has no script.

## How it showed

`upper(f(name))`, where `f` returns its argument with a `COLLATE`, showed a row that Postgres hides.

## Cause

A call gives all its parameters and its result one collation, which comes from its arguments. Once the function is written out, each part keeps its own.

## Fix

The stored trees show whether a function is given, or may return, text in a collation other than the database's. If so, the table is imported only if every operation on text in its filter is one that ignores collations, such as `=`.

## Cost

The rule is for the whole filter, so a table can be left out for an ordering that has nothing to do with that function.

## Test

`a_function_is_written_out_only_if_its_parameters_keep_their_meaning`, in [`imported.rs`](../../crates/sharedview/tests/protocol/shape_tools/imported.rs), fails on the program of `e2cbe868`.

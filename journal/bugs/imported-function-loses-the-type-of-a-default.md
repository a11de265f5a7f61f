# An imported function lost the type of a default

A model's review of the permissions at `e2cbe868` found it. Its script is `permissions/imported-function-loses-the-type-of-a-default`.

## How it showed

`day date DEFAULT now()` became an instant, and a `citext` whose default was text was compared by case. Both showed hidden rows.

## Cause

`pg_get_function_arg_default` leaves out the cast that Postgres added, and the import pasted its text in.

## Fix

Postgres parses each default with a cast to its parameter's type, and its operators are compared with the stored ones. See [the design](../design/imported-policies.md).

## Cost

A table is left out if a filter cannot have that cast, as with `now()::date`.

## Test

`a_function_is_written_out_only_if_its_parameters_keep_their_meaning`, in [`imported.rs`](../../crates/sharedview/tests/protocol/shape_tools/imported.rs), fails on the program of `e2cbe868`.

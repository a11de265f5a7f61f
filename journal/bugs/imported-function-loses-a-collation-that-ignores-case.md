# An imported function lost a collation that ignores case

A model found it in a second reading of the fixes to permissions. Its script is `second-reading/imported-function-loses-a-collation-that-ignores-case`.

## How it showed

A policy gave a function two columns, of which one had a nondeterministic collation. Postgres then compared the other without regard to case too. The shape did not, so `ann` got a row that was blocked for `Ann`.

## Cause

The import took `=` and `LIKE` to be the same in every collation. That holds only for deterministic ones.

## Fix

A table is left out if a function changes a collation, and its policies use one that is not deterministic.

## Cost

A few such policies would have been exact.

## Test

`a_function_is_not_written_out_of_a_collation_that_ignores_case`, in [`imported.rs`](../../crates/sharedview/tests/protocol/shape_tools/imported.rs).

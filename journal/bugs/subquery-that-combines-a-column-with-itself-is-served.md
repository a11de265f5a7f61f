# A subquery that combined a column with itself was served

A model found it in a second reading of the fixes to permissions. Its script is `second-reading/subquery-that-combines-a-column-with-itself-is-served`.

## How it showed

`(m.rights & rights) <> 0`, `m.rights - rights >= 0` and `strpos(path, m.path) = 1`, where the outer table's column was meant, gave every row to any member.

## Cause

The rule against such slips looked only across the two sides of a comparison.

## Fix

A comparison is also refused if one side names a column both with and without its table.

## Cost

Such an expression must be written in one way throughout.

## Test

`any_comparison_that_was_meant_for_the_outer_table_is_refused`, in [`permissions.rs`](../../crates/query/tests/query/permissions.rs).

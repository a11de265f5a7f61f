# A subquery that compared a column with itself was served

A model's review of the permissions at `e2cbe868` found it. Its script is `permissions/subquery-that-compares-a-column-with-itself-is-served`.

## How it showed

`m.team_id = team_id OR m.is_admin` and `m.clearance >= clearance`, where the outer table's column was meant, passed `shapes check` and opened other teams' rows.

## Cause

The rule looked only at equalities under nothing but `AND`, since only those can be left by a migration that captures a name. It did not look for slips.

## Fix

Every comparison in a subquery is refused if one side has an unqualified column, and the other has the same column, or a qualified column of the same table.

## Cost

`m.starts < ends` must now be written with both tables. Two different columns that are both unqualified, as in `starts < ends`, are still accepted outside such equalities.

## Test

`any_comparison_that_was_meant_for_the_outer_table_is_refused`, in [`permissions.rs`](../../crates/query/tests/query/permissions.rs).

## Second reading

Another model ran 17 conditions through `shapes check`, before and after. [A slip within one side](subquery-that-combines-a-column-with-itself-is-served.md) was still served, and is now refused. `path = lower(path)` is refused although it can be meant, and `m.rank >= m.rank` is accepted.

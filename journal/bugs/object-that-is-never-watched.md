# A table's new type or partition could go unwatched

## How it showed

We found both cases by reading, after [a like bug](migration-that-commits-during-a-check.md), and then provoked them. A later migration of that type or partition, which no trigger announced, was not found by the check.
In the tests, commits were passed on after a hidden rename of a label, and a row that was written while a partition was unlogged was lost.

## Cause

A table's objects are listed again only when one that is already watched has a new version.

- `watch` listed the objects in one statement, and read their versions in the next. If a migration gave the table a type in between, its versions were recorded and its type was not.
- Without event triggers, a check adopts new partitions after `watch`, and counted on its write to `followed` to have them watched next time. But the check of a join has already written that row, so another write could give it back the same `xmin`.
  It took a new partition and a `GRANT` on the schema, both between a join and its check.

## Fix

`dependency_versions` reads the objects and their versions from one snapshot. `adopt_partitions` marks the table as changed. Neither has a cost.

## Tests

`a_type_that_a_table_gains_during_a_check_is_watched` and `so_is_a_partition_that_the_check_of_a_join_adopts`, in [`overtaken.rs`](../../crates/postgres/tests/source/overtaken.rs).

# `explain` suggested an index that Postgres refuses

Found by a model's test of the operator's tools at `e2cbe868`. Its script is `maintenance/explain-suggests-an-index-that-postgres-refuses`.

## How it showed

For a partitioned table, it printed `CREATE INDEX CONCURRENTLY`.

## Cause

There was one form of statement for every table.

## Fix

`explain` and `shapes check` print a concurrent index for each partition, and then a plain one for the table, which adopts them. They read the partitions from `pg_inherits`, since `pg_partition_tree` waits for locks.

The first version printed them on one line. Its test passed, and the script did not, since Postgres runs such a line as one transaction. `shapes check` still has one line for each finding.

## Test

`postgres_accepts_the_indexes_that_are_suggested_for_a_partitioned_table` in `crates/sharedview/tests/protocol/shape_tools.rs` runs the statements. It failed before.

## Cost

Each command runs one more query.

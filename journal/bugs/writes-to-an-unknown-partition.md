# Rows of a partition that the engine had not prepared stayed for good

## How it showed

`source/partition-emptied-in-its-own-transaction` and `promises/hidden-partition-leaves-phantom-rows`. Clients got rows that the table never had at any commit.

## Cause

The stream names a partition before its first change, but that was checked only without event triggers, and only against the present members. A partition that is truncated by the transaction that made it keeps its file,
so it was adopted as one that had never had a row.

## Fix

Every such write is checked, with or without triggers, against the members at the position of its commit. A member records when it was prepared, and the triggers record when they saw one removed.
If the writer is not visible yet, the check waits, since that transaction may have announced the partition.

## Cost

Every client refetches after such a write. With event triggers, the stream now makes one call for each partition that Postgres announces. The schema has two more columns.

## Tests

In `crates/postgres/tests/source/passing.rs`: `rows_that_were_truncated_with_their_new_partition_are_not_passed_on`, `nothing_is_passed_on_of_a_partition_that_the_triggers_did_not_see` and, against needless refetches,
`a_partition_that_the_triggers_saw_come_and_go_costs_only_its_table`.

## Second reading

`is_known_write` was read against a lagging stream, rejoins, a partition that moves to another table, and an upgrade. Three sessions ran random attaches, detaches, drops, rollbacks and writes beside rejoins, on Postgres 15 and 18.
No write was taken for an unknown one.

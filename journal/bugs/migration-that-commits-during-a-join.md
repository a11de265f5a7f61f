# A join could take in a migration that it had not examined

## How it showed

We found it by reading, after [a like bug](migration-that-commits-during-a-check.md), and then provoked it. A table joined although a label had just been renamed, with no wait for the writers that used the old one.
By the same way it could join just after it had been dropped from the publication, had gained a partition, or had lost a partition's trigger. Only the monitor would find those, up to a second later.

## Cause

`announce_join` tested the table first, and then remembered its catalog rows. Its lock does not hold up those commands. One that no trigger announced, and that committed in between, was no difference to any check.

## Fix

It tests the table again after it has remembered everything, and otherwise starts again. **Cost:** a join runs `is_intact` once more, which takes longer the more partitions there are.

## Tests

`a_join_that_a_migration_overtakes_starts_again`, in [`overtaken.rs`](../../crates/postgres/tests/source/overtaken.rs).

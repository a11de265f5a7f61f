# A default on a column of a unique key made clients refetch

A model's review of the engine's assumptions at `e2cbe868` found this. Its script is `assumptions/default-on-a-key-column-makes-clients-refetch`.

## How it showed

In a table whose key is a unique index, a default, a grant, a statistics target or a new name for one of the key's columns made all its clients refetch. No row was wrong.

## Cause

The index's version had the versions of its columns' catalog rows, so as to notice a column that was nullable for a while.

## Fix

The version leaves the columns out, since every other migration of a column is noticed already. The triggers announce `DROP NOT NULL`, a baseline finds one that got past them, and without triggers a transaction that alters a key's column and writes rows starts the table again.

Two cases needed more. From Postgres 18 a `NOT NULL` can be invalid for a while, so the version has that constraint's oid. And a migration that moves the key to another index puts the table in doubt itself, since the next could move it back before any check.

The upgrade converts the versions that are stored, so that it puts no table in doubt.

## What is left

A change to the index itself, such as `REINDEX CONCURRENTLY` or a first `CLUSTER` on it, still makes that table's clients refetch. Its traces are those of an index that let duplicates in for a while.

## Tests

`a_harmless_command_on_a_column_of_the_key_costs_no_refetch` and `nor_does_the_upgrade_from_versions_with_columns`, in `unique_keys.rs` of `postgres`. `nulls_that_come_and_go_in_one_transaction_are_noticed` passed before the fix too, and guards what the columns' versions were for.

## Second reading

Another model let nulls into a key's column for a while, in 24 ways on each of Postgres 15 and 18: with and without event triggers, with polling, with the engine up and down, and with a spare index. Each client was told to refetch. It did not try `NOT NULL … NOT VALID`.

# A key moved at the upgrade, or when its primary key became a unique constraint

A model's review of the operator's tools at `a105ae6d` found both. They have no script.

## How it showed

A table had unique indexes on `id` and on a hidden token. The token became the key, and every shape that left it out got a 400, in two cases:

- The index on `id` was rebuilt during the upgrade from `e2cbe868`, before the new leader had looked at the table.
- `id` was the primary key, and a migration replaced that with a unique constraint.

## Cause

[`key_choices`](reindex-changes-the-key-for-good.md) had no row for the table, so the oldest index won.

## Fix

The upgrade's SQL notes the key of each followed table that has no primary key. A join and the monitor also note a primary key, ahead of any earlier choice, if the table has another unique index.

## Cost

Many more tables have a row in `key_choices`, so a subscriber to a publication `FOR ALL TABLES` needs that table in more deployments. If a primary key is dropped, and its columns get a unique index much later, the key moves back to them.

## What is left

An index that is rebuilt before the SQL is upgraded still moves the key, as it did at `e2cbe868`. That release stored only the old index's oid and versions, from which the SQL cannot tell the columns. The saved log has them, but we did not try to pass them to Postgres. Rebuilding the other index before the upgrade moves the key back. Afterwards it takes a primary key.

A primary key is remembered by its names. So it is forgotten if it is renamed and replaced before the monitor's next round.

## Tests

`the_key_stays_when_its_index_is_rebuilt_just_after_the_upgrade` and `the_key_stays_when_a_primary_key_becomes_a_unique_constraint`, in [`unique_keys.rs`](../../crates/postgres/tests/source/unique_keys.rs) of `postgres`. An expected failure there shows what is left.

## Second reading

A subscriber that was prepared under `e2cbe868` stopped at the upgrade. It went on once it had both `key_choices` and the new column `watched.key_indexes`, which the upgrade step had left out. The upgrade now [waits for that](upgrade-stops-a-subscriber.md).

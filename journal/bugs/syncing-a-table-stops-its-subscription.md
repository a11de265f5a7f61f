# Syncing a table stopped the subscription that fed it

A model's review of the engine's assumptions at `e2cbe868` found it, with `assumptions/syncing-a-table-stops-its-subscription`.

## How it showed

The engine followed a logical subscriber. One request for a join table stopped the subscription for good, for all its tables, while the engine stayed healthy.

## Cause

The table had `REPLICA IDENTITY USING INDEX`, which the engine replaced with `FULL`. An apply worker then falls back on the primary key, and fails if there is none, or if the publisher does not send its columns. The engine looked only at publications.

## Fix

`subscribed_by_index` finds the tables and partitions that a subscription feeds, and whose present or recorded identity is an index that does not cover a primary key. Such a table is refused, and `doctor` says so.
If the subscription comes later, the table leaves and gets its identity back, as it does for a publication's column list. The event triggers do that inside `CREATE` or `ALTER SUBSCRIPTION`. Without them the monitor does, and the worker fails and retries until then.

## Cost

The table is refused even if the publisher logs whole rows, which would be harmless, since a subscriber's catalog does not show that.

## Tests

`a_table_keeps_the_identity_by_which_a_subscription_finds_its_rows` and `a_later_subscription_gets_that_identity_back`, in `crates/postgres/tests/source/subscribers.rs`.

## Second reading

A model made the subscription after the first sync on Postgres 18: with and without event triggers, with two engines, under `SERIALIZABLE`, and while the table was locked. Each time it applied an update, and the table came back once it was dropped. Nothing broke.

# A publisher's engine hid a migration from its subscriber's

A model's test of the operator's tools at `a105ae6d` found this. Its script is `runbooks/publishers-engine-hides-a-subscribers-migration`.

## How it showed

A pair that `pg_createsubscriber` had made had an engine on each side, under one name. Once a table had left the publisher's engine, a migration of it on the subscriber was not announced, and clients were up to date with old rows beside a new change. The same migration on both sides made every client of the subscriber refetch.

## Cause

The trigger `skip_restored_rows` skipped only inserts. A copy has the same rows in the engine's tables, so the subscription applied the publisher's updates and deletes to the records of the subscriber's engine.

## Fix

From version 38 of the SQL, the trigger skips updates and deletes too. Only the row with the named shapes still follows the publisher.

An update of `followed` is undone afterwards instead. The first version skipped it too, and two tests of migrations with an old snapshot failed: a trigger before an update locks the row, and the lock stays in `xmax`, which those migrations read.

## Cost

Postgres now locks a row of the engine's tables before it changes it, which is one more small record in the WAL. On a subscriber, an undone update still counts as a write, so the table is examined again, and a migration with an older snapshot makes its clients refetch. A subscriber keeps the old trigger until an engine there has been upgraded.

## Test

`a_publishers_engine_changes_none_of_a_subscribers_records_but_the_shapes`, in [`subscribers.rs`](../../crates/postgres/tests/source/subscribers.rs).

## Second reading

Another model upgraded schemas 35 and 37 to 38 with no refetch, and migrated a table under an empty `search_path`. Dumps of the result restored whole, and as a schema and then its data, and `uninstall` removed the schema from each copy. It found nothing.

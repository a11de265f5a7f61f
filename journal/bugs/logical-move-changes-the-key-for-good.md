# A logical move changed a table's key for good

A model's review of the operator's tools at `a105ae6d` found this. Its script is `runbooks/logical-move-changes-the-key-for-good`.

## How it showed

A table had no primary key, and unique indexes on `id` and on a hidden token. It was moved by logical replication, or by a dump of the schema and then one of the data. The token was then the key, and every shape that left it out got a 400.

## Cause

A dump makes indexes in the order of their names, so only [`key_choices`](reindex-changes-the-key-for-good.md) says which was the key. The trigger that keeps another database's rows out of the engine's tables dropped those rows too.

## Fix

The trigger lets them in without their oid, so that they match by name alone. It still drops those of a table for which this database has made a choice, since its clients may rely on that.

## What is left

If an engine syncs the table in the new database before the rows arrive, or a publication leaves out the engine's schema, the key still goes by the order of the indexes.

## Test

`the_key_stays_when_the_rows_move_after_the_schema`, in `unique_keys.rs` of `postgres`.

## Second reading

Another model ran its script again, and [restored dumps of schema 38](publishers-engine-hides-a-subscribers-migration.md#second-reading). It found nothing.

# A restored dump missed every migration

## How it showed

`source/restored-dump-misses-migrations`. After `pg_dump` to a younger server, an engine without event triggers noticed no migration.

## Cause

The dump carried `judged.snapshot`, which had the old server's higher transaction ids. Every writer seemed to have been checked, so the check that would have seen the copy for what it was never ran.

## Fix

The row of `judged` now records the transaction that wrote it. In any copy that differs from the row's `xmin`. `damage.sql` treats that, or a snapshot from the future, as a restored dump, and empties all the engine's tables
before it streams. That also removes the other server's positions and harmless writers.

## Cost

None. The clients of a copy refetched already.

## Tests

In `crates/postgres/tests/source/other_histories.rs`: `migrations_are_noticed_in_a_copy_on_a_younger_server`.

## Second reading

It was read for a false alarm: freezing and `VACUUM FULL` keep a row's `xmin`, and the check writes the row outside any subtransaction. Nothing was found.

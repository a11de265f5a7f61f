# Refreshing a view made every time filter refetch

A model's second reading of `now()` found this. Its script is `admitted/refreshing-a-view-refetches-every-time-filter`.

## How it showed

At `REPEATABLE READ` or above, `REFRESH MATERIALIZED VIEW`, or `ALTER TABLE` on a table that is not synced, gave every query with `now()` a 409. No row was wrong.

## Cause

Such a command may have an old snapshot, so it lists the tables that it sees as they are, and all others leave. The engine's clock is a table to the decoder, and was never in that list.

## Fix

The trigger puts the clock in the list. We did not have the decoder pass over it instead. A leader of the last release would then have stopped the clock where a newer one had not, and after a failover between them a node could have waited for ticks for ever.

## Tests

`a_migration_from_an_old_snapshot_does_not_stop_the_clock`, in `unseen.rs` of `postgres`.

## Second reading

Another model read the fix and found no fault. It ran no script of its own.

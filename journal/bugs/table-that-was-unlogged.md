# Changes were lost while a table was unlogged for a moment

## How it showed

It was found by reading, and has no script. If the engine's publication is `FOR ALL TABLES`, a table could be made unlogged, written to and made logged again, and clients kept the old rows. With the triggers
switched off, so could any partition, under any publication.

## Cause

Postgres refuses `SET UNLOGGED` only for a table that a publication names. A rewrite that changed no column was taken for a `VACUUM FULL`.

## Fix

Without event triggers, any rewrite makes the table leave if the publication is for all tables, or if there is a second table access method. With the triggers switched off, a new TOAST table under such a publication is an unannounced migration.

That left a table with no TOAST table, and every partition. Each rewrite fills a table named `pg_temp_<oid>` and drops it, which leaves one dead row in `pg_type` and one in `pg_class` whose oid is the number of the new file. The engine
keeps the last 16 files that it has seen each member have. If there were more rewrites than those explain, the table is [in doubt](covered-up-migrations.md#fix), and leaves. One `VACUUM FULL`, any number of truncations and announced rewrites
are all explained. Counting the table's own dead rows by file was tried first, and failed, because the dropped table's rows name the same files.

## Cost

Without event triggers and in those two set-ups, all of a table's shapes refetch after a change of type that rewrites it, and after a `VACUUM FULL` if it has no TOAST table. With the triggers, the clients of such a table, or of
a partitioned one, refetch if it is rewritten twice before the engine looks, or while it looks.

## Tests

In `crates/postgres/tests/source/passing.rs`: `a_table_that_was_unlogged_for_a_while_leaves`. In `covered_up.rs`: `a_table_or_a_partition_that_was_unlogged_for_a_while_leaves`.

## Second reading

The count of rewrites was read, and nothing was found. No new case was run.

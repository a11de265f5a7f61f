# Changes were lost while a table was unlogged for a moment (partly open)

## How it showed

It was found by reading, and has no script. If the engine's publication is `FOR ALL TABLES`, a table could be made unlogged, written to and made logged again, and clients kept the old rows.

## Cause

Postgres refuses `SET UNLOGGED` only for a table that a publication names. A rewrite that changed no column was taken for a `VACUUM FULL`.

## Fix

Without event triggers, any rewrite makes the table leave if the publication is for all tables, or if there is a second table access method. With the triggers switched off, a new TOAST table under such a publication is an unannounced migration.

**Still open,** and only for a superuser who switches the triggers off: a table with no TOAST table, whose rewrite looks exactly like a `VACUUM FULL` or a `TRUNCATE`. Naming each followed table in a second publication would make Postgres refuse the command.

## Cost

Without event triggers and in those two set-ups, all of a table's shapes refetch after a change of type that rewrites it, and after a `VACUUM FULL` if it has no TOAST table.

## Tests

In `crates/postgres/tests/source/passing.rs`: `a_table_that_was_unlogged_for_a_while_leaves`. `known_issue_a_narrow_table_that_was_unlogged_is_missed` in `covered_up.rs` is expected to fail.

## Second reading

It was only read, and nothing new was found. The second publication was not attempted: it would make the application's `SET UNLOGGED` fail, and needs a change to joins, the doctor and uninstalling.

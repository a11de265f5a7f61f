# A lock on a row type stops every table (open)

## How it showed

The independent check of `6299762` found it, with its script `lock-on-a-row-type-stops-every-table`. A synced table had a column of another table's row type. While that other table was locked for 10 s, a third table's change took 10 s.

## Cause

To print a composite, the walsender locks the relation that describes it, unless it has that in its cache. There is one stream, so everything waits. After 2 s the session fails, and the next fails at the same place until the lock is released. No answer is wrong.

## What we considered

Nothing was built. The engine can skip a transaction that Postgres cannot print, but only a failure that every leader meets may decide that, and a lock passes. A leader that skipped would write another log than one that came a second later.
A lock of our own on the type would keep the application's migrations out.

## Tests

`known_issue_a_lock_on_a_row_type_stops_every_table`, in [`locked_types.rs`](../../crates/postgres/tests/source/locked_types.rs), is expected to fail.

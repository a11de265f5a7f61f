# A lock on a row type stops every table (open)

## How it showed

The independent check of `6299762` found it, with its script `lock-on-a-row-type-stops-every-table`. A synced table had a column of another table's row type. While that other table was locked for 10 s, a third table's change took 10 s.

## Cause

To print a composite, the walsender locks the relation that describes it, unless it has that in its cache. There is one stream, so everything waits. After 2 s the session fails, and the next fails at the same place until the lock is released. No answer is wrong.

## What we tried

The replication connection can run SQL before it starts to stream, so it can load each row type into its cache first. We tried that with a bare walsender on Postgres 18, outside the engine. It then gets past the lock, but it fails in two ways.

- It gives wrong text. The cache has the type as it is now, and a backlog needs it as it was. A value that was written as `(7)` before a column was added came as `(7,)`.
- It does not last. An `ANALYZE` of the type's table removes it from the cache, and the next lock stops the stream as before. A walsender that is streaming cannot be made to load the type again.

## What we considered

The engine can skip a transaction that Postgres cannot print, but only a failure that every leader meets may decide that, and a lock passes. A leader that skipped would write another log than one that came a second later.
A lock of our own on the type would keep the application's migrations out. Postgres prints every published column, and a column list would make the table's updates fail.

## What is reported

A model's check found that health blamed a system catalog, and that `doctor` said nothing of the lock. Health now gives both causes. `doctor` names the locked relation and the process, however deep in a column's type it is, unless the engine's publication is `FOR ALL TABLES`.

## Tests

`the_doctor_names_a_locked_row_type_of_a_synced_column` shows that. `known_issue_a_lock_on_a_row_type_stops_every_table`, in [`locked_types.rs`](../../crates/postgres/tests/source/locked_types.rs), is expected to fail.

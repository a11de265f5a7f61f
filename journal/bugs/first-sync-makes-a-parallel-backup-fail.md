# A table's first client made a parallel backup fail

A model's test of the operator's tools at `e2cbe868` found it, with `maintenance/first-sync-makes-a-parallel-backup-fail`.

## How it showed

`pg_dump --jobs` ended with "could not obtain lock on relation" when a client asked for a table that was not synced yet.

## Cause

The join queued for an exclusive lock again and again. A worker of the dump locks its table a second time with `NOWAIT`, which fails behind any such request.

## Fix

Joins and the monitor wait for the locks with which they alter a table through `queue_for_lock`. It does not queue for an exclusive lock while a session named `pg_dump` holds the table. The clients get a 503 until the dump ends, as they did before.

## What is left

A dump that was given another `application_name` is not recognised. The age of the holder's transaction would be a better sign, but Postgres hides it from the recommended role.

## Test

`a_join_does_not_queue_behind_a_dump`, in `crates/postgres/tests/source/maintenance.rs`.

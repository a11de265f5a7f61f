# A table's first client killed a concurrent index build

A model's test of the operator's tools at `e2cbe868` found it, with `maintenance/first-sync-kills-a-concurrent-index-build`.

## How it showed

With `deadlock_timeout` at 200 ms, `CREATE INDEX CONCURRENTLY` failed as a deadlock, and left an invalid index.

## Cause

The join waited 2 s for the build's lock, and the build waited for the join's snapshot. Postgres cancels whoever finds the cycle, which can be the build if the engine waits for over twice `deadlock_timeout`.

## Fix

[`queue_for_lock`](first-sync-makes-a-parallel-backup-fail.md) never queues behind a concurrent index build, whatever that session's settings are. Every other wait there ends at one and a half times `deadlock_timeout`, which is still long enough for autovacuum to give way.

## Cost

Under a short `deadlock_timeout`, a busy table can take more attempts to join.

## Tests

`a_join_does_not_queue_behind_an_index_build` and `a_join_gives_up_before_another_session_would_find_a_deadlock`, in `crates/postgres/tests/source/maintenance.rs`.

## Second reading

The shorter wait [kept a busy table out for good](busy-table-never-joins-under-a-short-deadlock-timeout.md), so it now applies only where a cycle can form. The test of it used a plain reader, which can close none. It now uses a holder of `SHARE UPDATE EXCLUSIVE`, and a reader beside a build on another table.

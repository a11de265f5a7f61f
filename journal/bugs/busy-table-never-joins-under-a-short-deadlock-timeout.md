# A busy table never joined under a short `deadlock_timeout`

A model's second reading of [the fix for index builds](first-sync-kills-a-concurrent-index-build.md) found it, with `maintenance/busy-table-never-joins-under-a-short-deadlock-timeout`. That fix caused it, and no release had it.

## How it showed

With `deadlock_timeout` at 100 ms and overlapping transactions of 300 ms, a table's first client got no rows in 40 s. At `e2cbe868` it got them in 2 s.

## Cause

The join left the queue for its exclusive lock after 150 ms, before the transactions ahead of it had ended.

## Fix

That step holds no other lock, so only an index build can wait for it. It waits its full 500 ms again unless a build is running in the database.

## Cost

A build on another table that begins during those 500 ms can still close a cycle, with a migration that holds the first table and waits for the second.

## Test

`a_short_deadlock_timeout_does_not_keep_a_busy_table_out`, in `crates/postgres/tests/source/maintenance.rs`.

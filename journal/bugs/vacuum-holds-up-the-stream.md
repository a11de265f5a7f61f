# A vacuum held up the stream

## How it showed

`source/vacuum-holds-up-the-stream`. While a vacuum in any database waited to truncate a table, a write to a catalog stopped all delivery for up to 5 s.

## Cause

A check waits for the transactions that are visible but still hold their locks. Snapshots leave a vacuum out, so its transaction seemed to be one of those.

## Fix

The check waits only for those that the commit log shows as committed.

## Cost

None.

## Tests

In `crates/postgres/tests/source/long_checks.rs`: `a_check_does_not_wait_for_a_vacuum`.

## Second reading

It was only read. Nothing was found.

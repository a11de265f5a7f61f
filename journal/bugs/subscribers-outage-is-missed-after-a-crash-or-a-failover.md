# A subscriber's outage was missed after a crash or a failover

Models found these two cases in the tests of `ingest`, while they fixed [a subscriber's stale clock](expired-guest-gets-a-subscribers-later-rows.md). They have no script.

## How it showed

Rows that were replicated in an outage went by the time at its start, so an expired permission admitted them:

1. if Postgres crashed too, and the publisher's clock was behind;
2. on a node that had heard more of the failed leader than its successor had.

## Cause

1. The leader assumed that somebody had kept time up to the end of the last incarnation. After a crash, that end is only where Postgres crashed.
2. The successor stopped the clock at a transaction that the node had passed already.

## Fix

1. It assumes so only if it has itself read that end from a Postgres that has run all along.
2. If it stops the clock before the broadcast limit, it also ends an incarnation at that limit. No reader is past there, so each gets the catalog with the next transaction.

## Cost

On a subscriber where `now()` is in use, after a restart of Postgres or two changes of leader in quick succession, clients that are ahead of the saved log may refetch, even without `now()`. A stop after a failover can take one more incarnation.

## What is left

A node that is ahead of the successor still goes by the old time up to the limit. That covers an outage only if Postgres also crashed, or if the failed leader stalled and broadcast once more before it died.

## Tests

`a_crash_and_a_publishers_slow_clock_hide_no_lapse` and `a_reader_that_is_past_where_the_clock_stops_is_told_before_any_late_row`, in [`subscribers.rs`](../../crates/ingest/tests/ingest/subscribers.rs). Both were expected failures. A new one there has a crash as well as a node that is ahead.

## Second reading

A cluster followed a real subscriber under steady writes, through kills and a pause of the leader, and restarts and crashes of Postgres with and without one. No guest got a row from over 1 s after her expiry, and a client without `now()` never refetched. The two cases above were not staged there.

## Since then

[A refusal](expired-guest-gets-a-subscribers-later-rows.md#the-refusal-that-replaced-this-fix) has replaced this code and its tests, and closed what was left.

# A failover in a replicated import stopped `now()` for good

Found by a second model's reading of [the fix for a subscriber's stale clock](expired-guest-gets-a-subscribers-later-rows.md), which caused it. It was never released. Its script is `failover-in-a-replicated-import-stops-now-for-good`.

## How it showed

A cluster followed a logical subscriber, and its leader was killed while it broadcast 600,000 replicated rows. A guest's access ran out 20 s later. She was sent every row that was written in the 15 s after that, and a new stream of hers got them too. It failed twice in two runs. A kill after the broadcast passed, and so did `37179653`.

## Cause

The successor could not date that transaction, so it stopped the clock in the transaction's catalog. Readers that had the first part already skipped that catalog. They kept a clock that no leader ticked, and nothing told them until the catalog next changed.

In the tests of `ingest`, the same befalls a reader that heard whole transactions which the successor missed. We could not make real processes do that.

## Fix

A leader finds no lapse at a transaction that it knows to have been broadcast in part. And before it stops the clock, it commits the clock's next join, so even a reader that misses the stop gets a new catalog at the end of the backlog.

With both this fix and [the other](outage-begins-an-incarnation-for-each-replicated-commit.md), a real cluster under steady replicated writes went through kills, pauses and cuts of its ingest nodes, and restarts and crashes of Postgres. No row was lost, no query without `now()` refetched, and no guest got a row from more than 1.5 s after her expiry.

## Cost

One more commit for each stop. The clock then ticks for a minute even if nobody uses it any more.

## What it left

A reader that heard more of the last leader than both its successor and the saved log did applied the outage's rows by the old time. [That is fixed](subscribers-outage-is-missed-after-a-crash-or-a-failover.md).

## Tests

`the_clock_goes_on_after_a_failover_within_a_replicated_transaction` and the two tests of `a_reader_that_is_past_where_the_clock_stops`, in [`subscribers.rs`](../../crates/ingest/tests/ingest/subscribers.rs).

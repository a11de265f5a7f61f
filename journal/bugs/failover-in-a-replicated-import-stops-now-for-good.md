# A failover in a replicated import stopped `now()` for good

Found by a second model's reading of [the fix for a subscriber's stale clock](expired-guest-gets-a-subscribers-later-rows.md), which caused it. It was never released. Its script is `failover-in-a-replicated-import-stops-now-for-good`.

## How it showed

A cluster followed a logical subscriber, and its leader was killed while it broadcast 600,000 replicated rows. A guest's access ran out 20 s later. She was sent every row that was written in the 15 s after that, and a new stream of hers got them too. It failed twice in two runs. A kill after the broadcast passed, and so did `37179653`.

## Cause

The successor could not date that transaction, so it stopped the clock in the transaction's catalog. Readers that had the first part already skipped that catalog. They kept a clock that no leader ticked, and nothing told them until the catalog next changed.

In the tests of `ingest`, the same befalls a reader that heard whole transactions which the successor missed. We could not make real processes do that.

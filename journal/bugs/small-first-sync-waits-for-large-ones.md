# A small first sync waited for other tenants' large ones

The script is `field/small-first-sync-waits-for-other-tenants-large-ones`. Six tenants of 200,000 rows opened a query, and another's five rows then took 12 s in place of 9 ms.

## Cause

Three connections serve all first syncs, and nobody knows a group's size before it is read. Requests that waited for a connection were then read together, and none of them ended before that whole statement did. A store node had only eight turns for fills, and merged those that waited in the same way.

## Fix

A request of up to 64 keys on an index that has waited for 100 ms [is read alone on a connection of scans](../../crates/ingest/src/fills.rs), one request at a time. Its rows are held back. If they pass 1 MiB the read is given up, and the request goes back to the front of its queue, where it now shares a read with nobody. A store node has 32 turns, so that requests wait at the ingester, which can tell them apart.

| option | why not |
|---|---|
| Give up any read that turns out long, unless another connection is free | A cold start's merged reads are all long, and each would close its connection and begin again. |
| A `LIMIT` for each key | It needs a lateral join, and so another plan for every kind of key. |
| A second, urgent fill by the store | It could share a statement with a live move, and would read rows twice. |

## Cost

A large request that had to wait costs Postgres up to 2 MiB more and a new connection, once.

## What is left

A small request still waits if it has over 64 keys or 1 MiB, if long scans have all their connections, or if over 32 large fills are waiting on one store node. It can also share a read with a large one that has not been tried yet.

## Tests

`a_small_first_sync_overtakes_long_reads_and_shares_none_with_a_large_one`, in [`fills.rs`](../../crates/ingest/tests/ingest/fills.rs). The script passed in its one run.

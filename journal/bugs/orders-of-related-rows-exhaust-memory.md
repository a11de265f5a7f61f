# Orders of related rows exhausted memory

## How it showed

A model's search for crashes found it at `e2cbe868`. Its script is `crashes/orders-of-related-rows-exhaust-memory`.

139 requests for two rows each, in different orders, left a node 3 GiB larger while its gauges said 34 MiB.

## Cause

Each order of a group kept a sort key for every row. It was in no count, and stayed for as long as the group's view did.

## Fix

An order keeps only its first places: twice the limit, and 256 more. If a filter passes too few of those, the order is made again with 16 times as many.

Each order holds a charge on the node's meter, which `sharedview_view_bytes` includes. Past a quarter of `--view-bytes`, a worker drops the older half of the orders that no step is using. If that is not enough, the follower becomes private. The orders of private followers have a bound of the same size, past which the request is refused.

At first private orders shared the bound of private rows. That refused queries which used to fit.

## Cost

A group is sorted again if its order was dropped, or has run out of places.

## Test

`crates/engine/tests/memory.rs` compares the engine's counts with what it has allocated, under five kinds of churn. Before the fix, 32 MB were allocated where 2 MB were counted.

## Second reading

A second model found that [idle private followers kept their orders](idle-private-orders-refuse-new-queries.md). It compared 3,505 states of large sorted groups with Postgres, under churn and reconnects, and none was wrong.

# Live clients waited behind first syncs' views, storms and overflows

## How it showed

- Three first syncs with large subqueries delayed another table's move by seconds (`late/first-syncs-take-the-moves-connections`).
- A move of one row waited for another team's storm of 3,000 windows (`late/storm-holds-up-other-teams`).
- From reading: at `--buffer-bytes`, every subscription of the plan with anything pending had to catch up, and did so at a move's priority.

## Cause

- Every view was loaded at a move's priority, whoever wanted it (`engine/src/loads.rs`).
- All of a plan's moves and large deliveries had one queue. A window that had read the store, or was going live, ran in the queue for small deliveries.
- The last resort for freeing memory gave up on everything in hand.

## Fix

- A view is loaded at a move's priority only for live delivery, and otherwise at a resume's. If live delivery comes to need a view that is loading, the read is made again at a move's priority.
- Deliveries have a queue for each power of 16 in the rows that they and their like were given together, and windows that are going live have another (`engine/src/scheduler.rs`).
- An overflow gives up on the older half of the log in hand, as often as it must. Those who are dropped catch up at a resume's priority.

## Cost

First syncs and resumes read their views on the connections for first syncs, or on those for scans if the key has no index. Storms of the same size still share a queue.

## Tests

`crates/engine/tests/engine/bystanders.rs`. Both scripts pass. The second also needed [a fix for the storm itself](storm-of-large-windows.md).

## Second reading

From reading: a subscription has one pending delivery, whichever queue its task is in, so its events stay in order. The queues share the processor fairly, so a large delivery does not starve.

Kestrel's `smoke` with the rough mix and the seed 7, on busy cores, failed over 810 clients in 1.16 s, and in 1.07 s before these changes. Those are single runs, and too small to fill the connections to Postgres.
Its `stalled` gate saw 1 of 15 readers disconnected, and none before, so a failure of that gate in `smoke` is not new.

**Not settled:** with 4,000 subscriptions and 10,000 clients, 5,000 of them failed over in 5.2 s and 6.1 s, which fails the gate, against 2.6, 3.2 and 4.3 s for a release build from before this and many other changes. The newer build had no link-time optimisation, and the load average was over 100 on 32 cores. It sent no more queries to Postgres. A third run of it was stopped unfinished after 110 s. Compare two release builds on a quiet machine.

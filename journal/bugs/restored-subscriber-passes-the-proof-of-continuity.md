# A restored subscriber passed the proof of continuity

A model's review of restores and failovers at `e2cbe868` found this. Its script is `history/restored-subscriber-passes-the-proof-of-continuity`.

## How it showed

The database was a logical subscriber, and was restored from a backup. The engine's last transaction was applied again with the same id and at the same position, after other writes than before. The epoch went on, so old and new clients had a row that the restore had undone.

## Cause

The engine took every commit's time for a reading of the database's own clock, which no other history could share. A transaction that a subscriber applies has its publisher's time. The same mistake [blinded the witness](witness-misses-a-restore-of-a-subscriber.md), and [moved `now()`](publishers-clock-lifts-an-embargo.md).

## Fix

The source now reads `pgoutput`'s Origin message, and says which transactions are replicated. For those:

- **The lowest 18 bits of the time in the log are a running hash** of every commit since the database's last own one, that one included (`ingest/src/replicated.rs`). The proof, the followers, the stores and the witnesses all compare that time, so none of them had to change, and nor did any format.
- **The slot stays behind that own commit,** so that every leader computes the same hash. The leader commits after each second of replicated transactions, which bounds what its successor reads again, [except in a backlog](subscribers-slot-waits-for-the-whole-backlog.md).
- **The clock does not tick.** Those who followed the clock by commits' times now follow its ticks.
- **The search for gaps in time** uses the time at which Postgres sent the transaction.

For a large transaction that comes in blocks, Postgres names the origin only if the first change has one, and a change to the catalog never does. So unless the first block names an origin or begins with a published row, a server that has any origin is asked for that transaction whole (`postgres/src/origins.rs`).

We weighed giving a replicated transaction the time of the last own commit. That is simpler, but the metrics would have shown up to 10 s of delay that was not there.

## Cost

Only a server with a replication origin pays.

- The metrics overstate a replicated transaction's delay by up to 0.26 s.
- The leader commits up to once a second.
- A large transaction that begins with DDL, a TOASTed value or a table that is not synced makes the stream reconnect, and do without blocks for ten minutes, [if a subscription could have written it](bulk-job-stalls-a-subscribers-clients.md).

## What is left

- Two histories that agree in the position, the id and the publisher's time of a transaction still have one chance in 262,144 of the same hash.
- The hash does not cover rows. Two histories are alike to it if, since an own commit that they share, they applied the same transactions at the same positions with the same ids, and only a subscriber's default or trigger gave other values.
- A session that sets or resets its origin in the middle of a large transaction is judged by its first row.

## Tests

`subscribers.rs` in `ingest`, and `a_replicated_transaction_is_marked_however_it_comes` in `postgres`.

## Second reading

Another model ran three nodes on a real subscriber of Postgres 18, in three runs of 50 to 110 s (`second-reading/subscriber-under-load`). Between them they had large and prepared transactions, savepoints, first copies of tables, kills, pauses, restarts of Postgres and one promotion. Each of about 35,000 states kept the workload's invariant, every client ended with Postgres's rows, and no epoch ended.

It found and fixed two regressions: [a stall after a local bulk job](bulk-job-stalls-a-subscribers-clients.md), and [a new epoch at the upgrade](upgrade-of-a-subscriber-ends-the-epoch.md).

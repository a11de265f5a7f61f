# Recovery from a pause is slow (open)

## How it showed

After a pause of 30 s under load, changes took 7.7 s, where Postgres decodes the backlog in 2.8 s (`late/recovery-after-a-pause`).

## Cause

Most of it is Postgres's walsender. The script times the decoding in SQL, once the load has stopped. A walsender also sends every message, and competes with the load.
These runs were at `cc5274b` and shortly before it, on four cores with 0.2 of them idle, on a machine whose load was twice its cores.

| | the backlog took |
|---|---|
| decoding in SQL, after the load | 2.5 s |
| a walsender under the load, with the engine still paused and a client that throws the bytes away | 8.7 s, and it was current after 11.8 s |
| the engine, for a client of another table | 8.4 and 8.5 s, and its walsender was current after 11 s |
| the engine, for the users of the changing subquery | 14.2 and 13.4 s |

The ingester was never more than 3 MB of WAL behind its walsender. So only the users' further 5 s are ours. The backlog has 600,000 flips, which then arrive at over twice their usual rate, and the node's one core for queries falls up to 90 MB of rows behind.
A profile has no function above 6%.

The pause also fails a read that was under way, so all 5,000 subscriptions drop out of live delivery. They are back within 2 s, long before the walsender is, so that is not the cause.

## Fix

There is none yet, and no change was tried. No engine can pass the script where the walsender alone is over its limit, as it was here. What is left is to measure the users' share with cores to spare, and to make a flip of an empty group cheaper.

## Tests

Expected to fail: [`late/recovery-after-a-pause`](../../tests/known-issues/late/recovery-after-a-pause.mjs).

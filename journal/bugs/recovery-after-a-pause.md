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

The ingester was never more than 3 MB of WAL behind its walsender.

A later run at `3c7e024`, on seven cores of a busy machine, was profiled and sampled each second. A client of another table waited 11.5 s, and the users 18.9 s.

- The walsender had 95% of a core throughout, and sent 19 MB of WAL a second, while the load wrote 5. All of the engine's threads together used less than one core.
- The node kept within about a second of what had been sent. Its buffer grew by 5 MB a second, so the log never waited for room, as it does since `94f373e` after 16 MB in one go.
- The users' further wait is not for processor time, as we had thought. Their moves must fill new groups, and a fill is usable only once its watermark has come through the log. So no move ends until the walsender has reached the time
  at which its fill was made, and the users are current only when the walsender is. That took 17 s, and they needed one more round of fills.

The same holds of the run at `6a90f99`, on an idle machine. A backlog of 210 MB in 5.9 s is 35 MB a second, at which the walsender is current after 7.0 s, and the users took 7.7. The code that reads and paces the socket has not changed since.
So the later figures are those of a slower walsender on busier cores. The two builds have not been run side by side.

The pause also fails a read that was under way, so all 5,000 subscriptions drop out of live delivery. They are back within 2 s, long before the walsender is, so that is not the cause.

## Fix

There is none, and no change was tried. The script allows 2 s more than decoding in SQL, which took 3.2 to 3.5 s. The walsender alone needed 9.3 and 11.5 s on the same cores, so no reader of the slot can pass it there.

The users could be brought down to the other client's wait in this case. Their own groups are resident, so a move whose fill is waiting for the log could read those instead. A shape that has no groups of its own would still wait.

## Tests

Expected to fail: [`late/recovery-after-a-pause`](../../tests/known-issues/late/recovery-after-a-pause.mjs).

# A paused ingester costs over 5 s at the full load (open)

It gave no wrong answer and no refetch.

## How it showed

With an ingester paused, a change may take 5 s. In Kestrel at its full size, 25,000 commits a second, the slowest took 5.7 s, and 99% took under 3.8 s.
That was at `a2b0756`, on Postgres 18 as a superuser. It had 16 cores, which is half of what it asks for, and they were 74% busy at the median and 100% at the peak. At half the size the slowest took 3.6 s, and at a fifth 3.5 s.

## Cause

The nodes' logs were not kept. These times come from the median and the slowest delivery of each second's commits, and are counted from the pause.

| | half the size | the full size |
|---|--:|--:|
| The first changes arrive. The standby has waited 2.5 to 3 s, ended the walsender and started its own. | 2.9 s | 3.7 s |
| The median delivery has caught up with what was committed meanwhile. | 3.4 s | 4.8 s |
| The last clients get all their changes, at one moment, whenever those were committed. | 3.6 s | 5.7 s |

So the standby's wait takes over half of the 5 s, and each later step grows with the load and with how busy the cores are. The second step is about 120,000 commits in 1.1 s.

The last step fits clients whose moves must read Postgres, though that was not traced. [A fill is usable only once its watermark has come through the log](recovery-after-a-pause.md), behind the whole backlog, and the store must apply that backlog too.
No long sleep was found on their path. A failed read is tried again within 250 ms, and a call to the old leader ends once it is silent and another leads.

## Fix

There is none, and no change was tried. Only the standby's wait is a constant. It would have to lose 0.7 s, and a leader that stalls for 2 s on cores this busy would then be evicted needlessly.
[The earlier fix](new-leader-reads-the-wal-again.md) has already shortened the walsender's start.

## Tests

The run is too large for CI, and no test shows the 5.7 s. [`late/recovery-after-a-pause`](../../tests/known-issues/late/recovery-after-a-pause.mjs) is expected to fail, and shows changes and moves that wait for a backlog.
A test of the ingester alone would not show it either. By the table, its own steps end at 4.8 s, so its model would pass 5 s only with rates that were chosen to make it.

# A node that is too busy to deliver

## The problem

In a fault run a serve node answered 200 for 10 s while it delivered nothing. Its health asked only whether batches arrived, and they did:
the engine takes in a batch at once and queues the work of delivering it. The queue was what had grown.

## What to measure

| option | |
|---|---|
| The histogram of delivery times | Not built. It counts deliveries that happen, so a node that makes none looks perfect. It also compares two machines' clocks. |
| The age of the oldest queued task | Not built. One subscription with a costly filter would take the node out of the load balancer, and then the next node that its client went to. |
| The share of subscriptions that are behind | Not enough alone. A locked table holds up its readers on every node alike, and sending them elsewhere helps nobody. |
| **That share, but only while the engine is never idle** | Chosen. An engine that waits for the store has idle ticks. A busy one samples 256 subscriptions a tick, and a node with time to spare pays nothing. |

Most subscriptions have no change in any given 5 s, and count as up to date. So "more than half are late" would miss a node that serves nobody.
The late ones must instead outnumber those that were served in the last 5 s, and be more than one and more than a tenth of all.

There is a second way to be behind. If single steps take seconds, batches wait outside the engine, and every subscription is at *its* frontier.
So the driver also notes each time that it finds the log empty, under a lock of its own, and 5 s without that fails the check too.

## What follows from it

Only `/v1/health` changes. The check that admits requests stays as it was: when a storm overloads every node at once, refusing clients that are
already there would add a wave of resumes to it.

## What it misses

- A node that is behind because the store answers slowly, while its engine is idle. That looks the same as a locked table.
- Late subscriptions that are under a tenth of the node's.
- If the engine is busy with something else for 5 s while a locked table holds up most subscriptions, it blames the load.

The tests move a paused clock between the driver's slices, so they do not depend on the machine's speed.
One trial by hand, on a real process: 600 live `LIKE` scans met an insert of 100,000 rows. Health said 200 five seconds after the commit and 503 after six,
with 185 of 200 sampled subscriptions late, and stayed so for the 22 s that it was watched.

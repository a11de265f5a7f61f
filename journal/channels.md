# Channels: merge ordinary feeds, and mark the positions that all have reached

**Problem.** Each shape was exact only by itself. In Chromium, a page with four shapes that every transaction changes together showed them at different positions in 315 of 449 looks.
And HTTP/1.1 gives a page six connections, so a screen of twenty shapes went stale.

## The design

A [channel](../docs/protocol.md#channels) owns one ordinary feed for each shape. When any wakes, it reads how far all have come, sends their events up to the least of those positions, and then sends a
checkpoint. A shape's stream is still a function of its query and the log, so nothing new is stored, and one cursor resumes every shape on any node.

- **A WebSocket comes first,** because a shape that is added must reach the node that has the channel. The same frames also go over POST, where each edit is a new request.
- **First syncs stay on HTTP.** They can be cached there, and a large one holds nobody up. A shape that is added holds no checkpoint back until it has caught up.
- **The package answers Electric's live requests from the channel,** so no library needs a change.

We did not build the alternative of one subscription for a whole set of shapes. Its key would be the set, so two screens that differ in one shape would share nothing.

## What it costs

These come from `cargo bench -p sharedview --bench channels`, on a shared machine with a load average of 25 to 83. Each is one run. They include all three roles, and every row is counted.
In a round, one transaction sends each of 5,000 clients the same number of rows.

| subscriptions | rows | one shape, no channel | four on a WebSocket | four over POST |
|---|--:|--:|--:|--:|
| shared by all clients | 1 | 13.0 µs | 12.3 µs (0.95×) | 12.6 µs (0.97×) |
| shared by all clients | 4, one in each shape | 14.5 µs | 15.4 µs (1.06×) | 16.1 µs (1.11×) |
| each client's own | 1 | 21.1 µs | 24.0 µs (1.14×) | 22.2 µs (1.05×) |
| memory of an idle client, with shared subscriptions | | 3.3 to 3.5 KiB | 7.3 to 7.5 KiB | 6.9 to 7.0 KiB |

The limits were 1.5× and 8 KiB. Kestrel's `machine` profile with [the `channels` part](results/channels/machine.txt) passed all 12 gates in its one run, with 7,383 channels and 2.0 million
checkpoints checked. The p99 was 53 ms, and 161 ms in the worst 10 s, on 5.6 cores.

### Many shapes

One row changes at a time, in one of the shapes.

| shapes | 1 | 4 | 20 | 50 | 200 | 1,000 |
|---|--:|--:|--:|--:|--:|--:|
| µs a delivery, locking every shape's tail (`9f96b63`, two runs) | 7, 9 | 8, 9 | 11, 12 | 21, 20 | 74, 68 | 262, 328 |
| µs a delivery, reading a counter instead (`580d740`) | 11 | 10 | 11 | 15 | 34 | 117 |
| KiB a client | 4.4 | 7.3 | 22 | 58 | 275 | 1,289 |

Over half of the first row's time went on two atomic operations that every thread made on the same memory: the lock of each idle shape's tail, and the reference count of an empty list of events.
**A checkpoint still costs 0.1 µs for each idle shape.** A shape can be held back by a move without being woken, so the channel has to ask about each. It could skip that while no move is under way anywhere
on the node, but that would help only idle nodes and benchmarks. **Memory is about 3.3 KiB for the channel and 1 to 1.4 KiB for each shape,** so only a channel of up to four shapes is within 8 KiB in all.

### A large neighbour, and readers that stop

A small shape changes every 10 ms while something happens to 200,000 rows of another. The median delay was 2 ms in every case. These are the slowest.

| what happens | on the large shape's channel | on a channel of its own |
|---|--:|--:|
| nothing | 5 ms | 5 ms |
| the large shape is added, and is 200,000 changes behind | 27 ms | 11 ms |
| one transaction changes all its rows | 450 ms | 242 ms |
| a move brings them all in, from Postgres | 646 ms | 89 ms |
| that transaction goes only to 500 other channels, which have stopped reading | | 242 ms |

So a shape that joins costs the members almost nothing, and a member's move costs them its whole length. The second is what the promise asks for. The 242 ms is what any client waits behind a transaction
of that size. The 500 stalled readers added no delay to it, and about 40 MiB.

## Heartbeats

A client can tell a dead machine from an idle one only by heartbeats. It gives up after one and a half intervals, or one interval and a second if that is longer.
Each engine here had 3,000 idle channels of four shapes for 40 s.

| interval | a death is noticed within | frames a client and minute | cores for a million idle clients |
|---|--:|--:|--:|
| 20 s | 30 s | 3.0 | 4.2 |
| 8 s | 12 s | 8.2 | 10.7 |
| **4 s** | **6 s** | 17.1 | 20.3 |
| 2 s | 3 s | 34.6 | 33.5 |
| 1 s | 2 s | 68.8 | 50.5 |

The last column is scaled up from nodes that were almost idle, where a heartbeat often wakes a thread for itself. A busy node should pay less, but we did not measure that. Any delivery takes the place of a heartbeat.
We chose 4 s because it leaves room, within the promised 10 s, for one more attempt that meets the dead node. With a node frozen by `SIGSTOP`, channels were current elsewhere after 5.7 to 5.8 s in five runs.
Plain clients behind our HAProxy took 4.1 to 4.4 s, since it now closes the connections of a node that does not answer its health check. It keeps those of a node that answers 503.

## What we had wrong

[The failed runs](results/channels/failed-runs.md) have their own page.

- **A checkpoint did not say whether the client had caught up.** A long resume passes many checkpoints that are exact but old. Kestrel could not time a failover without knowing which was the last, and an app
  could not tell either. They now say `behind`.
- **An expired ticket was taken for a refusal.** The package gave up on a stream when the app's proxy was merely away. It now waits for the proxy's answer.
- **The benchmark first took 30 ms to open each channel.** Its client sent two frames with Nagle's algorithm on. A client of your own should turn that off, as browsers do.
- **A member whose token had made it another query held no checkpoint back while its refusal was pending.** The client still counted it as a member, so it could show stale rows at a later
  position. The replacement now keeps the member's standing. This and the next three were found by reading the code, and not by the simulation, which renews no tokens.
- **A cursor from before a restore stalled the channel** until the log had passed it again. A cursor of another history now counts only once it has been admitted. We first meant to treat every cursor
  so, but then a lagging node that refused all the members could have sent an earlier checkpoint for a new shape.
- **A client that stopped reading could keep the node's two turns for planning long filters,** since its admissions were no longer polled. A task now waits for the turn, and the work itself holds it.
  A subset's `order_by` also counts towards that length now.
- **A shape's `url` could begin with a scheme and a host,** which had one bad token verified for every shape of a frame. Such a shape now gets a 400.

## How it is checked

The simulation compared 219,000 checkpoints of several shapes with the source in 4,500 seeds, and none was torn. Four of those seeds failed for a plain client's refetch, as the failed runs say.
Each of four planted bugs is caught by seed 0 or 1: a checkpoint at the fastest member, a checkpoint inside a transaction, a shape that joins while it is ahead, and a resume that leaves a member behind.
In Chromium, pages of 50 shapes were never torn in 937 to 1,720 looks a run, on either transport, while two serve nodes and a store node were killed.

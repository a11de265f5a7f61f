# Spares, and what else made edges slow at full size

**The problem.** [At full size](edges-at-full-size.md), losing one of two serve nodes delayed changes by 22 to 100 s, and the edges took 5 cores.

**Method.** Kestrel's `machine` with the rough mix less `maintenance`, the log producer as the source, seed 601, 30 s, on 18 cores beside a busy machine, without LTO. Each figure is one run. The host's speed swung widely, so the producer's own cores are given as a measure of it.

## Two causes that were not the design

- **A restarted node brought the survivor down.** It had no subscriptions, so it was always furthest in the log. Edges skipped ahead to it, could then not compare the busy survivor's commits with their own, and dropped that link. An edge now keeps the log that it hears beyond a gap until a slower node has filled the gap.
- **A stall of 0.75 s ended a link,** and the edge then took all that node's subscriptions again, which caused the next stall. A silent node now only loses its place after 1.2 s, and keeps its link for 8 s.

## Replacing a lost node

| | producer's cores | all current after | first syncs, p99 | serve nodes' cores | all memory |
|---|--:|--:|--:|--:|--:|
| Cold, at `c0b884c6` | 0.57 | 33.8 s | | 1.79 | |
| Cold, [made cheaper](holding-the-log.md) (`f8f13796`, `8101c61e`, `a1ddbe70`, `1448a650`) | 0.33 | 2.6 s, and 2.2 in another run | 954 ms | 1.27 | 8.7 GiB |
| **Spares** (`e7de98ef`) | 0.32 | 0.16 s | 79 ms | 1.67 | 10.2 GiB |

A spare is the same subscription, live on the node that would get it next, which reports only its end. Promoting it is one note that names where the edge's tail ends. The spare's own tail has the last 15 s, so nothing is read.

We chose spares, for 0.4 core and 1.5 GiB. The cold way misses the gate of 2 s even on a fast host, and has the survivor do the most work just when it has the least time. It remains as `--no-spares`, and for a query that is younger than two seconds.
Spares also replaced the code that spread subscriptions over a new node: a subscription now leaves a working node only for a spare that is ready.

The first syncs' gain is not the spares' alone, since the two builds differ in other commits too. We did not separate them.

## Where an edge's cores went

A profile of `c0b884c6` had 33% in `send`, at 13.5 µs each, 25% in parking and waking threads, 20% in connections' tasks, 10% in applying updates, 5% in HTTP/2 and 7% in NATS.
The last was a surprise: every edge subscribed to the log's broadcast and decoded it, though the design says that edges do not follow the log.

The interval between batches, with one binary on the slow host:

| interval at 25,000 commits/s | all cores | median |
|--:|--:|--:|
| 2 ms | 10.4 | 11 ms |
| **4 ms** | 9.8 | 13 ms |
| 8 ms | 9.0 | 17 ms |

We took 4 ms, since on a fast host it is the longest that meets the standard mix's median of 6 ms. It follows the rate of commits, so a lone commit still waits for nothing.

| | edges' cores | median | worst p99 |
|---|--:|--:|--:|
| With 4 ms, no log from NATS, and channels that wait for their lanes without a call (`df723891`) | 3.37 | 6.4 ms | 57 ms |
| Also with updates that concern no tail held for 5 ms, heartbeats on a grid of 32 ms (`61bf012c`), and one thread | 2.73 | 6.0 ms | 41 ms |

The changes within each row were not measured apart.

# The first runs of edges at full size

**The guess.** The old engine's cost followed commits, processes and plans, so the small reproducer stood for the full rough mix. We built edges, workers and the caches against it. There two serve nodes behind edges had a p99 of about 45 ms until a node was killed, and replaced a serve node in 1.5 to 2.7 s.

**It was wrong.** With ten times the subscriptions and clients, `1d6c207e` had a worse p99 than `2b732361` in all three pairs, on the same cores. [Performance](results/performance.md#the-rough-mix) has the table and the method. Every answer was right.

## What the seconds show

| seed | seconds waited for the host | p99 of each second, before the kills | after the serve node's kill |
|---|--:|---|---|
| 401 | 91 | 37 s at first, and a second less each second | 18 s, falling in the same way |
| 402 | 330 | 1 to 18 s | 60 s, the same |
| 403 | 4 | 1.5 s at first, and 75 to 371 ms from second 6 | 19 s, the same |

In the same seconds of seed 403 the baseline had 0.5 to 3.1 s, on a busier host. So the steady state may be much better, but one quiet run does not show that.

A p99 that falls by a second each second means that those changes all arrived together. So some clients got nothing for 37 s of seed 401, with no fault. **We have not traced that.** Places to look:

- After a stall of 0.75 s an edge drops its session, and takes all that node's subscriptions again.
- A survivor resumes half of all subscriptions cold, each from the store. [Warm spares](edges.md) were off, and have not been tried at this size.
- Subscriptions that catch up from the store [still lose ground](holding-the-log.md#what-is-left).

## Where the cores go

| seed 403 | edges | serve | store | ingest | NATS |
|---|--:|--:|--:|--:|--:|
| `2b732361` | | 6.14 | 3.04 | 0.28 | 0.33 |
| `1d6c207e` | 5.22 | 1.83 | 1.90 | 0.40 | 0.75 |

Two edges took 2.3 to 2.6 cores for about as many deliveries in the reproducer. [Batches are now far more frequent](waits.md), and each wakes all 13 edges, which may be much of the difference. We have not profiled them at this size, or run the new build without edges.

[The standard mix](results/performance.md#the-standard-mix) agrees, on a quiet host. Edges and serve nodes together take 5.8 to 5.9 cores, where the old serve nodes took 4.1 to 4.6.

# Where the time goes at `c11c7339`

This is the table for [the new path](new-path.md), to set beside [that of `4bf6f264`](time-at-4bf6f264.md). The machine, the log producer and the limits are the same as there. The engine had 16 cores and the generator the other 16. It was built with frame pointers, and its only flag that is not a default was `--max-subscriptions`. No fleet was run.

**The full size still fails.** The engine makes a quarter of its deliveries and never catches up. A quarter of the size is within the limits on time until a node is killed. [The runs before these](joined-runs.md) show what each change gained.

**Each column is one run,** of 25 or 30 s and then two kills. The host stole under 0.1 core while they were measured.

```sh
SEED=9101 SECONDS_MEASURED=25 tools/benchmarks/kestrel/measure target/release/sharedview screens
SEED=9101 tools/benchmarks/kestrel/measure target/release/sharedview screens/4
```

## The table

| | screens, full size | screens, a quarter | the limit at full size |
|---|--:|--:|--:|
| connections; commits a second | 150,000; 25,000 | 37,500; 6,250 | |
| deliveries made, of those asked for | **26%** | all | |
| engine cores | 15.6, which is all | 8.4 | 5 |
| of those: serve; edges; stores; NATS and the producer | 8.1; 4.7; 2.0; 0.8 | 5.2; 1.6; 0.6; 1.0 | |
| engine memory, GiB | 31.3 | 8.2 | the gate is 24 |
| an ordinary change: typical; p99 | 64 s; 74 s | 4.1 ms; 295 ms | 0.25 ms |
| the p99 of all changes in each 5 s before the kills | 4.7 to 21 s | 13 to 59 ms | |
| a new query's first rows: typical; 90%; p99 | 86; 100; 104 s | 45; 98; 557 ms | 0.5 ms |
| a waking screen: typical; 90%; p99 | 80; 99; 103 s | 11; 94; 1,286 ms | |
| gathering: half; 90%; all | 90; 132; 140 s | 20; 28; 29 s | 8 s |
| a serve node's kill: the slowest delivery | 105 s | 0.95 s | |
| an edge's kill, until current: half; 90%; all | over 70 s | 1.29; 1.49; 1.56 s | 0.7 s |

The percentiles include the 16 s that have the kills. The quarter misses `latency`, `broadcast`, `first_rows`, `waking` and `patience`. Of its openings and resumes that took over 150 ms, about 4,700 began from a second before the first kill onwards, and under 200 earlier.

At full size no state was wrong, and no stream had a gap or a duplicate. `exact` fails all the same. A minute after the last write 754,496 queries still lacked a delivery, and 619 had been told to refetch when their clients reconnected. The generator's part of the edge's kill was 655 ms at worst and 289 ms at p99, against 400. It was then making 1.4 million handshakes that got no answer, so whether it would void a healthy run is still unknown. At a quarter that part is 11 ms.

## A change's stages

These are mean milliseconds, before any kill.

| | until the ingester takes it | until its first client's socket | until this client's | the generator |
|---|--:|--:|--:|--:|
| full size, of those that came: typical | 7.7 | 2,405 | 4,584 | 0.7 |
| slowest 1% | 6.8 | 2,651 | 19,462 | 0.6 |
| a quarter: typical | 0.7 | 1.7 | 1.2 | 0.2 |
| slowest 1% | 1.3 | 6.7 | 9.3 | 0.3 |

## What the threads did

These are percentages of the time of each role's threads that used at least 1% of a core. Sending is in the kernel's column. None was on disk.

| | threads | computing | kernel | waiting for a core | idle | the busiest ran |
|---|--:|--:|--:|--:|--:|--:|
| full size: edge | 24 | 12 | 7 | **45** | 36 | 22 |
| serve | 37 | 19 | 3 | **50** | 28 | 35 |
| store | 23 | 3 | 1 | 9 | 86 | 12 |
| a quarter: edge | 8 | 10 | 10 | 8 | 72 | 21 |
| serve | 24 | 19 | 3 | 8 | 71 | 29 |
| store | 6 | 4 | 2 | 6 | 88 | 9 |

## The CPU for each unit, at a quarter

This is one run of `4bf83f8d` with `--phases`, in which the host stole 0.4 core and the engine took 9.9 cores. The column for `4bf6f264` is from a tenth, where a commit shares its batch with fewer others.

| µs for each | all | serve | edge | store | NATS and producer | `4bf6f264` | the limit |
|---|--:|--:|--:|--:|--:|--:|--:|
| commit, at 6,250 a second | 439 | 252 | 2 | 48 | 138 | 864 | |
| delivery | 93 | 63 | 29 | 0 | 1 | 117 | 18 |
| opened query | 1,257 | 689 | 271 | 144 | 153 | 4,984 | 100 |
| reconnection | 2,660 | 1,477 | 1,262 | 0 | -68 | 15,314 | 900 |

Idle clients cost another 0.8 core, which is their heartbeats.

## Why the last were last, and what stands in the way

- **At full size there is too much work.** Half the size takes 13.6 cores, of which NATS and the producer take 1.1 at any size. So the full size needs about 25. The aim is 13.
- **No one function is left to remove.** At half size a serve node spends 16% on taking changes into narrowed queries and refilling their windows, 15% on admitting queries and reading first pages, 13% on following the log in each worker, 11% on the engine's deliveries and catch-ups, 10% on links, and 9% on encoding and compressing. Half of an edge's time is writes to sockets. On loopback those also wake the reader, which a real network would not charge to the edge.
- **Each worker follows the whole log.** With 33 workers on 16 cores, the copies compete with the work that they were started for.
- **Overload feeds itself.** At full size a channel went 6 s without a heartbeat 192,582 times, and its client connected again.
- **After a kill, new work queues behind resumes.** A resumed query cost about 75 µs at `71c5cd49`, and 30% of that was reading its window again. The edge's kill comes 8 s after the serve node's, so one node takes it all.
- **A new query typically waits 45 ms at a quarter,** with the cores half idle, and waited 7.5 ms at a tenth. The wait was not traced. The reading of the source's position that a user's first query waits for is the first suspect.
- **Memory** at full size is 18.6 GiB in the serve nodes, of which 5.3 are cached groups, 6.1 in the stores, and 5.0 in the edges. That is 35 KB for a connection, against an aim of 12 KiB.

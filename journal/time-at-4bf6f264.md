# Where the time goes at `4bf6f264`

This is the table from before [the new path](new-path.md). The engine is `4bf6f264` with default flags, under [the faster generator](kestrel-generator.md), with the log producer as its source. The machine is a virtual one with 32 AMD EPYC cores and 128 GiB, over loopback. No fleet was run.

**Each column is one run,** of 10 to 30 s and then two kills. The host stole under 0.1 core in each.

```sh
tools/benchmarks/kestrel/build-in path/to/a/copy/of/4bf6f264      # and then, in that copy:
SEED=9101 SECONDS_MEASURED=10 tools/benchmarks/kestrel/measure target/release/sharedview screens --serve-nodes 4 --edges 12
tools/benchmarks/kestrel/measure target/release/sharedview screens/10 --phases
SEED=9101 tools/benchmarks/kestrel/measure target/release/sharedview rough
```

## The table

| | screens, full size | screens, a tenth | rough, full size | the limit |
|---|--:|--:|--:|--:|
| connections; cores that the engine could use | 150,000; 16 | 15,000; 24 | 163,500; 16 | |
| deliveries made, of those asked for | **2%** | all | all | |
| engine cores | 15.8 | 8.05 | 8.02 | screens 5, and its tenth 1.5; rough 4 |
| an ordinary change: typical; p99 | 70 s; 77 s | 12 ms; 457 ms | 8.1 ms; 55 ms | 0.25 ms |
| a new query's first rows, or in rough a first sync: typical; p99 | 76 s; 90 s | 18 ms; 3.2 s | 23 ms; 175 ms | 0.5 ms for a query |
| gathering: half; 90%; all | 111; 180; 198 s | 15; 23; 25 s | 25; 39 s; not kept | screens 8 s, and its tenth 1 s |
| an edge's kill, until current: half; 90%; all | over 70 s | 4.6; 5.0; 6.0 s | 1.17; 1.29; 1.39 s | screens 0.7 s, and its tenth 0.2 s |

The percentiles include the 16 s that have the kills. At full size the engine never caught up. Most of those times are waits that were still open a minute after the last write, so `exact` counts 702,554 queries with a missing delivery. No state was wrong, and no stream had a gap or a duplicate. That run was also void, by 428 ms against 400 in the generator's part of the edge's kill.

**How the limits are counted.** They are estimates from small models of each step, and not measurements of a whole engine.

- A delivery needs 18 µs of CPU: 14 to write to a TLS socket, and 4 to derive the change. An opening needs 0.1 ms, and a reconnection 0.9 ms. At screens' rates that is 3 cores. The log, the stores and the producer add 2 as they are, and about 1.2 at a tenth.
- A change crosses four sockets, at about 50 µs each to wake the next thread, and takes about 50 µs of work. A new query crosses four too, and takes 0.1 ms and the client's reading.
- Gathering is 2.1 million openings and 163,000 handshakes of 0.38 ms, on 32 cores. The kill is 12,500 reconnections on 16 cores, or 4,900 on 24.

## A change's stages

These are mean milliseconds, before any kill. *Typical* is the middle tenth of ordinary deliveries.

| | until the ingester takes it | until its first client's socket | until this client's | the generator |
|---|--:|--:|--:|--:|
| screens at full size, of the few that came: typical | 4.6 | 1,705 | 1,466 | 0.0 |
| slowest 1% | 8.2 | 4,310 | 5,982 | 0.0 |
| a tenth: typical | 0.3 | 6.7 | 2.9 | 0.3 |
| slowest 1% | 0.3 | 42 | 38 | 0.3 |
| rough: typical | 2.5 | 4.1 | 1.0 | 0.3 |
| slowest 1% | 18 | 56 | 27 | 0.4 |

The producer's own lateness comes before the commit, and is not in these. It was typically 0.6 ms, and 1.6 ms at full size, where the producer shared saturated cores.

## What the threads did

These are percentages of the time of each role's threads that used at least 1% of a core. Sending is in the kernel's column. No role spent over 1% on disk.

| | threads | computing | kernel | waiting for a core | idle | the busiest ran |
|---|--:|--:|--:|--:|--:|--:|
| screens at full size: edge | 24 | 23 | 9 | **66** | 2 | 34 |
| serve | 40 | 11 | 2 | **67** | 20 | 57 |
| store | 31 | 2 | 1 | 12 | 85 | 11 |
| a tenth: edge | 6 | 28 | 13 | 6 | 53 | 42 |
| serve | 12 | 24 | 5 | 5 | 66 | **72** |
| store | 6 | 5 | 3 | 4 | 87 | 12 |
| rough: edge | 13 | 17 | 16 | 5 | 62 | 35 |
| serve | 11 | 12 | 3 | 6 | 78 | 50 |
| store | 6 | 4 | 2 | 6 | 88 | 9 |

## The CPU for each unit, at a tenth

| µs for each | all | serve | edge | store | NATS and producer | the limit |
|---|--:|--:|--:|--:|--:|--:|
| commit, at 2,500 a second | 864 | 271 | 60 | 101 | 431 | |
| delivery | 117 | 64 | 53 | 2 | 0 | 18 |
| opened query | 4,984 | 2,298 | 1,674 | 457 | 555 | 100 |
| reconnection | 15,314 | 9,034 | 5,228 | 824 | 228 | 900 |

A commit's cost is nearly all for its batch, so it falls steeply at higher rates. With four serve nodes and twelve edges, at an eighth, a delivery took 205 µs, an opening 6.3 ms and a reconnection 19 ms.

## Why the last were last

- **At full size there is too much work.** The tenth's costs add up to about 60 cores there. The engine had 16, and its threads mostly waited for one.
- **At a tenth it is one thread.** The machine was two thirds idle, while a serve node's busiest thread ran 72% of the time. The slowest 1% spent half their time behind other clients of the same commit. After an edge's kill, each lost client's dozen queries resume one by one.
- **In the rough mix the kill's second is a wait for a dead process.** Linux closes a killed process's sockets from the highest descriptor down, so its listener outlives its connections by 0.2 s. Clients retry that address at once, overflow its backlog, and wait a second to send their SYN again. A small Python server with 12,000 sockets refused connections 213 ms after its kill, and 9 ms after it once its listener had the highest descriptor. The slower generator never showed this, and read 0.69 s. The standard mix now reads 1.32 s.

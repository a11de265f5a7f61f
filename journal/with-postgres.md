# The gates with Postgres as the source

**The problem.** From the log producer, on a fast host, the rough mix [met its latency gates](spares.md) on 5.7 cores. From Postgres, on an idle machine, its worst p99 was 0.9 to 2.7 s, on 7.6 to 8.2 cores. We had tuned for an hour without Postgres, because its runs take longer to start.

**Method.** `machine` with 10 million rows, seed 811, 30 s, on a VM of 32 cores that ran nothing else. Each row is one run, and all were exact. Five runs are left out, since their host took 4 to 12 cores from them. Their p99 was 5.5 to 8.4 s.

## The engine queued behind Postgres's backends

A serve node's driver was on a core for 58% of the time, and yet always had batches waiting. `schedstat` showed it ready to run, and not running. Linux gives each session an equal share of a core, and each of 250 backends is a session, while all of Kestrel's nodes are one. We did not test that explanation apart from the remedy.

| rough mix | median | worst p99 | first syncs | driver: running, waiting | writers behind |
|---|--:|--:|--:|--:|--:|
| the engine shares 24 cores with Postgres | 37 ms | 1,425 ms | 2,212 ms | 0.52, 0.20 | 0.3 s |
| `--engine-cores 12`, and 12 for Postgres | 51 ms | 268 ms | 618 ms | 0.57, 0.14 | 3.8 s |

So 32 of these virtual cores are too few for the clients, the engine and this Postgres together. Sharing delays the engine, and dividing them makes the writers miss their schedule, which voids the run.

## The walsender is the limit

On the standard mix a serve node added about 1 ms to a change. The oldest commit of a batch was already 19 ms old on average when the ingester broadcast it, and 27 to 72 ms on the rough mix.

| standard mix | median | worst p99 | p99 in the walsender | walsender's cores |
|---|--:|--:|--:|--:|
| as it was | 13 ms | 121, 127 ms | 95, 85 ms | 0.70, 0.72 |
| no [restart points](bugs/new-leader-reads-the-wal-again.md) | 13 ms | 120 ms | 90 ms | 0.69 |
| that, and batches every 2.5 ms | 13 ms | 136 ms | 101 ms | 0.70 |
| the window never narrow | 2,277 ms | 4,784 ms | 3,703 ms | 1.00 |
| that, with `fsync` off | 67 ms | 207 ms | 178 ms | 1.00 |

With its TCP window open, this walsender cannot send 25,000 commits a second. We had [opened the window](waits.md) whenever the stream had been on time for 5 s, which was measured on a faster host. A trace of each read showed the result: about every 6 s the window opened, the stream fell 60 to 110 ms behind, and the window closed.

A stream that is behind again within 30 s of the opening now stays narrow for ten minutes (`ce29aa87`). Always narrow would be simpler, but costs 3 ms at the median where the walsender has room.

On the rough mix the window was narrow throughout, and the walsender still ran for 94% of the time, so each transaction of 5,000 rows leaves a backlog that drains slowly. On a busy machine, sending was 26% of its profile and making packets 13%. Twice the rest and a narrower window took about one point off each.

## Small gains in cores

The nodes of one role have equal loads, so half of them were given the change within one run. That removes the host's swings, which are larger than these gains.

| change | edges | serve | store | |
|---|--:|--:|--:|---|
| huge pages, rough; standard | −2%; +1% | −7%; −8% | −2%; −12% | Kept for serve and store nodes of a cluster. They grew by 6% at most. |
| one thread in place of two | −7% | −11% | −8% | Kept for edges without TLS. The others also plan and read on those threads, and the one run with a single thread in every serve node and ingester had twice the p99. |
| batches every 8 ms, in a run of its own | about 0 | about 0 | −15% | Not kept. NATS also fell by a quarter. |

Commits now reach an edge as differences, a relay that is about to look is not woken, and an edge that has taken nothing from a node gets 25 updates a second. We did not measure those three.

**The roofline.** On this host the kernel's `send` took 36% of the edges, which is about 1.5 cores for 115,000 writes a second. With the store, NATS and the ingester at 1.6, the gate of 5 leaves 1.9 cores for what now takes 4.4. The same work cost a quarter to a third less on the fastest host that we saw.

## Beside the release

We first compared `b4bc2644` with `2b732361`, under the same Kestrel with 250 writers. On the standard mix its worst p99 was 80 to 181 ms, against 66 to 75. The rough mix had seed 821 in all six runs.

| rough mix, in order | seconds waited for the host | worst p99 | p99 of each fifth before the kills | cores | |
|---|--:|--:|--:|--:|---|
| release, 30 s | 112 | 9,241 ms | 4,112–8,356 ms | 10.97 | void |
| new | 59 | 479 | 103–251 | 8.51 | void, and one group was read three times |
| release, 30 s | 45 | 4,096 | 614–1,303 | 10.91 | void |
| new | 1 | 276 | 82–172 | 7.76 | one group was read three times |
| release, 180 s | 6 | 3,998 | 365–1,458 | 11.02 | |
| new | 26 | 381 | 122–216 | 7.71 | void, and 0.4% of clients waited 1 s |

The release used 11 of its 12 cores, so that limit may have cost it more than it did the new build. In the short runs the new build's worst 10 s are about twice its worst fifth, so they are probably those of a kill. Edges take 4.2 to 4.6 of its cores.

[Performance](../docs/performance.md) has the ranges of a later comparison, of `1b899c60`, with 64 writers for both engines. Its figures are better partly for that reason, and partly because the host was quieter.

| rough mix, seed 841, in order | seconds waited for the host | worst p99, ms | broadcasts | first syncs | cores | first gates | raised gates that failed |
|---|--:|--:|--:|--:|--:|---|---|
| release | 9 | 3,621 | 1,794 | 3,228 | 11.10 | failed | seven, and it is void |
| new | 13 | 226 | 324 | 473 | 7.77 | all passed | `latency`, `cores`, `first_sync`, `broadcast` |
| release | 5 | 3,391 | 1,450 | 1,229 | 10.95 | failed | seven |
| new | 15 | 176 | 226 | 338 | 8.00 | all passed | `latency`, `cores`, `first_sync` |
| release | 14 | 4,424 | 1,851 | 4,014 | 10.98 | failed | seven, and it is void |
| new | 3 | 141 | 218 | 242 | 7.62 | `load` failed | `latency`, `cores`, `load` |

In the best run, one part of the load was only 0.92 of what was asked. We did not keep which, so it may flatter the engine.
The standard mix had seed 843. With seed 842, `9b766a89` had a worst p99 of 41, 82 and 109 ms, against the release's 89, 67 and 86, and five of those runs were void.

## Wrong guesses

- That the walsender's stalls were its `fsync`s at our restart points. It was in `fsync` for 3 samples of 5,100.
- That the narrow window was the cause of the delay, and not the cure.
- That huge pages gained nothing, as our first trial showed. The nodes had inherited Kestrel's ban on them.

**Not explained.** In 2 of 23 runs an edge gave a 503 to a live request in its first seconds, which ends Kestrel's set-up. Kestrel now prints the body.

# Letting small changes overtake a broadcast

**The problem.** Once a second a write reaches 15,000 clients. An edge runs its tasks in the order in which they were woken, so every other change waited behind those writes. A trace of each stage showed an edge's run queue at 20 to 30 ms at the p99 in nearly every second.

**The change** (`3b40bcce`). An edge wakes a crowd's subscriptions eight at a time, the latest crowd first, and lets none wait over 150 ms.

**Method.** The rough mix on `machine` from Postgres, with 10 million rows, seed 831, 20 s, `--writers 64 --client-cores 7 --engine-cores 12`, on an otherwise idle VM. One traced build (`a3847872`) ran with the change off and on in turn. Every answer was right. Times are in ms, in the order of the runs.

| | off | on |
|---|--:|--:|
| ordinary changes, p99 of the worst 10 s | 246, 226, 315 | 219, 227, 270 |
| their median | 30, 25, 20 | 20, 21, 19 |
| their p99 in seconds 11 to 18, which have no large storm | 78–144, 59–104, 58–79 | 51–79, 47–70, 52–75 |
| broadcasts, p99 of the worst 10 s | 311, 264, 379 | 375, 299, 352 |
| an edge's run queue, p99 | 46, 30, 29 | 24, 21, 18 |
| cores | 9.6, 8.5, 8.4 | 8.6, 8.5, 8.4 |

The first run had the busiest host. Quiet seconds gain, and broadcasts pay for it. **The worst 10 s show no gain beyond the spread.** We kept it for the quiet seconds. The standard mix was not timed with it.

## Other options, one run each

| | result | |
|---|---|---|
| Two threads for an edge, standard mix | A worst p99 of 159 ms against 67, on a busier host, and 4.0 cores of edges against 3.7 | Not kept. |
| Accept 500 connections a second when busy, and not 3,000, from the log producer | 61 ms against 67 | Within the noise. Not kept. |
| 64 writers in place of 250, standard mix | Writers 35 ms behind against 395, and 5.0 cores of Postgres against 6.3 | It changes the load generator, and is no gain of the engine's. |

## What is left

The worst seconds are that of an edge's death (319 to 385 ms) and that of a transaction of 5,000 rows (214 to 257 ms). In the latter a change is 50 to 95 ms old at the ingester at the p99, 84 to 119 when a serve node takes it, and 192 to 274 when that hands it over.

**A wrong guess.** From the log producer, the worst p99 fell from 151 ms to 67, and we thought the gate was in reach. But the first of those runs shared its machine and was being profiled, and neither had Postgres.

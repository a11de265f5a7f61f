# The runs that followed the joining of the new path

The parts of [the new path](new-path.md) had each been measured alone. These are the first runs of them all together, in order. [The table](time-at-c11c7339.md) has the last one in full.

**Each row is one run** of `tools/benchmarks/kestrel/measure`, of about 30 s and two kills, on a machine of 32 cores that ran nothing else. The builds have frame pointers, and most runs were under `perf record`. Several changes landed between two runs, so a row shows their sum. Two runs of nearly the same engine took 9.9 and 8.4 cores, so differences under 15% mean little. No run had a wrong state, a gap or a duplicate.

## Screens

| build, and what was new | size | cores | GiB | workers | kills: serve node; edge | stolen cores |
|---|---|--:|--:|--:|--:|--:|
| `a417de2c`: the parts are joined | 1/10 | 8.5 | 5.8 | 20 | 0.8; 1.3 s | 0 |
| the same | 1/4 | 14.0 | 12.0 | 28 | 2.7; 2.9 s | 0 |
| the same, with `--workers 4` | 1/4 | 11.3 | 10.7 | 8 | 13; 12 s | 0 |
| the same, with `--workers 8` | full | 15.9, with 12% of the deliveries | 37.3 | 16 | never | 0 |
| `f4f1414f`: a standby keeps only scopes, and fewer workers start | 1/4 | 13.0 | 11.3 | 16 | 22; 14 s | 2.1 |
| `71c5cd49`: lenses rest, related rows are derived, a query is planned once, links are paced | 1/4 | 9.1 | 8.1 | 14 | 2.2; 3.5 s | 0.6 |
| `3749ee2e`: nodes are balanced by load | 1/2 | void | 15.7 | 12 | never | 12.5 |
| `75be67ff`: heartbeats share one grid, a batch visits only busy plans, a screen waits once for the source | 1/2 | 13.6 | 14.7 | 12 | 26; 18 s | 0 |
| `4bf83f8d`: derived queries linger, and workers are started for a takeover | 1/4 | 9.9 | 8.6 | 19 | 2.0; 1.6 s | 0.4 |
| `c11c7339`, with another seed | 1/4 | 8.4 | 8.2 | 20 | 1.0; 1.6 s | 0 |
| the same | full | 15.6, with 26% of the deliveries | 31.3 | 33 | never | 0 |

## The older mixes, at full size

| build | mix | cores | GiB | workers | p50; worst p99 | kills: serve node; edge |
|---|---|--:|--:|--:|--:|--:|
| `a417de2c` | standard | 11.7 | 7.6 | 37 | 6.6; 57 ms | 0.8; 1.3 s |
| the same, with `--workers 1` | standard | 8.8 | 6.1 | 2 | 6.9; 248 ms | 1.8; 1.5 s |
| `71c5cd49` | standard | 9.9 | 6.7 | 14 | 6.6; 76 ms | 0.3; 0.4 s |
| `a417de2c` | rough | 14.8 | 14.5 | 46 | 15; 3,736 ms | 1.1; 1.4 s |
| `f4f1414f`, with 4 cores stolen | rough | 12.9 | 11.3 | 16 | 15; 205 ms | 1.0; 1.4 s |

**Rough took 8.0 cores at `4bf6f264`, so the new path has made it dearer.** Neither mix was run on a later build than these. In the standard mix the edges take 4.3 cores, of which 42% is `sendto`, and the links take 1.7 on the serve nodes.

## What the profiles showed

- **Workers were the first cost.** They were started while the clients gathered, and each was then under 20% busy. Each paid 1 µs (standard) to 2.8 µs (rough) to apply every commit, and kept its own copy of the large views.
- **Few workers are no cure.** With four on each node a quarter took 2.7 cores less, but the survivor of a kill was 13 s late. Starting them by a 10 s average had the same fault. Workers are now started for the queries that a node stands by for.
- **An opening was planned three times.** With one plan, and the other changes of `71c5cd49`, it fell from 2,590 µs at a tenth to 1,100 at a quarter.
- **Idle clients took 1.6 cores at a quarter.** The first guess was that every commit sent each channel a checkpoint. It was the heartbeats, whose grid differed for each channel. One grid halved the cost, and a delivery then read 93 µs in place of 54, probably because it no longer shared a heartbeat's wake-up.
- **A new person's first screen took 300 ms on an idle engine.** It waited for five checks of the primary in a row. It now takes about 105 ms.
- **NATS and the ingester each take 0.4 to 0.9 core at any rate of commits,** since their cost is for each batch. A commit's cost at a tenth therefore overstates that at full size.

## The support desk

These are from `sweep --scenario tenants`, in microseconds of CPU, with one run for each build. The runs of `4bf6f264` and `4bf83f8d` were stopped before their grants had ended.

| | `4bf6f264` | `75be67ff` | `4bf83f8d` |
|---|--:|--:|--:|
| a first screen: small tenants; large | 11,252; 153,043 | 8,927; 22,247 | 8,889; 21,077 |
| a further query: small; large | 1,596; 286,498 | 749; 19,393 | 671; 20,660 |
| a delivery | 292 | 268 | 314 |
| a resume: small; large | **648; 731** | 2,223; 3,337 | 1,627; 2,471 |
| a small tenant's first screen, typical ms | **30** | 52 | 52 |

Resumes and the wait for a small first screen are worse than they were.

## Changes to Kestrel

- **A broadcast** is now a 150th of the run's clients, and no longer of the named profile's. The judge was at fault: at a tenth no commit could reach 1,000 clients, so the gate was never measured. The named profiles are unchanged. In a smaller run the widest commits now have the broadcast's limit, as they do at full size.
- **Three failures at the peak** are new overloads: `surge`, `slow-node` and `new-node`. Each has been run once, at the size of `smoke` on a busy machine, and was exact. The first two passed. In the third the node had its share and no delivery took 2 s, but the usual gates failed afterwards while the machine's load was over 100.
- **Still missing** are the hot row, the million rows under `screens`, the outage of Postgres, and an edge that is added.
- **`screens` with Postgres** gives the generator 11 cores in place of 6, since it needs about 8 at full size. That run has not been made.

Somebody who did not write them read three earlier changes for their strictness. `d4148e38` mends the matching of waits, and loosens nothing. `6319a7a3` verifies fewer TLS signatures, which no gate judges, and counts more as the generator's own delay, which is never taken off a time. `b7c6d6c1` loosens only the `load` gate of `screens`: a storm counts once it is committed, whether or not a screen shows it. `exact` still checks what it should have delivered.

## Exactness at `5d191ac5`

The simulation passed 1,000 seeds of `screens`, 1,500 of `streams`, 1,500 of `faults` and 600 of `users`.

The checker of [the last check of the promises](promises-at-e2cbe868.md), which shares no code with the tests, ran six profiles once each, for 100 s, with 24 clients. They ran side by side, and beside a build. It compared 298,000 states with Postgres's answers, and none was wrong. That is its light load, and no new check of every promise.

Five profiles passed: no faults, faults of nodes, of the network, promotions, and migrations with faults of nodes. The mix of all failed for two reasons. Seven aggregates by an enum refetched at a new label, which is a known issue. And a restarted node waited for good, because the checker had changed the file of shapes without raising its `revision`, which a cluster now refuses.

## Beside `4bf6f264`, at `6049e7a5`

These ran in this order, in one benchmark, with `SEED=9101 tools/benchmarks/kestrel/measure`. Times are in milliseconds, and include the kills. "Stolen" is the cores that the host took away.

| load | build | cores | GiB | p50 | p99 | worst 10 s | serve kill | edge kill | stolen |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| screens/10 | old | 9.6 | 6.3 | 59 | 3,047 | 4,784 | 7,963 | 10,551 | 10.6 |
| | new, void | 5.9 | 4.6 | 23 | 676 | 840 | 1,294 | 2,589 | 18.8 |
| | old | 8.1 | 6.1 | 145 | 34,603 | 38,535 | 43,516 | 39,584 | 15.4 |
| | new | 6.0 | 4.3 | 12 | 659 | 946 | 860 | 2,802 | 11.6 |
| | old | 9.2 | 6.5 | 107 | 4,915 | 7,176 | 11,010 | 11,010 | 11.3 |
| | new | 6.2 | 4.5 | 13 | 137 | 297 | 565 | 1,565 | 15.6 |
| standard | old | 6.7 | 6.5 | 7.6 | 57 | 41 | 79 | 1,409 | 1.7 |
| | new | **8.3** | 6.4 | 6.9 | 61 | **81** | 234 | 426 | 0.8 |
| rough | old | 9.7 | 11.0 | 13.6 | 131 | 137 | 516 | 1,614 | 2.5 |
| | new | **12.0** | 11.0 | 15.4 | 146 | **206** | **2,179** | 954 | 4.5 |
| screens/10, 180 s | new | 6.0 | 4.6 | 3.8 | 12 | 123 | 216 | 1,237 | 0.1 |
| screens/20, 180 s | new | 4.0 | 2.9 | 4.2 | 11 | 63 | 177 | 750 | 0.1 |
| screens/4 | new | 9.7 | 8.2 | 5.4 | 852 | 1,065 | 1,548 | 2,540 | 0.6 |
| screens, with 23 cores for the engine | new | 21.5 | 33.9 | 64,750 | 75,497 | 76,546 | 111,673 | 73,925 | 1.8 |

- **Only the twentieth passed every gate.** The tenth missed `latency` and `patience`.
- The first six runs lost a third to a half of the machine, so their times say only that the new build copes better with that.
- **The standard and rough mixes take 24% more cores than they did,** mostly on the serve nodes, and their worst periods are later. Their clients share subscriptions, which edges used to fan out, and each worker follows the whole log. The rough mix's serve kill also disconnected four clients.
- The full size collapsed on 23 cores as it had on 16. No state was wrong, but 768,814 deliveries were still missing at the end, and 234 queries had refetched. Every other run was exact.

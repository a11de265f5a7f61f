# Kestrel's runs before the baseline

These are the results of builds before `2b732361`, under the load generator of their time. [That generator's own delay](kestrel-yardstick.md) is in all of their latencies, and was not measured.
The limits are the first ones. [Performance](../docs/performance.md) has the present figures.

**What was real.** Unless a section says otherwise, each run had the release binary, Postgres 18 with `fsync` on, three NATS servers, and a TCP
connection for every client. All of them ran on loopback, on one otherwise idle virtual machine with 32 AMD EPYC vCPUs, with their files on its ext4 disk. Postgres and the load generator shared that machine with the engine.
The clients were Kestrel's own, with eight of Electric's among them, and every answer was checked. There was no network, load balancer or TLS
between the engine and its clients. Each run had a new seed, and we have left out no run of the commits shown.

**How to read the tables.** A cell with several figures has one for each run, in the order of the seeds. A figure in bold in a table of gates missed its limit. A run is *exact* if no client had a wrong state, a gap, a duplicate or a missing delivery.
The virtual machine's host had other tenants, so the tables also give the seconds for which our vCPUs waited for the host (steal time). The higher that is, the more the run was disturbed.

## `5d3502d`

These are runs of Kestrel's [`machine` profile](#machine) on an otherwise idle VM with 32 AMD EPYC cores. They last 40 to 60 s, and not the profile's 180 s. No run had a wrong state or a refetch.
The two gates that need the serve role's own benchmark were not measured in them.

**The standard mix.** `6afde86` and `5d3502d` ran alternately, with the newer build's load generator.

| | limit | `6afde86` | `5d3502d` |
|---|--:|--:|--:|
| seconds that vCPUs waited for the host | | 14, 38, 223 | 44, 55, at most 70 |
| commit to receipt, p50 ms | | 20, 21, 21 | 20, 20, 18 |
| p99 | | 105, 133, 161 | 181, 173, 93 |
| p99 of the worst 10 s | 250 | 207, 235, **315** | **334**, **317**, not recorded |
| failover, ms | 5,000 | 1,729, 1,720, 1,999 | 2,212, 2,114, 1,729 |
| cores | 13 | 5.98, 5.89, 5.89 | 6.34, 6.23, 5.92 |

We aimed for the new build to be no slower and no dearer, and it is not. It used more CPU in each pair, and it missed the `latency` gate in the two runs whose figure we have.

**The rough mix misses `latency`.** [The results](results/kestrel-rough.txt) have every run.

| parts | build | p50, ms | p99, ms | p99 of the worst 10 s | cores |
|---|---|--:|--:|--:|--:|
| `dependencies` and `batches` | [just before `e3794c7`](pacing.md#watermarks-wait-too) | 20 | 197 | **332** | 9.0 |
| those and `filters` | `55e5cb5` | 80 | 909 | **1,450** | 9.5 |
| those, `windows` and `channels` | `5d3502d` | 1,991 | 23,593 | **27,132** | 11.1 |

**With all five parts the engine does not keep up.** Reads from the store took 1 to 3 s, the serve nodes ran out of `--buffer-bytes` while they waited, and subscriptions fell back to catching up 21,863 times. Some changes were a minute late, and 18 clients
were not current when the run ended. We have not found out why the store is so slow there. Without `windows` and `channels` its reads mostly took under 100 ms. [`maintenance`](streaming.md), the sixth part, misses several gates by itself.

## `145ac9e`

These are earlier runs of Kestrel's [`machine` profile](#machine), on `145ac9e` and on `6afde86`, with the same load generator. To fit the time that we had, they last 60 s unless marked otherwise, and not the profile's 180 s. Some changes to access paths and to catching up came after `145ac9e`, and were not
measured. All the runs in these tables were exact, and no client refetched.

Two gates come from one run of the serve role's own benchmark, on another machine. There a subscription took 1,717 bytes, and the ratio of the `unsubscribe` gate was 1.01.

**The standard mix.** The two builds ran alternately.

```
make bench PROFILE=machine ARGS='--seconds 60 --engine PATH'
```

| | limit | `6afde86` | `145ac9e` |
|---|--:|--:|--:|
| seeds | | 593131568, 952109686, 295592538 | 772891670, 122814912, 471118726 |
| seconds that vCPUs waited for the host | | 13, 4, 18 | 28, 10, 74 |
| commit to receipt, p50 ms | | 20, 20, 20 | 18, 17, 18 |
| p99 | | 143, 82, 91 | 112, 81, 151 |
| p99 of the worst 10 s | 250 | **264**, 184, 197 | 189, 146, **264** |
| slowest storm, ms | 2,000 | 545, 356, 424 | 463, 379, 487 |
| first sync, p99 ms | 1,000 | 135, 126, 106 | 167, 98, 207 |
| failover, ms | 5,000 | 1,884, 1,688, 1,729 | 1,851, 1,655, 2,032 |
| peak memory, GiB | 12 | 3.32, 3.27, 3.22 | 3.32, 3.34, 3.35 |
| cores | 13 | 6.14, 5.63, 5.65 | 6.24, 5.90, 6.12 |

We aimed for the new build to be no slower than the old, and to use no more CPU. Its median delivery is 2 ms sooner, and the ranges of the p99s overlap. **Its CPU was higher in each pair of runs**, though the host also took more time from each of its runs.

We chose the default `--batch-interval` from three earlier runs:

| build | seconds that vCPUs waited for the host | cores | p99 of the worst 10 s, ms |
|---|--:|--:|--:|
| `6afde86` | 149 | 5.89 | 241 |
| `52d7d0d`, with an interval of 10 ms | 136 | 6.80 | **477** |
| `52d7d0d`, with an interval of 20 ms | 54 | 6.04 | 187 |

**The rough mix.** These runs have two of its parts, `--mix dependencies,batches`.

| | limit | `6afde86` | `145ac9e`, 180 s | `145ac9e` | `145ac9e` |
|---|--:|--:|--:|--:|--:|
| seed | | 664164026 | 909783085 | 251241743 | 431027179 |
| seconds that vCPUs waited for the host | | 290 | 68 | 51 | 149 |
| commit to receipt, p50 / p99 ms | | 999 / 18,481 | 23 / 227 | 27 / 303 | 54 / 532 |
| p99 of the worst 10 s | 250 | **26,870** | **477** | **383** | **770** |
| slowest delivery | 2,000 | **34,865** | 1,028 | 1,098 | **2,146** |
| slowest storm, ms | 2,000 | **22,151** | 1,040 | 987 | **2,097** |
| queries to Postgres for a storm, on unread / resident groups | 10 / 0 | **20 / 1** | 2 / 0 | 2 / 0 | 2 / 0 |
| first sync, p99 ms | 1,000 | **3,949** | 412 | 557 | **1,057** |
| failover, ms | 5,000 | **5,734** | 2,474 | 2,589 | 3,326 |
| memory's growth, % | 10 | **31** | **11** | 5.6 | 5.1 |
| peak memory, GiB | 12 | 6.6 | 4.6 | 3.9 | 3.8 |
| cores | 13 | 10 | 9.8 | 9.1 | 8.6 |

The worst seconds were those of the failover, and of the storm in which a project of 100 tasks is given to the giant team. On a quiet host, [two runs of `084c7a5`](optional-mechanisms.md) had a p99 of 274 and 287 ms in their worst 10 s, and missed no other gate. We cannot say
how much of the difference comes from the host, and how much from the changes since that build.

**With the `filters` part as well,** there was one run, and our time limit ended it before its answers were checked. Its progress lines show 10 to 11.5 cores, and a p99 of 0.7 to 3.6 s, counted from when each write was due. So it would have
missed `latency`.

**With only the `filters` part,** [two runs of 30 minutes](levelling-off.md) at lower rates of commits were exact, and their cores, memory and disk were level within 5%. Both missed `latency`, `load`, and the `level` gate's limit on the p99.
[The sweep](results/sweep.md#filters) has the cost of each filter.

## `machine`

The `machine` profile has 30 million rows, 25,000 commits/s, 40,000 subscriptions, 150,000 clients and 100,000 deliveries/s, and lasts 180 s. The engine runs as 12 serve nodes, two store nodes and two ingest nodes.

```
make bench PROFILE=machine JSON=machine.json
```

Three runs of `7728eab` alternated with three of `4114f66`, which is an earlier build. All six used the newer build's load generator.

| gate | | limit | `7728eab` | `4114f66` |
|---|---|--:|--:|--:|
| | seeds | | 557161422, 206179510, 874300084 | 202516396, 883116689, 529364796 |
| `exact` | wrong, missing or repeated changes; refetches | 0 | 0 | 0 |
| `latency` | p99 of the worst 10 s, ms | 250 | 242, 158, 170 | **1,278, 322, 465: missed** |
| | slowest, ms | 2,000 | 506, 336, 455 | **2,818**, 655, 1,196 |
| `storm` | slowest last client, ms | 2,000 | 506, 307, 319 | 1,778, 512, 524 |
| `source` | queries for a storm on unread groups | 10 | 1 | 1 |
| | on resident groups; reads of one group | 0; 2 | 0; 1 | 0; 2 |
| `first_sync` | p99, ms | 1,000 | 143, 109, 113 | **1,171**, 231, 342 |
| `failover` | last client current, ms, with no refetch | 5,000 | 1,778, 1,606, 1,622 | 2,998, 1,876, 2,073 |
| `memory` | peak, GiB | 12 | 3.39, 3.44, 3.46 | 3.41, 3.42, 3.51 |
| | a subscription, bytes | 2,048 | 1,603 | 1,574 |
| | an idle connection, bytes | 20,480 | 1,922, 1,748, 1,573 | 1,660, 2,185, 1,922 |
| `stalled` | growth, %, with about 900 stalled clients disconnected | 10 | 0.9, 1.0, 1.3 | 2.3, 1.9, 1.1 |
| `resume` | refetches, of 1,500 clients | 0 | 0 | 0 |
| `unsubscribe` | cost on 50,000 values, against that on 50 | 2 | 1.06 | 1.01 |
| `cores` | all roles and NATS | 13 | 5.90, 5.61, 6.06 | 6.05, 5.93, 6.11 |
| `load` | the lowest share achieved of anything that was asked for | 0.95 | 1.00 | 1.00 |
| | writers behind schedule, ms | 1,000 | 184, 116, 60 | **3,539**, 180, 502 |

The bytes of a subscription and the ratio of `unsubscribe` come from one run of the serve role's benchmark for each commit. These are further figures from the same six runs:

| | `7728eab` | `4114f66` |
|---|--:|--:|
| **seconds that vCPUs waited for the host, summed** | 83, 29, 44 | 480, 155, 168 |
| commit to receipt in the whole run, p50 ms | 20, 19, 20 | 28, 23, 24 |
| p99 | 108, 73, 84 | 778, 159, 239 |
| the walsender's part, p99 | 6, 5, 6 | 34, 8, 9 |
| cores: serve | 4.43, 4.23, 4.58 | 4.40, 4.50, 4.57 |
| store | 0.90, 0.85, 0.90 | 0.98, 0.87, 0.94 |
| NATS and ingest | 0.57, 0.54, 0.59 | 0.67, 0.56, 0.58 |
| not the engine's: the walsender | 0.51, 0.49, 0.50 | 0.62, 0.61, 0.60 |
| the rest of Postgres | 6.3, 6.0, 6.6 | 6.7, 6.4, 6.6 |
| groups read from Postgres a second time | 0, 0, 0 | 16, 195, 173 |
| all clients synced at the start, s | 36, 33, 38 | 32, 34, 40 |
| rows checked, millions | 136, 140, 146 | 134, 138, 143 |

**These runs do not show that the newer build has the better latency.** The host took far more time from all three runs of the older build, and on a quiet host a build like the older one
[passed three times](late-seconds.md). What the runs do show is that the margin is not wide. If the host takes several cores for some seconds, the `latency` gate fails. Two things did improve in the newer build: the walsender uses less CPU, and fewer groups are read from Postgres a second time.

![Latency and memory in each second](results/images/machine.svg)

The plot is of a fourth run of the newer engine (seed 284933895), on a Xeon machine. That run **missed `latency`**, at 287 ms, because of second 1 of the run, when other work was using the machine's cores.
In no other second did the p99 pass 153 ms. Over the whole run, the p50 was 19 ms and the p99 56 ms, on 5.3 cores.

**With TLS** between Postgres and the engine, the walsender has little CPU to spare. The two builds below ran alternately with `--tls --seconds 75`, on a quiet host, and all runs were exact. `bd08fd4`
[narrows the replication stream's TCP window](walsender.md#one-window-for-every-distance) as `5d3502d` does, except for a cap that matters only at long round trips.

| | `bd08fd4` | `4114f66` |
|---|--:|--:|
| seeds | 170995809, 554751813, 927445132 | 960391050, 359870387, 740839124 |
| p50, ms | 18, 19, 19 | 23, 21, 21 |
| p99 | 69, 72, 91 | 250, 94, 140 |
| the walsender's part, p99 | 9, 8, 13 | 225, 8, 86 |
| p99 of the worst 10 s | 153, 174, 193 | **293, missed**, 198, 193 |
| the walsender's cores | 0.69, 0.71, 0.72 | 0.80, 0.74, 0.76 |
| the engine's cores | 5.62, 5.73, 5.77 | 5.90, 5.76, 5.59 |

## Against the baseline

[The baseline](baseline.md), `af17b37`, cannot run as a cluster, and cannot carry the `machine` profile. So for this comparison both builds ran as one process, with 14,000 clients, 4,000 subscriptions
and 3 million rows, at `machine`'s rates of commits and deliveries, for 30 s. They ran alternately, in the order shown, with the same load generator. All six runs were exact. Times are in ms.

```
make bench PROFILE=machine ARGS='--clients 14000 --subscriptions 4000 --rows 3000000 --views 0.1 --seconds 30 --engine PATH'
```

| | seed | deliveries/s | cores | peak GiB | p50 ms | p99 | p99, worst 10 s | slowest | slowest storm | first sync p99 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| baseline | 495620381 | 103,269 | 3.34 | 0.66 | 15 | 438 | 467 | 1,311 | 313 | 963 |
| `7728eab` | 559284065 | 100,020 | **2.20** | 0.45 | 20 | 41 | 47 | 124 | 130 | 71 |
| baseline | 738867524 | 101,309 | 3.35 | 0.63 | 14 | 37 | 41 | 186 | 153 | 138 |
| `7728eab` | 801562744 | 87,679 | **2.19** | 0.46 | 21 | 47 | 53 | 193 | 163 | 81 |
| baseline | 956596762 | 101,629 | 3.25 | 0.67 | 14 | 45 | 60 | 193 | 99 | 92 |
| `7728eab` | 18275837 | 102,535 | **2.41** | 0.46 | 22 | 45 | 72 | 233 | 228 | 87 |

The baseline's median is 3.34 cores and that of `7728eab` is 2.20, which is a third less. `7728eab` also uses 30% less memory. One of its runs had only 88% of the deliveries that were asked for, and so missed the `load` gate.
**At this size, the median delivery of `7728eab` is 7 ms slower than the baseline's.** The ranges of the p99s overlap, and so do those of the storms.

## Faults

This is one run of `7728eab` (seed 550584175), with 5,000 commits/s, 30,000 clients, 8,000 subscriptions, 6 million rows and three store nodes. Its files were on tmpfs, and the machine's load average was 2 to 8. Each fault lasted 12 s.
The run was exact, and **no client refetched**. The slowest delivery is in ms.

```
make bench PROFILE=machine ARGS='--faults all --commits-per-second 5000 --clients 30000 --subscriptions 8000 \
    --rows 6000000 --views 0.2 --store-nodes 3'
```

| event | target | p99 ms | slowest delivery | groups read from Postgres again | |
|---|---|--:|--:|--:|---|
| a serve node is killed | its clients current in 5 s | 28 | 134 | 0 | met: all 7,782 in 1.1 s |
| a store node is killed | 2 s, no group read again | 22 | 42 | 0 | met |
| a store node is paused | the same | 23 | 516 | 0 | met |
| a store node is wiped | the same | 23 | 39 | 0 | met |
| the JetStream leader is killed | 2 s | 33 | 148 | 0 | met |
| the ingest leader is killed | 2 s | 23 | 226 | 0 | met |
| the ingest leader is paused | 5 s | 2,523 | 3,015 | 2 | met |
| every node and NATS server is killed | nothing lost | 10,879 | 11,731 | 1 | met: all current in 11.7 s |

On earlier builds, a paused store node delayed changes by up to 2.0 s, and in [2 of 36 faults of store nodes](faults.md#groups-that-were-read-again) a group was read from Postgres again.

**100 serve nodes** on the one machine keep up, and put no more load on Postgres. In one exact run of `7728eab` (seed 963064129), Postgres saw 11 connections, and that number is [bounded](../docs/postgres.md#connecting).
The worst 10 s had a p99 of 23 ms, and the slowest delivery took 90 ms. The engine used 3.6 cores and 6.6 GiB. The load was that of [the comparison with the baseline](#against-the-baseline), with `--commits-per-second 5000 --seconds 20 --serve-nodes 100`.

## Following the log

Every serve node reads the whole log, so changes that concern none of its clients must be cheap. Our aim is that 25,000 such changes a second cost a node under 0.05 core. **The engine meets that, narrowly.** In three runs of `7728eab`, a node took 0.048, 0.043 and 0.043 core,
measured to the nearest 0.003.

These runs give a node a little more work than the aim describes. Some commits have several rows, so there are about 28,000 changes a second. And the storms and the writes to the giant team still give each node over 100 deliveries a second.
[The journal](cpu.md) says where the time goes.

```
make bench PROFILE=machine ARGS='--clients 2000 --subscriptions 2000 --rows 1000000 --views 0.01 --concerned 0 \
    --seconds 15 --serve-nodes 4'      # divide the serve role's cores by 4
```

## Fan-out

This benchmark sends one change to 10,000 clients, 40 times. To show the least that this could cost, it does the same with two servers that only write to their sockets. CPU and memory are those of the server alone, and the engine's include all three roles. The figures are three runs of `7728eab`.

```
cargo bench -p sharedview --bench fan_out -- 10000 40
```

| server | µs of CPU a delivery | KiB a client |
|---|---|---|
| a bare loop over sockets | 8.20, 7.53, 7.42 | 0 |
| an empty hyper SSE server | 13.75, 13.65, 14.00 | 10.4 |
| **the engine, SSE** | 13.90, 13.53, 12.95 | 4.1, 4.2, 4.1 |
| the engine, SSE with gzip | 13.17, 13.33, 13.95 | 4.0, 4.2, 4.3 |
| the engine, long poll | 32.20, 29.95, 30.13 | 5.1, 5.6, 5.2 |

So one core makes 72,000 to 77,000 deliveries a second over server-sent events (SSE). That is 99 to 108% of the empty server's rate, where our aim was 80%. It is 56 to 59% of the bare loop's rate.

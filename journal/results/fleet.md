# The fleet: 1.5 million clients

[The runs of the new path](../fleet-on-the-new-path.md) are later than all of these.

This page has the results of [Kestrel](../../tools/benchmarks/kestrel/README.md), the project's load test, on many machines. Kestrel's `fleet` profile has 1.5 million clients, and judges a run by pass-or-fail limits, which we call [gates](../../tools/benchmarks/kestrel/README.md#gates). These runs had the first limits.

**[The last release](#at-4bf6f264) missed 2 s at this size.** The rest of this page is about earlier builds.

**On the test machines' own network, the engine served those 1.5 million clients with no wrong answer, on 54 cores, but it passed only 10 of the 12 gates.**
The median delivery took 30 ms, and the p99 was 220 ms. The largest run that passed all 12 gates with its clients across that network had 422,000 clients.

Four later experiments did better, or added faults, but they needed help that no deployment has: [a relay of ours bundled the clients' packets](#what-was-real), to get more of them through that network.
We have since removed that relay, so those experiments cannot be repeated from this repository. Each is marked **bundled** below.

Those builds have [the old evaluator](../evaluator.md). [Sizing](../../docs/deployment.md#sizing) turns the figures into advice, and [the journal](../fleet.md) has every run.

## At `4bf6f264`

**The engine at `4bf6f264` did not deliver this load within 2 s.** An earlier one did for 99% of changes, with no edges, on 54 cores. The two were not run side by side, and these hosts may have been busier.

Both runs were of the standard mix, with 1.5 million clients, the log producer and default flags. Each is one run, on 91 virtual machines with 314 cores:

| machines | cores each | each ran |
|--:|--:|---|
| 1 | 8 | the coordinator and the producer |
| 3 | 2 | NATS |
| 6 | 5 | a store node |
| 9 | 6 | a serve node |
| 36 | 3 | four edges |
| 36 | 3 | four of Kestrel's workers |

| | three zones, three copies, no affinity | one zone, with affinity |
|---|---|---|
| p99 of each 5 s | 5 s at first, and **57 s** after 85 s, when it was stopped | **2.2 to 7.1 s** throughout 180 s |
| engine cores; memory | 51–63; 62 GiB, rising to 90 | 55–65; 54 GiB, rising to 73 |
| subscriptions on each serve node | about 185,000, so over four copies of each | about 115,000 |
| the thread that drives a serve node | 72–94% busy, on eight of nine | 68–80% busy, on eight of nine |
| its other workers | at most 30% busy | |
| faults | none | the slowest serve machine was cut off at about 80 s |

- **Serve nodes fell behind with two of their six cores in use.** In the first run, nodes that lost under 6% of their time to the host were late too.
- Those eight nodes each sent edges 23 to 84 MB/s in the first run, in at most 13,000 packets a second. So packets were not their limit.
- **The hosts were noisy.** Most machines lost 3 to 20% of their time, several about 35%, and one serve machine over 60%. In the second run that node said that it was overloaded for 80 s, and still had 50,000 subscriptions.
- Cutting it off did not bring the p99 under 2 s. The cause of the rest was not found. The times are Kestrel's running figures, so they include any delay of the producer and the load machines.
- The first run's clients took 5 minutes to gather, and the second's 4.
- **Neither run was checked for exactness.** The first was stopped. In the second, the load machines were given up once Kestrel printed "checking", and it then hung, probably because it still needs its workers for the timings. Keep them until the report is out.

Starting the machines and making both runs took 20 minutes, and 104 core-hours.

## On the network as it is

No run in this table used the relay. All were *exact*, which means that no client had a wrong state, a gap, a duplicate or a missing delivery. Times are in ms, and a *load machine* is one that runs clients. [The journal](../fleet.md#the-earlier-runs-in-brief) has the smaller runs too.

| build | clients | setup | p50 / p99 | worst 10 s p99 | slowest | engine cores | gates passed, of 12 |
|---|--:|---|--:|--:|--:|--:|--:|
| `56f640a` | 1,500,000 | 21 serve and 22 load machines, no gzip | 30 / 220 | 635 | 3,600 | 53.7 | 10 |
| `445e731` | 422,000 | 6 serve and 6 load machines | 17 / 151 | 211 | 640 | 13.8 | 12 |
| `d3d3449` | 1,500,000 | clients on the same machines as their serve nodes, and not across the network; no gzip | 8 / 61 | 128 | 2,400 | 65.5 | 11 |
| `44bf3f5` | 1,500,000 | the same | 13 / 56 | 93 | 1,700 | 59.5 | 12 |
| `445e731` | 1,500,000 | clients on the same 15 machines as their serve nodes | 16 / 127 | 247 | 2,160 | 59.5 | 11 |
| `c4b86b6` | 1,500,000 | real Postgres, at 10,000 commits/s | 37 / 283 | 786 | 4,400 | 36.6 | 9 |

**At the full size, the network was the limit.** Each virtual machine's network is a tunnel that runs on one thread, and carries about 68,000 packets a second each way. Our machines needed 50,000 to 69,000 even before any burst.

In one more run, with 20 serve machines and 20 load machines, the cluster carried the load on 51 to 56 cores. But the tunnels' threads were 70 to 90% busy, and the p99 of each 5 s was between 0.28 and 1.7 s.
We stopped that run after 75 s, before its answers were checked. With more and smaller machines, each would need fewer packets.

The tests of [a thousand nodes](#1000-serve-nodes) and of [power cuts](#power-cuts) did not use the relay either.

## What was real

This section describes the bundled runs, which include every fleet run of the engine at `7728eab`.

The serve nodes, the store nodes, NATS, each client's own TCP connection and the checks of answers were all real. Unless we say Postgres, the changes came from the [log producer](../design/kestrel.md#the-log-producer), which runs the
real ingest role over computed rows. There was no load balancer. The clients chose their nodes themselves, and all clients of one subscription preferred the same node. They asked for gzip. There was no TLS.

| machines | cores each | what each ran |
|--:|--:|---|
| 1 | 8 | the producer, and Kestrel's coordinator |
| 2 | 2 | a NATS server, with an fsync for every write |
| 4 | 8 | a store node. One of them also ran the third NATS server. |
| 21 | 6 or 8 | a [NATS leaf node](../../docs/deployment.md#relays), and 5 or 6 serve nodes with 2 threads each |
| 21 | 4 or 6 | 5 or 7 of Kestrel's workers, with 13,000 clients each |

They were AMD EPYC virtual machines, with 4 GiB of memory for each core, and with CUBIC congestion control. Their hosts had other tenants. One machine lost 3 of its 8 cores to those tenants throughout the main run.

**The clients' packets were bundled.** A relay took the IP packets between clients and serve nodes, and sent them through the virtual machine's tunnel many at a time. The tables below call it the *bundler*, and its code is `tools/deployment/bundle.c` at `869e205`. It held a packet for up to 4 ms at
one end and 2 ms at the other, and every latency of those runs includes that. It used 24 cores. We do not count those as the engine's, although they include the kernel's TCP work on the packets that it delivered.
The log and the store's reads were not bundled.

The reports in [`results`](fleet) are cut down to the figures that this page cites, and to the seconds in which deliveries were late. The whole reports are in the same folder at `869e205`.

## The main run

**Bundled.** This one run passed all 12 gates, on 49 virtual machines. [This is its report](fleet/fleet.json). The machines' clocks agreed to within 1.8 ms when the run began.

| load | achieved | asked |
|---|--:|--:|
| clients | 1,499,955 | 1,500,000 |
| subscriptions | 415,257 | 400,000 |
| rows | 300.7 million | 300 million |
| commits/s, for 180 s | 25,000 | 25,000 |
| deliveries/s | 1,010,958 | 1,000,000 |
| arrivals/s, and departures/s | 800 | 800 |

| gate | value | limit |
|---|---|---|
| `exact` | No wrong answer or refetch in 1,590,230 clients, 1.41 billion rows and 414,902 states. | none |
| `latency` | The p99 of the worst 10 s was 213 ms, and the slowest delivery took 0.66 s. | 250 ms, 2 s |
| `storm` | The slowest took 0.58 s. It gave 100 tasks to the giant team. | 2 s |
| `source` | A storm cost 1 query to Postgres if its groups were unread, and 0 if they were resident. No group was read twice. | 10, 0, 2 reads |
| `first_sync` | The p99 was 259 ms. | 1 s |
| `failover` | 12,825 clients were current on other nodes in 0.96 s, with no refetch. | 5 s |
| `memory` | 29.3 GiB in all, 1,603 bytes for a subscription, and 3.9 KiB for an idle connection. | 120 GiB, 2 KiB, 20 KiB |
| `stalled` | Memory grew by 2.8%, and 13,376 clients that had stopped reading were disconnected. | 10% |
| `resume` | 15,000 clients resumed with no refetch. The stores' 8 GiB disks would hold about 20 minutes of history. | none |
| `unsubscribe` | 1.00× | 2× |
| `cores` | 50.3 | 128 |
| `load` | The run achieved all that was asked, and no write was over 66 ms late. | 95%, 1 s |

The bytes of a subscription and the ratio of `unsubscribe` come from the serve role's own benchmark, which ran on another machine and was passed in with `--inside`.

![Latency and memory in each second](images/fleet.svg)

Over all 190 million deliveries, the median was 21 ms and the p99 was 125 ms. In three single seconds the p99 passed 250 ms, and two of those were during the storm that gives 100 tasks to the giant team. **That storm leaves little margin.**
[With 15 serve and 15 load machines](../fleet.md#the-third-visit-bundled-packets) instead of 21 of each, the load machines ran out of CPU during it, and the run missed `latency`.

| role | cores, user + system | GiB | disk, GiB | MB/s in | MB/s out | the tunnel's cores | the bundler's cores |
|---|--:|--:|--:|--:|--:|--:|--:|
| serve | 26.2 + 11.3 | 21.2 | | 322 | 590 | 7.5 | 10.3 |
| their NATS leaf nodes | 0.9 + 1.2 | 0.5 | | | | | |
| store | 7.1 + 2.4 | 3.2 | 9.7 | 43 | 197 | 1.5 | |
| NATS | 0.2 + 0.2 | 0.2 | 1.5 | 12 | 62 | 0.2 | |
| producer | 0.6 + 0.2 | 4.2 | | 3 | 15 | 0.2 | |
| **engine** | **50.3** | **29.3** | | | | **9.4** | **10.3** |
| clients | 9.4 + 5.9 | | | 586 | 103 | 6.4 | 13.9 |

We sampled the traffic and the network's CPU from `/proc` on each machine, and not for each process. So the third NATS server's share of those is in the stores' row. Counting everything that ran on them, the engine's machines were busy
for 83 cores, which is still within the budget. Measured from outside the virtual machines, 80 s into the run, the median machine used 65% of its CPU. The busiest was a load machine, at 85%. No machine used over 23% of its memory.

**The stores' CPU had not levelled off.** Their machines went from 10 cores in the first 30 s to 16 cores in the last, so a run of three minutes understates what they need. We know of [two causes](../store-held-rows.md#why-the-stores-cpu-rose-during-a-run). In [later runs of half an hour](../levelling-off.md), at a tenth of this size and less, the engine's CPU was level.

Before the measured run, the 1,515,000 clients took 170 s to complete their first syncs.

## Faults at peak

**Bundled.** The full load ran for 330 s, with five store machines and 20 serve machines, while we caused the faults below. The cluster had recovered from each before the next began. **No client had a wrong state, a gap, a duplicate or a refetch,** in
1,650,224 clients and 1.75 billion rows. [The report](fleet/fleet-faults.json) lists every second in which deliveries were late.

Unless a row says otherwise, recovery is the time from the restart, or the end of the fault, until every delivery was again within 2 s.

| second | fault | slowest delivery | clients cut off | recovery |
|--:|---|--:|--:|---|
| 14 | every process on 2 of 20 serve machines is killed, for 25 s | 45 s; p99 2.3 s | 148,364 | All but about 60 were current on other nodes within 6 s. Those 60 waited for their own timeout of 45 s on a silent connection. |
| 50 | a NATS server loses power, for 12 s | p99 1.1 s | 0 | 2 s after the cut |
| 82 | a store machine loses power, for good | 3.1 s | 86 | 10 s after the cut |
| 147 | a NATS server, a store and 2 serve machines are cut off, for 10 s | 20 s | 24,725 | 10 s |
| 196 | all four stores lose power, for 5 to 9 s | 16 s | 7 | 16 s |
| 241 | all three NATS servers lose power, for 5 to 6 s | 14 s | 64 | 12 s |
| 283 | all stores and all NATS servers lose power, for 10 to 14 s | 30 s | 280 | 26 s |

The gates make no allowance for faults, and this run passed 6 of the 12. Besides the gates on time, **it missed `source`.** One group was read from Postgres four times, and storms on resident groups cost up to 3 queries
during the network partition and during the last fault. Memory peaked at 42 GiB. At second 274, when there was no fault, one delivery took 2.2 s. We did not find out why.

## Real Postgres, a cold start, and the ingest leader

**Bundled.** In this run the changes came from Postgres 18, with `fsync` on and with huge pages. Postgres had one machine of 8 cores, which also served the connections of 100 writers. It had 50 million rows. They took about 10 GB of a disk that had 24 GB free, and that also took the WAL. Two ingesters
ran on other machines. All clients arrived at once, at a cluster that had no rows yet. The run passed **10 of the 12 gates**, and [this is its report](fleet/fleet-postgres.json).

| | |
|---|---|
| the cold start, before any write | All 1,515,000 clients were current after 193 s. Meanwhile they received 31 million 503s. Postgres's machine was busy for 1.6 cores. |
| the load on Postgres | The engine had 6 connections at the end. It made 103,896 queries for 914,724 groups, of which 7 were read twice. |
| `exact` | No wrong answer or refetch in 1,590,261 clients and 1.43 billion rows. |
| the load achieved | 1,499,950 clients, 25,001 commits/s and 1,008,405 deliveries/s for 180 s, on 55.8 engine cores and 38.4 GiB. |
| the leading ingester was killed, at second 152 | The standby was leading after 1.4 s. The slowest delivery took 3.6 s. From 4 s after the kill, all deliveries were again within 2 s. |
| `latency`, **missed** | The kill alone is enough to miss this gate. But the p99 was also between 250 and 434 ms in 26 other seconds. Apart from the kill, no delivery took over 1.3 s. The median was 35 ms. |
| `load`, **missed** | Postgres confirmed one write 1.16 s after it was due, and the limit is 1 s. |

## Scale in steps

**Bundled.** These runs test whether cost grows in proportion to the load. The clients, subscriptions, rows, deliveries and serve nodes are all scaled together. The commits stay at 25,000 a second, and the large views stay at their full size. The smaller runs lasted 60 s, and all runs were exact.

| share of the fleet | clients | serve nodes / machines | engine cores | clients a core | GiB | p50 / p99, ms | worst 10 s p99 | gates passed |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 1/16 | 93,748 | 8 / 2 | 3.6 | 26,300 | 3.7 | 20 / 193 | **371 ms** | 11 |
| 1/8 | 187,499 | 15 / 3 | 6.4 | 29,400 | 5.1 | 22 / 93 | 168 ms | 12 |
| 1/4 | 374,998 | 30 / 5 | 10.8 | 34,700 | 8.1 | 18 / 84 | 137 ms | 12 |
| 1/2 | 749,986 | 60 / 11 | 21.5 | 34,900 | 13.9 | 17 / 86 | 190 ms | 12 |
| all | 1,499,955 | 120 / 21 | 50.3 | 29,800 | 29.3 | 21 / 125 | 213 ms | 12 |

Kestrel's budget allows 8 to 128 cores for these loads. The number of clients for each core stays within 16% of its mean. We never gave the engine a load that made it use 128 cores.

The first two rows are second attempts. The first attempt at 1/16 had only one serve machine. Its worst p99 was 827 ms, it missed `first_sync` too, and it used 3.4 cores. The first attempt at 1/8 had a worst p99 of 336 ms, when one load machine fell behind in the storm,
and it used 6.0 cores. We did not find out why the runs at 1/16 missed their gates. With so few machines, all the packets between two of them pass through one thread of the bundler.

## 1,000 serve nodes

This run tests the number of nodes, and not the load. One 8-core machine ran 1,000 serve processes, three NATS servers, two store nodes, two ingesters and Postgres. It had 10,000 clients, spread over all the nodes, and 50 commits/s for 40 s. The run was exact.
The machine was 95% busy, so the median delivery took 90 ms and **the slowest took 2.3 s.** Postgres saw 10 connections. Each serve node took 22 MiB and 0.006 core.

## Power cuts

This test ran on 13 machines, with real Postgres and `fsync` on. [The checker](../../tools/testing/faults/README.md#on-several-machines) recorded and judged it. A power cut here ends a machine's programs without closing their
connections, and discards whatever they had not synced to disk. We started the programs again about 3 s later, and required deliveries to be within 2 s again by 15 s after that.

The load was 2,424 clients and 2,200 commits/s. We cut the power, in turn, to one store node, all three store nodes, all NATS servers, both ingesters, all serve nodes and Postgres. We then cut one machine of each role off from
the others for 10 s. Last, everything but the clients lost power at once. **The checker found no violation and no refetch in 636,433 transactions and 3.75 million states.** Postgres's clock was about 65 ms ahead of the clients' clocks, which makes their times look better by that much.

**That was the second run. The first run failed,** with 1,833 `Late` violations and 37 of `NoRecovery`. It had no wrong state, gap, duplicate or refetch in 3.6 million states. A third of the way through, one of its three serve machines was lost for good,
which we had not planned. The checker's clients choose a node at random for each request, with no health check, so they kept waiting 30 s to connect to that machine. Nothing was late before it was lost. After the recovery from the last power cut, every failed request was one of those attempts to connect.
The second run had a replacement machine and the same cuts, but it was a little less strict. It wrote for 285 s instead of 315, and one of the periods in which delays are excused was a second longer.

**We kept neither run's record, nor its verdict.** A second reader went through the nodes' logs and metrics afterwards. They found no sign of a fault in the engine. But they could not confirm either verdict, nor that the lost machine
alone explains the first run's failure. The power cuts [at peak](#faults-at-peak) do have their report.

A client that only listens is not told when its node loses power. The checker's clients take about 15 s to find out. So put a load
balancer in front of the serve nodes, and give it either TCP keep-alives or health checks that close the connections of a node that does not answer.

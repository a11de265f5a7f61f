# Earlier measurements on one machine

These are the results of [Kestrel](../../tools/benchmarks/kestrel/README.md), the project's load test, on one machine. [The fleet](fleet.md) has ten times this load on many machines, [the sweep](sweep.md#results) has large transactions and busy subqueries, and [Beside a peer](../../docs/performance.md#beside-zero) compares this engine with Zero.

- No run had a wrong state, a gap, a duplicate, a missing delivery or a refetch.
- On the standard mix, the engine serves 150,000 clients at 25,000 commits/s on 7.8 cores with edges, with a median of 13 to 15 ms. It **misses the raised limits, and the first limit on latency too,** by far when a serve node is lost.
- On the rough mix **it does not keep up:** changes were up to a minute late, and 100 s in a failover. Nor does it recover in time from three times the commits.

**The machine** was an otherwise idle VM with 32 AMD EPYC cores, on a shared host. It ran release builds, Postgres 18 with `fsync` on, three NATS servers and the load generator, over loopback, with no proxy or TLS. The baseline had 12 serve nodes (13 in the rough mix), and both builds had two store nodes and two ingest nodes. The clients had 11 of the cores to themselves, or 6 in the rough mix.

**The baseline** is `2b732361`. It ran alternately with the present engine, under the same generator and on the same three seeds. A cell has one figure for each run, and no run is left out. Times are in ms.
The part of `memory` that needs the serve role's own benchmark, `unsubscribe` and `edge_failover` were not measured.

## Edges beside the baseline

### The standard mix

The runs last 40 s and have 10 million rows, in place of 180 s and 30 million. Their seeds were 501 to 503. The newer build had two serve nodes behind 12 edges. In each pair the baseline ran first, and loaded the data.

```
make bench-against OTHER=path/to/baseline/sharedview PROFILE=machine FIRST_ARGS='--edges 0' ARGS='--rows 10000000 --seconds 40'
```

| | raised limit | baseline | `9788c2c6` |
|---|--:|--:|--:|
| seconds that the cores waited for the host | | 11, 1, 2 | 10, 1, 8 |
| ordinary changes, p50 | 6 | 20, 18, 19 | 15, 13, 14 |
| p99 of the worst 10 s | 50 | 216, 270, 97 | 4,096, 2,638, 3,146 |
| broadcasts, p99 of the worst 10 s | 150 | 184, 401, 167 | 4,096, 2,621, 3,146 |
| both, p99 of the worst 8 s before any kill | | 231, 63, 87 | 154, 130, 125 |
| slowest delivery | 2,000 | 705, 758, 369 | 4,784, 3,195, 4,063 |
| last client of a storm | 250 | 549, 133, 249 | 2,490, 1,851, 2,310 |
| first syncs, p99 | 50 | 334, 189, 125 | 4,014, 2,507, 3,195 |
| a serve node is killed | 1,000 | 1,368, 1,655, 1,753 | 5,800, 4,227, 5,079 |
| an edge is killed 8 s later | 1,000 | | 1,958, 1,499, 1,384 |
| clients that never waited 1 s, % | 99.9 | 100, 100, 100 | 57, 67, 64 |
| engine cores | 3.5 | 6.09, 5.25, 5.58 | 7.90, 7.82, 7.79 |
| peak memory, GiB | 12 | 3.4, 3.4, 3.4 | 4.9, 5.0, 5.0 |

**With edges the median is lower, but the engine takes more CPU and replaces a serve node more slowly.** The edges take 4.6 to 4.7 of the cores. All six runs are [void](../design/kestrel.md#the-generators-own-delay) under the raised limits.

### The rough mix

This is every part but `maintenance`. The runs last 40 s and have 10 million rows, in place of 180 s and 30 million. Their seeds were 401 to 403. The newer build had two serve nodes behind 13 edges.

```
make bench-against OTHER=path/to/baseline/sharedview PROFILE=machine FIRST_ARGS='--edges 0' \
    ARGS='--mix dependencies,batches,filters,windows,channels --rows 10000000 --seconds 40'
```

| | raised limit | baseline | `1d6c207e` |
|---|--:|--:|--:|
| seconds that the cores waited for the host | | 22, 172, 73 | 91, 330, 4 |
| ordinary changes, p50 | 15 | 226, 754, 160 | 971, 6,554, 63 |
| p99 of the worst 10 s | 100 | 7,897, 30,147, 5,046 | 34,865, 59,769, 18,874 |
| broadcasts, p99 of the worst 10 s | 250 | 5,669, 18,612, 2,540 | 35,389, 60,031, 19,005 |
| slowest delivery | 2,000 | 25,035, 43,778, 8,454 | 39,059, 60,555, 19,792 |
| last client of a storm | 1,000 | 19,530, 43,254, 4,653 | 35,389, 59,245, 17,170 |
| first syncs, p99 | 250 | 3,604, 10,748, 3,621 | 34,865, 77,595, 17,170 |
| a serve node is killed | 2,000 | 8,782, 14,352, 9,568 | 55,575, 100,139, 21,889 |
| an edge is killed 8 s later | 2,000 | | 12,386, 56,361, 13,369 |
| clients that never waited 1 s, % | 99.9 | 22, 15, 37 | 15, 4, 28 |
| engine cores | 5 | 10.48, 8.98, 9.78 | 9.36, 8.85, 10.10 |
| peak memory, GiB | 12 | 6.7, 7.9, 6.7 | 9.2, 10.2, 8.3 |
| Postgres's cores | | 8.2, 7.8, 7.4 | 8.0, 8.4, 7.7 |
| the generator's own p99 of the worst 10 s | 20 | 14, 6, 10 | 319, 10,289, 43 |

**Two serve nodes behind edges had a worse p99 and a slower failover than the baseline in every pair.** Losing one of them moves half of all subscriptions, where the baseline moves a thirteenth. [The journal](../edges-at-full-size.md) has more.

All six runs fail the first limits. The newer build's three and the baseline's last are void under the raised ones. Both second runs also missed `source` and `stalled`, and the newer one `load`.

### Overload

These are single runs of the baseline on the standard mix, with seed 1, the log producer and 7 cores. The clients shared the other cores with the producer. The figures are of the 20 s that begin 30 s after the overload.

```
make bench PROFILE=machine ARGS='--overload commits --producer target/release/kestrel-producer'    # or: cores
```

| overload | p50 | p99 of the worst 10 s | slowest | |
|---|--:|--:|--:|---|
| three times the commits for 20 s | 4,227 | 11,928 | 20,447 | It had not recovered. |
| 2 cores for 10 s | 17 | 132 | 330 | It was within the first limits, and missed the raised ones. |

## Faults

Faults of each kind were last measured under this load [on an earlier build](../earlier-runs.md#faults). [Kestrel's page](../design/kestrel.md#experiments) has the command.

## Fan-out

`cargo bench -p sharedview --bench fan_out` measures the CPU for one delivery through each interface, beside a bare loop that only writes to its sockets. [The journal](../relays.md) has the figures.
A delivery is cheapest for event streams on HTTP/1.1 whose query has other clients on the node, since those are framed once and written in a loop.

## What cost grows with

`make plots` measures and draws the three plots in this section. Their points are in [scaling.tsv](../../docs/images/scaling.tsv), and both axes are logarithmic. All were measured on a busy Xeon machine, where one point varied nearly twofold between runs.
The points for storms are from one run of `367bcf0`. Each of the other points is the lowest of six runs of `c773701`.

**The CPU for a write, and memory.** In this benchmark one real serve role runs on one thread. It holds Kestrel's four kinds of subscription, in Kestrel's proportions. The log and the store are stand-ins, and there are no sockets.
Each time is the thread's CPU time, and is the median of fifteen rounds.

![CPU for a write against subscriptions](../../docs/images/write.svg)

With 400 times as many subscriptions, a write that nobody sees goes from 88 ns to 112 ns. A write to a task of the large team goes from 182 ns to 239 ns, while that team grows from 240 members to 100,000.
That is nearly flat. The engine makes the same lookups at every size, and they slow down only because their hash tables outgrow the processor's cache.

![Memory against subscriptions](../../docs/images/memory.svg)

A subscription and its client's place in the stream take 1.1 to 1.2 KiB together, at every size. That is 466 MiB for 400,000 subscriptions, not counting the views of 50,000 values that they share.

**The time for a storm.** This benchmark has real Postgres, and all three roles in one process with four threads. There are no sockets, so the rows are handed to each client's feed, but are not encoded or sent.
A team of 30,000 is given a project and loses it again, twice. The clock starts before the commit.

![Storm time against rows delivered](../../docs/images/storm.svg)

The time depends on how many subscriptions get a row. Once there are thousands, each costs 5 to 14 µs. It hardly depends on how many rows they get, because they share those rows. Delivering 3 million rows in all takes 257 to 313 ms, and delivering one row takes 2 to 5 ms.
Each storm made one query to Postgres if its group had never been read, and none if the group was resident.

## Beside Zero

We ran each engine three times, alternately, with 5,000 subscriptions. sharedview was at commit `e483bda`. The machine was a 32-core virtual machine (AMD EPYC) that ran nothing else. Every answer was right
on both engines. Where a cell has three figures, they are in the order of the runs. A *storm* is one commit that moves 100 rows into every subscription, and the targets are those that we had set for sharedview.

| | sharedview | Zero | target | |
|---|--:|--:|---|---|
| commits/s sustained | **23,315**, 24,746, 24,682 | 4 | 25,000 | In the first run, Postgres made only 93% of the target. |
| p99 at that rate, ms | 61, 58, 59 | 2,425, 2,261, 1,901 | 250 | Met. |
| storm, s (the range of six storms) | 0.120–0.152 | 31.4–35.1 | 50× faster | Met. Our slowest storm was 207× faster than Zero's fastest. |
| memory, MiB | 332, 341, 361 | 11,122, 11,112, 11,285 | 30× less | Met: 33.5×, 32.6× and 31.3×. |
| time until all clients had synced, s | 3.6, 3.7, 3.4 | 63, 64, 64 | | |
| cores that the server used | 2.3–2.5 | 7.4 | | |

The shortfall in our first run is probably the machine's. During each of our three runs, together with a short run of Kestrel after it, the virtual cores waited 211, 49 and 89 s for the host.
Zero's processes share some pages of memory. If those are counted only once, the ratios of memory are 33.7×, 31.2× and 30.0×.

One run of a later build, `7728eab`, gave much the same: 24,770 commits/s with a p99 of 37 ms, storms of 0.10 s, and 330 MiB. It was on a Xeon machine, and Zero did not run beside it.

- **Our rate is limited by Postgres,** which commits little more than 25,000 transactions a second on this machine.
- **Zero's p99 was over 250 ms at every rate that we tried.** It may well meet that limit at lower rates.
- **Memory is compared at unequal loads:** ours at 25,000 commits/s, and Zero's at 4. The runs are too short to show where the memory of either levels off.

[The journal](../peer.md#three-sizes) has the results of an earlier build at 200, 1,000 and 5,000 subscriptions. That build missed two targets, once each. These commands repeat one round at 5,000:

```
target/release/peer --rounds 1 --storms 2 --subscriptions 5000 --engines zero --rates 4,8,16,32,64
target/release/peer --rounds 1 --storms 2 --subscriptions 5000 --engines sharedview --rates 25000 --seconds 30
```

## Windows beside Zero

With `--query window`, each user follows only the 50 tasks that were edited last, which is the kind of query that Zero is made for. Nearly every edit then brings a row into five windows and pushes another out. A storm replaces all 50 rows of every window.
Both engines get two more indexes, so that Zero can read the window from either end of its join. An edit that 50 later ones overtake is never shown, and is not timed.

```
make bench-peer ARGS='--query window --subscriptions 1000 --rounds 1 --storms 2 --engines sharedview --rates 1000,10000,25000'
make bench-peer ARGS='--query window --subscriptions 1000 --rounds 1 --storms 2 --engines zero --rates 10,20,40,80'
```

This is **one run of each engine, at 1,000 subscriptions, on a machine that was also doing other work.** Both had priority over that work, but it used the cores of Postgres during both runs, so treat the ratios as rough. Every answer was right on both.

| | sharedview | Zero |
|---|--:|--:|
| the most commits/s with a p99 under 2 s | 10,000 | 40 |
| p99 at that rate | 26 ms | 1,237 ms |
| the next rate that was tried | Postgres made 21,021 of 25,000, with a p99 of 74 ms. | At 80, the p99 was 6.2 s. |
| storm | 0.11 s, 0.11 s | 6.2 s, 7.2 s |
| all clients synced | 0.55 s | 3.98 s |
| memory at the sustained rate | 390 MiB | 5,029 MiB |

Zero's p99 was 268 ms at 10 commits a second. We did not try to tune its query for this order. [The journal](windows.md#beside-zero) has the output.

## Measurements

```sh
cargo bench -p sharedview --bench windows               # a million tasks: one process, and then a cluster
cargo bench -p sv-serve --bench subscriptions -- windows   # the size of a window
make bench PROFILE=machine ARGS='--mix windows'         # Kestrel
```

These figures are from one run in one process, on a machine that was busy with other work. The table has a million tasks. There were 38,000 windows of 50, and each change below concerned 4,000 to 8,000 of them.
The times are until a sample of 16 clients had the change. The sample's rows were compared with Postgres's answer. [The journal](windows.md) has every run.

| | measured | target |
|---|--:|---|
| A window, with its subscription, at a limit of 1, 50 or 1,000 | 1,945 bytes | 2,048: met |
| The first 50 of a reach of 50,000 groups: median, 90th percentile and worst | 39, 58 and 135 ms | 50 ms: **met only at the median** |
| The same while those groups take 2,500 commits a second | 51 to 91 ms | 50 ms: **missed** |
| The same when none of them had been read | 3.9 s | |
| A page anywhere in the whole table: median, and worst | 4 ms, and 1.9 s | |
| An insert or an edit that pushes a row out, at worst | 182 ms | |
| 200 deletes of the top row in a row, at worst | 464 ms | |
| The team gains or loses a project of 100,000 newer rows | 0.3 to 2 s | |
| One transaction changes the place of those 100,000 rows | 1 to 2 s | |
| A resume over all of those changes | 0.6 to 0.8 s | |
| The move and the transaction, with 1,000 more windows of 1,000 rows | 2 to 6 s | 2 s: **missed** |

The worst page was near the end of the order. The planner reads such a page by a range of the order's column, and those rows had yet to be read from Postgres.

A later change took the first 50 from 53 to 38 ms, in a pair of runs side by side. In a cluster, on a machine with three times more work than cores, the median was 129 ms. Neither has been measured on an idle machine.

Kestrel's `machine` profile ran twice with the `windows` part, for 60 s and with 17 million rows, where the profile has 180 s and 30 million. Every answer was right in both runs, and neither measured the two gates that need `--inside`.
The first run missed `latency`, `failover` and `load`, while other work took 19 cores. The second, on a later build and with 11 cores of other work, passed every gate that it measured:
205 ms for the worst p99, 4.0 s for the failover, 5.6 cores and 5.4 GiB.

[Beside a peer](../../docs/performance.md#beside-zero) compares windows with Zero's.

## Speed

[This test](../../clients/typescript/test/live/speed.test.ts) ran once in headless Chromium 156, with one query of six columns saved in IndexedDB. Each engine shared four cores of an AMD EPYC with its Postgres and its browser. Each cell has the median and the worst, in ms.

| | 10,000 rows | with Zero 1.11.3 | 100,000 rows | with Zero |
|---|--:|--:|--:|--:|
| A first sync, until 50 rows are painted | 251, 283 | 656, 765 | 945, 1,026 | 4,466, 4,915 |
| A reload | 100, 103 | 147, 170 | 536, 753 | 567, 643 |
| A second tab | 125, 131 | 180, 191 | 707, 837 | 698, 755 |
| An update, from its frame to the listener's end | 0.4, 1.9 | | 0.5, 2.8 | |
| A deletion | 0.4, 0.9 | | 0.7, 1.6 | |
| The page's mean time for an update, with saving and the test's own work | 1.4 | 6.1 | 2.2 | 9.9 |
| The heap, in MB | 4.9 | 5.9 | 38.2 | 31.6 |

## What a subscription costs

A subscription does not have its own copy of its subquery's result, so its cost does not depend on how large that result is. These figures are from microbenchmarks on one shared machine. The first two are of `937fdba`, and the others of earlier builds.

| | measured | to repeat it, `cargo bench -p …` |
|---|---|---|
| Memory for each of 200,000 subscriptions, whose subquery has 50,000 values | 879 bytes if the subqueries are identical, and 1,513 if each names its own user | `sv-serve --bench subscriptions` |
| Time to drop a subscription whose subquery has 50 values, and one with 50,000 | 3.3–4.1 µs and 2.8–4.4 µs | `sv-serve --bench subscriptions` |
| Memory while a client has stopped reading, at 25,000 changes/s | It levels off after 30 s, at 75 MB above the start. | `sv-serve --bench subscriptions -- stalled` |
| One change that brings rows into 30,000 subscriptions | One query to Postgres, or none if the store already has the rows | `sharedview --bench storm` |

## At ten times the size

We have not run this. With 15 million clients, 4 million subscriptions and 10 million deliveries a second, we expect these things to break, in this order:

1. **Postgres's replication, if writes grow too.** One walsender carries about 47,000 transactions a second. 250,000 would need several databases, each with its own engine, because an engine follows one write-ahead log.
   More nodes would not help.
2. **The network, in a storm.** Giving the same project to a team of 1.5 million clients sends 7 GB, even with gzip. The number of serve machines grows in step with that, but each needs about 1 Gbit/s to spare for every 70,000 clients.
3. **NATS, because every node reads every change.** At today's rate of writes, 210 relays would need 650 MB/s from three NATS servers, so there would have to be a second tier of relays.
   If writes grow tenfold as well, this cost grows a hundredfold. The log of changes would then have to be split by shard, with each node reading only the parts for which it has subscribers.
4. **First syncs after a total outage.** All reads from Postgres go through one ingest node and its pool of 8 connections, however large the cluster is. That protects Postgres, but filling an empty cluster would take ten times as long.
5. **The store's fixed 256 shards.** With 50 store nodes, each would hold about 10, and uneven hashing would give the busiest about 1.8 times the average.
   Also, the rows for one key, such as one project's tasks, are on two nodes and are read from one. So the first syncs of a very large team all go to the few nodes that have its projects.
6. **Calls between nodes.** 1,200 serve processes would open up to 2,400 connections to each store node, which is fine. But a first sync reads from every store node that has some of its rows.
   With more store nodes it makes more and smaller calls, and must wait for the slowest.

We do not expect the serve nodes themselves to be a problem. They share nothing with each other. When we grew the load by a factor of 16, their CPU and memory, and the cost of subscriptions, grew in proportion.

## As the manual gave them for `4bf6f264`

The machine is a VM with 32 AMD EPYC cores, on a shared host. It runs the engine, Postgres 18 with `fsync` on, three NATS servers and the clients, over loopback. There are 150,000 clients, 25,000 commits a second and 10 million rows. A change is timed from its commit until a client could show it.

- The **standard** mix has nested subqueries, teams of 40,000, and clients that come and go.
- The **rough** mix adds busy subqueries, large transactions, more kinds of filter, windows and channels.
- The **screens** mix adds people using the application, each with twelve queries, a token and TLS.

```sh
make bench PROFILE=machine ARGS='--rows 10000000 --seconds 30 --writers 64 --client-cores 9 --engine-cores 11'
# rough: --mix dependencies,batches,filters,windows,channels --client-cores 7 --engine-cores 12
# screens: --mix screens
```

Each cell is the range of three runs, which took turns with three of the last release. Our targets are for Kestrel's defaults, which are harder: 180 s, 30 million rows, 250 writers, and cores shared with Postgres.

| rough mix | `4bf6f264` | `e2cbe868` | our target |
|---|--:|--:|--:|
| A change, median | 23–29 ms | 29–35 ms | 15 ms |
| A change, p99 of the worst 10 s | **268–436 ms** | 164–283 ms | 100 ms |
| The slowest change | 0.6–1.2 s | 0.6–1.4 s | 2 s |
| A first sync, p99 | 391–860 ms | 436–508 ms | 250 ms |
| Recovery from a killed serve node | 0.3–0.4 s | 0.4–0.6 s | 2 s |
| Recovery from a killed edge | 1.3–1.8 s | 1.1–1.6 s | 2 s |
| Engine cores | 8.3–8.9 | 7.6–8.9 | 5 |
| Peak memory | 9.7–10.0 GiB | 9.6–9.9 GiB | 12 GiB |

| standard mix | `4bf6f264` | `e2cbe868` | our target |
|---|--:|--:|--:|
| A change, median | 12–18 ms | 13–18 ms | 6 ms |
| A change, p99 of the worst 10 s | 50–190 ms | 56–229 ms | 50 ms |
| The same for a change that reaches thousands of clients | 120–215 ms | 130–373 ms | 150 ms |
| A first sync, p99 | 113–258 ms | 120–226 ms | 50 ms |
| Recovery from a killed serve node | 0.1–0.2 s | 0.1–0.2 s | 1 s |
| Recovery from a killed edge | 1.4–1.5 s | 1.4–1.7 s | 1 s |
| Engine cores | 5.5–7.0 | 5.9–6.1 | 3.5 |
| Peak memory | 6.0 GiB | 6.0–6.2 GiB | 12 GiB |

The engine misses several of [our targets](../../tools/benchmarks/kestrel/README.md#gates). This machine is also barely large enough for the test. Five of the standard mix's six runs were void, because the clients' own delay was too large. In half of [all the runs](../bugs/costs-since-e2cbe868.md), part of the load fell 2 to 24% short.

**The screens mix fails at this size,** and at three tenths of it: changes fall minutes behind, and do not catch up. A fifth of it takes the 13 cores that are our target for the whole. [The journal](../screens.md#where-it-collapses) has one run of each size.

# Screens: following the bottleneck

## The problem

`--mix screens` in `machine` has 150,000 connections, 1.8 million queries and 7,500 openings a second, for 13 cores and 24 GiB. **It does not pass, and is not near.** [One machine carries a fifth of it](#where-it-collapses), and collapses at three tenths.

Except in that section, the runs used the log producer, seed 801, 30 measured seconds and a release build without LTO. Each had 9 to 20 cores of a 32-core VM whose other cores were compiling, and which shares 32 MiB of L3. Most ran under `perf`. Each figure is from one run.
A *tenth* divides clients, rows, commits and views by ten, and has two edges and two serve nodes.

At the start a tenth took 6.5 cores in one run and 7.4 in another, and 5.5 GiB. Its share of the budget is 1.3 cores and 2.4 GiB.

## The roofline

A write to a socket with TLS took about 20 µs here, and a miss of the cache about 0.2 µs. The other costs are estimates.

| at full size | cores |
|---|--:|
| 100,000 deliveries and about 25,000 heartbeats and pages a second, at 20 µs | 2.5 |
| Encoding and deflating 7,500 first pages of 10 KB, at 0.1 ms | 0.8 |
| Deciding 220,000 changes to queries on two nodes, at ten misses each | 0.9 |
| The log, NATS and the store | 1.9 |

That is about 6 cores, so the budget is twice the roofline, and the engine is about ten times it.

## What was changed

The counts are for one serve node and one second, at a tenth. The changes were switched off in groups, and not one by one.

| change | before | after |
|---|---|---|
| **A move's quota grows with the plan's keys.** A project that moved was read until one window could be full. Each assignee has a few of its rows, so all their windows were cut, and read again. | 4,220 cuts, 5,250 reads for windows, 2.5 million units of work | 1 cut, 480 reads, 0.8 million |
| **A window on one project reads that group.** It read all of its user's groups, and filtered them. | All of the user's groups | 1, by a test |
| **Quiet margins are trimmed first.** So are those of windows that are not full, which need no rows. A row that no margin will keep is not copied. | 500 MB, which is the bound | 378 MB, with 65 refills |
| **The engine chooses a first page's position.** At the edge's, the window was read there, again where it went live, and then caught up in between. | 911 pages of catch-up, 731 reads for windows | 265 and 388 |
| **A window that is opening is in no lane,** and a channel waits 40 ms for a lane before it asks about its shapes. | 6.1 cores with both off | No gain that a tenth shows |
| **Notes that no client waits for gather for 20 ms.** A channel keeps its shapes compressed. | | Not measured |

Together they took the first 5 s of a tenth from 7.5 cores and a p99 of 3.6 s to 6.0 cores and 132 ms. Without the first two it was 6.7 cores and 1.6 s. With the first page's position and the notes as they were, it was 5.9 to 6.3 cores.
So only the first two are shown to save cores. We had guessed that lanes and catch-ups were the largest costs.

## Two ways to collapse

**A full backlog.** When one of two edges was killed, 5,600 of its clients had no connection a minute later. The survivor had 7,670 files open and 4,097 connections in its backlog. It accepted 16 for each round of its scheduler, and clients give up after 3 s.
It now accepts at least 3,000 a second. The backlog was then empty, and everybody was current after 29 s. A run that got only two or three cores still did not recover in a minute.

**Questions.** At three tenths the serve nodes were 5 s late after 5 s, and never recovered. Their drivers' threads were full, and most of the profile was channels asking how far their shapes were. The later the node, the more channels asked, and each answer had them ask again.
A channel now doubles its wait each time, and a node answers 64 in a slice. Three tenths [still collapses](#where-it-collapses).

That run had 45,000 connections and 515,000 queries, and came before both fixes. It is void, since the generator was late too.

| gate | value | limit |
|---|--:|--:|
| wrong states, gaps, duplicates and refetches, in 769,000 queries | 0 | 0 |
| queries with missing deliveries at the end | 74,861 | 0 |
| latency: p50; p99 | 56 s; 82 s | 15 ms; 100 ms |
| first rows; waking | 116 s; 111 s | 200 ms; 500 ms |
| gathering | 68 s | 300 s |
| cores; memory | 12.2; 12.6 GiB | 3.9; 7.2 GiB, as its share |

## The last run

A tenth on 8 cores, with all of the changes, is the largest size that completed. Before the kills, the p99 of each 6 s was 103 to 395 ms. The kills leave one serve node and one edge, and the long times below are theirs.

| gate | value | limit |
|---|--:|--:|
| `exact` | 0 in every check | 0 |
| `latency`: p50; p99; slowest | 48 ms; 31 s; 47 s | 15 ms; 100 ms; 2 s |
| `broadcast` | none at this size | 250 ms |
| `storm`; `revocation` | 45 s; 32 s | 1 s; 1 s |
| `first_rows`; on unread data | 32 s; 34 s | 200 ms; 1 s |
| `waking` | 28 s | 500 ms |
| `failover`; `edge_failover` | 34 s; 29 s | 2 s; 2 s |
| `patience` | 31% | 99.9% |
| `gathering` | 50 s | 300 s |
| `cores` | 6.4: serve 3.2, edges 1.8, store 0.7, NATS 0.4, producer 0.3 | 1.3, as its share |
| `memory` | 5.7 GiB | 2.4 GiB, as its share |

## The two kills, apart

The last run could not tell the kills apart, since the edge died before the serve node's loss was made good. One later run of `75edb5d1` was small enough to separate them. **Nothing was changed after it,** so the options below are untried.

It had a twenty-fifth of `machine`: 6,000 connections and 77,000 queries. It had no cores of its own, and other work took 16 of the 32. The build had frame pointers and no LTO, and ran partly under `perf`. No answer was wrong.

```sh
kestrel run --profile machine --mix screens --seed 801 --seconds 20 --producer target/release/kestrel-producer \
  --serve-nodes 2 --edges 2 --subscriptions 1600 --clients 6000 --rows 1200000 --commits-per-second 1000 --views 0.04
```

| | value | limit |
|---|--:|--:|
| p99 of each 4 s before the kills | 14 to 77 ms | 100 ms |
| a serve node is killed: the slowest delivery | 0.14 s | 2 s |
| an edge is killed: the last of 2,983 clients is current | **6.3 s** | 2 s |
| cores | 5.6: serve 2.7, edges 1.2, store 0.7, NATS 0.7, producer 0.3 | 0.5, as its share |
| memory | 3.7 GiB | 1.0 GiB, as its share |

**A serve node's death is cheap once the spares exist.** The edge that we watched had them for 97% of its subscriptions. At a tenth under half had been made, which may explain its 34 s. We did not test that. An edge filled a restarted node at 4,000 to 5,000 spares a second, as the writes ended.

**After an edge's death, the limit is the other edge.** It took 1.8 cores, and has two threads. The one serve node took 1.1, was at most 28 ms late when sampled, and read no more pages of catch-up than before.
The edge took 37,000 more subscriptions, and made up to 21,000 calls a second. By the code, each resumed query makes two: `Subscribe`, and then a `CatchUp` that the node answers from its tail.
The edge grew from 259 to 689 MB. All the resumes run at once, on the threads that also serve the clients that it already had.

| untried option | why |
|---|---|
| Subscribe with `Start::After` at a resuming client's offset | It would save the second call. |
| Admit a bounded number of resuming channels at once | Live changes would not queue behind all of them. Allocating and copying were over 12% of the edge. |
| More threads on an edge with TLS | `--threads` allows it now. [Each batch wakes all of them](cpu.md). |

**A small run's cores do not scale to a large one.** A twenty-fifth took 5.6 cores and a tenth 6.4, though on differently loaded hosts. Much of the cost therefore seems fixed, and a share of the budget is a poor yardstick.

Before the kills, these were the shares of the samples. They overlap.

| | serve nodes | edges |
|---|--:|--:|
| System calls | 18% | 32% |
| Finding or making a subscription | 11% | 3% |
| The allocator's two busiest functions | 7% | 5% |
| Decoding messages | 6% | 4% |
| `Engine::held_back` and `Pipelines::bytes` | 5% | |

## Where it collapses

These are single runs of `9b766a89`, with the log producer, seed 851 and two serve nodes. Three had an idle machine of 32 cores and 30 s. The fifth had 15 s, no LTO, a busy machine and `perf`. None had a wrong state, a gap, a duplicate or a refetch.

| size | connections | edges | p99 of each 5 s before the kills | a serve node is killed | an edge is killed | cores | GiB |
|---|--:|--:|--:|--:|--:|--:|--:|
| a tenth | 15,000 | 3 | 31 to 104 ms | 0.3 s | 5.6 s | 10.1 | 6.5 |
| a fifth | 30,000 | 3 | 95 to 215 ms | 60 s | 33 s | 13.1 | 9.0 |
| three tenths | 45,000 | 5 | 7 s, rising to 32 s | never current | never current | 17.0 | 13.5 |
| full | 150,000 | 12 | 85 s, over the whole run | never current | never current | 22.9 | 26.2 |

The tenth is void, because the generator was late, and it also fails `load`. The two largest fail `exact`, since 51,645 and 861,949 queries still lacked deliveries at the end. Their generators were late too.
Clients gathered at about 450 a second at full size, which took 375 s where 300 are allowed.

**The limit is the driver's thread.** At a fifth it was 87% busy, while the three other workers were 17 to 23% busy. Both nodes have every query, since each is the other's spare, so the second adds no capacity. We had guessed that the loaded host caused the earlier collapse at three tenths, and that was wrong.

| the driver's time at a fifth | |
|---|--:|
| Its own share of the workers' turns: live decisions, first syncs and catch-ups | 31% |
| Routing and posting changes | 19% |
| Applying the log to views and own rows, and sifting it | 10% |
| Publishing frontiers and trimming tails | 6% |
| Entering subscriptions | 6% |
| Ticks | 6% |

So more than half of it is serial, and would need about three cores at full size. No local change gives that, and we made none. The choices are to route within each worker, or to run about ten serve nodes. Each of those would apply the whole log, and have a fifth of the queries. We tried neither.

## What is left

- **No function has more than 5%.** Most of the time is misses of the cache. A delivery visits twelve slots and twelve subscriptions on its edge, and a decision follows five pointers to a view.
- **Spares double** the openings, the decisions and the memory of serve nodes. In these runs under half had been made, so the figures are too low.
- **Planning** is a fifth of a serve node while clients gather, and is done again for the spare. A plan cannot be kept by its text, since values are folded into it.
- **Caches.** At a tenth, a node had 300 MB of hot groups, 200 MB of own rows and 380 MB of windows, which are often the same rows. Each worker and each order has its own copy of a window's row.

## Second reading

A model that wrote none of them read the mix, hot groups and the refetch of stale windows. It found no wrong answer and no leak. Besides the costs above, it found these:

- Every subscription's constants counted six times over against half of `--view-bytes`. By arithmetic, a node would have refused queries at about a million, whatever its `--max-subscriptions`.
- A new shape could join only at the members' position, so one whose lane was always a moment behind theirs could wait for ever. A checkpoint may now be at its position.
- The report did not say that the mix raises `--max-subscriptions`, that absences are no longer than the run, or at which checkpoints counts are checked.
- In the random test, a query with related rows reported a position before its last event. It had begun to read a view with an old barrier. No client saw that, since a tail never goes back.

These guesses were wrong:

- *A hot group outlives a migration, or misses the first parts of a transaction.* A change to its table drops it, and it begins only between transactions.
- *Plans that share a window's rows share columns or permissions.* A cached row is used only if its bytes equal those just read, and events are still shared within one plan.
- *A plan's address is reused while its schema is cached.* The cache holds a weak reference, which keeps the allocation.

### Openings, lanes and narrowed windows

Another model read `25eb3a49`, `6a378455`, `6586c347`, `6f8585c8` and `2258e2eb`. It found no wrong answer, and one stall that went unreported.

**Two changes that were each right hid it.** [Lag is measured on a sample](steady-load.md) unless a lane is held back, and a window that is opening no longer holds its lane. Among 24,000 subscriptions, one whose first rows never came was therefore not reliably reported within 10 s. Openings now count too.

The queue of channels' questions has a cost that was not measured. While somebody else's move holds a lane, a node answers 64 in a slice, so 100,000 channels would wait for about 1,600 slices.

| wrong guess | |
|---|---|
| A window is in its lane while it still opens, and the lane passes its events. | It opens in the step that makes it live, and joins only once it is as far as the lane. |
| An edge gives rows at a position that it has not reached, or under an old handle. | It waits for the node's log as far as the rows, and then checks that the subscription has not ended. |
| An edge's tail claims a stretch that the node's lacks. | It starts at the later of the two positions. |
| A channel sleeps for ever on the lane that never advances. | Its timer asks again, at least every 640 ms. |
| A borrowed row is listed twice, because another thread shares it meanwhile. | Each worker has its own pages. |
| A move is skipped because nobody names its value, though its rows have a second key that somebody does. | A subquery's left side is plain columns, so a row has one key there. |

# Measuring beside Zero, and the huge pages that it found

The results are in [docs/peer.md](../docs/peer.md). This is how they came to be trusted.

**Huge pages.** The target is 30 times less memory than Zero's 11 GiB, so about 375 MiB. Our first run used 529 MiB. I guessed at the
buffer of recent changes, and was wrong: a quarter of it saved only 17–23 MiB. mimalloc asks the kernel for transparent huge pages, so
a heap that is touched here and there is resident in pieces of 2 MiB.

5,000 subscriptions at 25,000 commits/s for 15 s, on a quiet machine, three runs each, alternately:

| | peak resident, MiB | engine cores | p99, ms | sync, s |
|---|--:|--:|--:|--:|
| huge pages (`MIMALLOC_ALLOW_THP=1`) | 620, 565, 503 | 2.5, 2.5, 2.5 | 70, 44, 48 | 3.0, 2.8, 2.6 |
| none (chosen) | 312, 301, 360 | 2.7, 2.6, 2.7 | 62, 62, 53 | 2.8, 2.8, 2.6 |

That is about 45% less memory for about 7% more CPU. It is a real trade, and the variable reverses it. Returning freed memory after 50 ms
saved a further 6–11 MiB in one run on a busy machine, and was not adopted.

**A load that flattered us.** The first writer stepped through the tasks by 1,000,003, which is 3 modulo every size in use. So a batch of writes
fell on one or two teams and shared its trips to their sockets, and the engine needed 0.5 core. Zero gave it away, with a median of 82 ms
for commits that each cost it far more. With writes really spread the engine needs 2.7 cores. A test now holds the spread.

**Clients that were the bottleneck.** When they parsed as they read, a storm kept about 9 of their cores busy and 2.5 of the engine's. They now note the time and
parse afterwards, for both engines.

**Zero's options.** One short run each, at 200 subscriptions and 200 commits/s on a busy machine, before the writes were spread, gave a p99 of 2.5 s with its
planner, 3.2 s with both joins flipped by hand, and 4.0 s with the undocumented `ZERO_COST_BASED_SYNC_ENABLED` as well. That shows no gain and little else, so the planner stays.

**Unexplained.** On the busy machine the engine got 0.7–1.3 of the 2.7 cores that it needs. The answers stayed right, but the delay was unevenly shared: the median
was 0.1–0.4 s while the slowest delivery took 8–15 s, most of the run. In the one run whose counters I read, the buffer of recent changes was full and
clients were reading changes from the store. Whether that is why they stayed behind is untested.

# Measuring beside Zero, and the huge pages that it found

The results are in [the earlier measurements](results/performance.md#beside-zero). This is how they came to be trusted.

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

## Three sizes

Three runs of each engine, alternately, on a quiet 32-core machine at `19541f6`, with `--threads 8`. It missed two targets once each: one p99 was 528 ms, and one ratio of memory 29.9×.

| | | 200 subscriptions | 1,000 | 5,000 |
|---|---|--:|--:|--:|
| commits/s with p99 ≤ 2 s | sharedview | 25,000 | 25,000 | 25,000 |
| | Zero | 100 | 40 | 4 |
| p99 at that rate, ms | sharedview | 23, 32, 40 | 41, 125, 43 | 46, 528, 50 |
| | Zero | 360, 549, 328 | 1,024, 717, 1,671 | 1,663, 1,335, 1,868 |
| p99 at twice that rate, s | Zero | 3.5, 2.7, 2.9 | 11.6, 12.8, 11.3 | 3.7, 4.0, 2.6 |
| storm, s (range of six) | sharedview | 0.009–0.017 | 0.028–0.045 | 0.105–0.137 |
| | Zero | 0.71–0.87 | 3.7–4.2 | 25.2–30.5 |
| all clients synced, s | sharedview | 0.19, 0.19, 0.20 | 0.64, 0.70, 0.68 | 2.8, 2.9, 2.8 |
| | Zero | 2.3, 3.0, 2.5 | 11.6, 13.0, 12.0 | 60.1, 56.6, 56.6 |
| memory at that rate, MiB | sharedview | 250, 241, 260 | 283, 278, 265 | 377, 345, 345 |
| | Zero | 3,415, 3,425, 3,418 | 5,545, 5,412, 5,782 | 11,271, 11,727, 11,275 |
| server's cores at that rate | sharedview | 0.7–0.8 | 1.6–1.7 | 2.7–2.8 |
| | Zero | 7.7 | 7.4 | 7.4 |

- **The slow run** had a p50 of 27 ms, and its slowest delivery took 586 ms. The cause is not known: this program does not tell Postgres's share from the
  engine's. In the other two, and in three earlier runs of 15 s, no delivery took over 200 ms.
- **Our rate is the source's limit.** Asked for 25,000 commits/s, Postgres made 24,670–24,820. Asked for 35,000 at the smaller sizes, it made
  26,700–29,000, and our p99 was 43–75 ms.
- **Zero met 250 ms at none of the rates tried**, of which the lowest were 100, 20 and 4 a second. It may well do so at lower ones. Rates double, so its limit
  for 2 s lies between the rate shown and twice that.
- **Memory is compared at unequal loads**, ours at 25,000 commits/s and Zero's at its own rate. Counting the pages that Zero's processes share only once makes it
  440–600 MiB smaller, and the ratios 28.7×, 32.7× and 31.4×. These runs are too short to show where either engine's memory levels off.
- **The clients and writers** used at most 2.4 of their 16 cores in syncs and writes, and 0.2 with Zero.

Each rate lasted 10 s, except ours at 5,000 subscriptions, which lasted 30 s. One round was:

```
peer="target/release/peer --rounds 1 --storms 2"
$peer --engines zero --subscriptions 5000 --rates 4,8,16,32,64
$peer --engines zero --subscriptions 1000 --rates 20,40,80,160,320
$peer --engines zero --subscriptions 200 --rates 100,200,400,800,1600
$peer --engines sharedview --subscriptions 5000 --rates 25000 --seconds 30
$peer --engines sharedview --subscriptions 1000,200 --rates 25000,35000
```

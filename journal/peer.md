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

## Whole results, on Zero 1.11.3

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

[The section above](#three-sizes) has the results of an earlier build at 200, 1,000 and 5,000 subscriptions. That build missed two targets, once each. These commands repeat one round at 5,000:

```
target/release/peer --rounds 1 --storms 2 --subscriptions 5000 --engines zero --rates 4,8,16,32,64
target/release/peer --rounds 1 --storms 2 --subscriptions 5000 --engines sharedview --rates 25000 --seconds 30
```

## Windows, on Zero 1.11.3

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

Zero's p99 was 268 ms at 10 commits a second. We did not try to tune its query for this order. [The results](results/windows.md#beside-zero) have the output.

## A screen, on Zero 1.14.0

The commands above now need `--query all` or `--query window`, and the edits have since begun to change a status. All the runs here had 6 cores for the server, 2 for Postgres and 2 for the clients.

**The first run was unfair to Zero.** At 1 commit a second its median was 299 ms and its p99 3,981 ms, so it would have sustained no rate at all. Both engines now get 5 s of untimed writes first, and its p99 at that rate was then 406 ms.
In that first run its crowd synced in 46.7 s, and a user alone had their rows in a median of 32 ms, or 34 ms if a teammate had been first.

**Flipping both joins by hand** changed little, in one run each of 400 users on a busy machine: 4.4 s against 5.0 s to sync, and 1.8 cores against 1.9 at 10 commits a second, with a p99 of 1,417 ms against 721. The planner stays.

**One time for a crowd's sync flatters us,** since it measures throughput. So the last 100 users connect one at a time, and a team's first user is reported apart. That user waits for one read of Postgres after another: teams, projects, tasks,
and then assignees and taggings. Zero has copied them all beforehand. This is the one figure that misses its target, and where its 27 ms go has not been traced.

| commits/s | p50, p99, max, ms | resident MiB | server's cores | Postgres's |
|---|--:|--:|--:|--:|
| Zero, 1 | 232, 406, 406 | 10,684 | 2.0 | 0.1 |
| 2 | 230, 358, 360 | 11,618 | 3.6 | 0.0 |
| 3 | 202, 416, 469 | 13,379 | 4.7 | 0.2 |
| 4 | 610, 1,020, 1,024 | 15,842 | 5.3 | 0.2 |
| 8 | 713, 2,294, 2,867 | 17,141 | 5.5 | 0.3 |
| sharedview, 998 | 4, 19, 45 | 609 | 1.5 | 1.3 |
| 1,987 | 5, 30, 119 | 706 | 1.7 | 1.5 |
| 3,774 of 4,000 | 25, 117, 165 | 830 | 2.0 | 1.8 |

## The new path, beside Zero 1.14.0

These are three runs of each engine in turn, at `d2add770`, on a 32-core VM that ran nothing else. The query is the screen, for 5,000 users. Every answer was right. During our third run the machine's cores waited 63 s for the host, and under 1 s in the others.

| | sharedview | Zero |
|---|--:|--:|
| all clients synced, s | 4.2, 4.5, 4.7 | 36, 29, 33 |
| first rows of a team's first user: median, ms | 18, 20, 21 | 57, 43, 54 |
| of its others | 8, 10, 10 | 54, 45, 56 |
| the most commits a second with a p99 under 2 s | 2,000 | 2, 8, 8 |
| p99 at that rate, ms | 20, 20, 245 | 741, 1,253, 1,262 |
| cores at that rate | 1.6, 1.6, 1.9 | 5.4, 7.3, 7.3 |
| MiB at that rate | 648, 602, 615 | 12,319, 13,880, 14,314 |
| p99 at the next rate, of 5,000 for ours and twice as many for Zero, s | 2.6, 2.3, 4.8 | 2.4, 2.6, 2.4 |
| a storm, s | 3.4 and 2.6; 3.2 and 2.7; 4.1 and 3.5 | 41, 37, 39 |

**The storm is slower than with the earlier engine,** whose one run on six busy cores took 2.1 s and then 0.6 s, and which kept a p99 of 117 ms at 3,774 commits a second. At 5,000 a second the server used 2.4 of its 8 cores. It had [two workers](how-many-workers.md#what-is-left), and a profile of them was flat: in a storm, related rows were 35%, the windows 11%, their watches 9% and encoding 13%. We did not run it with more workers.

The earlier engine's run also had 13 and 27 ms to first rows, against Zero's 39 and 38, and 5.2 s against 57 s for all clients to sync. It used 1.7 cores and 706 MiB at 2,000 commits a second, with a p99 of 30 ms.

# CPU for a write, and for a node

**The problem.** Three aims were missed. Following the log cost a serve node 0.065 to 0.075 core, against 0.05. A write that concerns nobody
cost 246 ns with 1,000 subscriptions and 630 with 400,000. And `machine` took over 6 cores, three quarters of them in serve nodes.

**How it was measured.** On 32 Xeon vCPUs with no hardware counters, **always busy** (load average 20 to 95), so only figures that were taken side by side compare.
Most builds had frame pointers. The source is the log producer, and CPU is each serve process's own, from `schedstat`.

- *Following* is the command in [the results](earlier-runs.md#following-the-log). To compare builds, the serve nodes of one run were given different ones. Two nodes of one build differ by about 5%, and at worst by 30%.
- *Loaded* is two nodes with about a `machine` node's load each: `--clients 18000 --subscriptions 6700 --rows 5000000 --concerned 0.0167`, for 20 s. Each build had its own run, at once and with one seed.

## Result

"Before" is `b828960` with this page's changes reverted, and "after" is `c773701`. Three runs each.

| | before | after |
|---|---|---|
| following, cores a node | 0.061, 0.072, 0.067 | **0.043, 0.046, 0.048** |
| following, context switches a second | 500 to 580 | 180 to 210 |
| loaded, cores a node | 0.328, 0.335, 0.355 | **0.278, 0.275, 0.292** |
| loaded, p50 of the median second, ms | 8.0, 8.3, 8.2 | 8.0, 8.5, 8.4 |
| loaded, p99 of the median second, ms | 15, 17, 17 | 16, 18, 22 |
| loaded, p99 of the worst second, ms | 48, 53, 244 | 76, 49, 191 |

## A write: mostly the benchmark

We had blamed cache misses in routing's tables. A profile at 400,000 subscriptions had more time in glibc's `free` and `malloc_consolidate` than in any lookup:
the benchmark used the system's allocator, which slows as its heap grows, and the engine does not. It now uses the engine's (`cd2fe06`).

| ns for a write that nobody sees, three runs | 1,000 subscriptions | 400,000 |
|---|---|---|
| the old routing, glibc | 224, 255, 282 | 581, 814, 588 |
| the old routing, mimalloc | 185, 203, 286 | 245, 249, 270 |
| **an index at a time, mimalloc** | 100, 144, 146 | 113, 112, 116 |

So most of the growth was never the engine's. For the rest, a batch's keys are now all made first, as slices of their rows, and then looked up in one tight loop, so that
the misses overlap (`86a98c5`, `bd0d945`). That needs the whole batch's changes in the views before any row is routed, which is safe since routing may over-deliver. Sifting before
that instead is caught by the simulation within 40 seeds.

Two ideas were not built. A Bloom filter would take a byte a key, which is all that a miss in the hash table reads already. Hashes from ingest would change the log's format, and hashing did not stand out in the profile.

## Following: wake-ups

Each step beside the one before it:

| | cores a node, before and after | switches a second |
|---|---|---|
| The routing above, and one follower: the hot groups' copies are fed by what the serve role takes (`f230ad5`) | 0.075, 0.073 → 0.060, 0.057 | 500 → 315 |
| The follower yields only when it has more to do (`b828960`) | 0.052, 0.044, 0.051 → 0.041, 0.041, 0.042 | 285 → 180 |
| A transaction's only change is not allocated apart (`75e501b`) | 0.039 to 0.044 → 0.037 to 0.039, six nodes each | |
| xxh3 for blake3 (`c773701`) | not measured alone: blake3 was 2% of the profile | |

The yield was the surprise. On an idle tokio runtime, the worker of a task that has yielded first goes looking for work, and a searcher that finds some wakes another worker. So every batch woke
a second thread to do nothing. Without it, two threads follow the log about as cheaply as one.

Freeing a decoded batch as soon as every follower has it, to decode the next into warm memory, gave 0.064 and 0.056 against 0.060 and 0.057. That guess has now been wrong [twice](log.md).

## Threads

| loaded, one run at `b828960` | cores a node | p50, p99 of the median second, ms | slowest storm, ms |
|---|--:|--:|--:|
| 1 thread | 0.271 | 9.4, 28 | 153 |
| **2** | 0.291 | 8.4, 23 | 115 |
| 4 | 0.318 | 8.1, 18 | 139 |

Two earlier runs had the same order, with one thread 15 and 26% cheaper than four. A node alone on its machine gains a little latency from more threads. Twelve on one machine
[lose it](late-seconds.md). So the default is one more than the node's roles: two for a serve node, and four, as before, for a process with all three. It does not grow with the machine: `--threads` is for that.

We also built a scheduler that ran connections on one task, and called for another only after 2 ms of backlog (`3e35f18`, removed in `76ff073`). It took 0.297 core with two threads and 0.301
with four, against 0.294 without it. That trial still had the needless yield, so it was not quite fair. But the most that it could save is the 7% between two threads and one, for a second scheduler.

## What is left

Under load a third of a serve node's time is the kernel's `send`. Another third is the connections' own code, spread thinly over cache misses and allocation. The follower takes a fifth, and parking most of the rest.

| also tried | loaded | following | |
|---|---|---|---|
| jemalloc with huge pages | 5 and 6% less | 4% more | Within the noise. Not taken. |
| mimalloc 2 | no change | | |
| thin LTO | | 4% less, one run | Within the noise. It later became the default, since a release build still takes under two minutes. |
| fat LTO, one codegen unit | 8, 6 and 5% less | 8% less | A release build took 5.5 to 7 minutes here instead of 2, so it is not the default. |

For the last, build with `CARGO_PROFILE_RELEASE_LTO=fat CARGO_PROFILE_RELEASE_CODEGEN_UNITS=1`.

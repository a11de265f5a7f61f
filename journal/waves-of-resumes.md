# A wave of resumes

## The problem

[At full size](edges-at-full-size.md), losing one of two serve nodes made changes 22 to 100 s late. The survivor is asked for 34,500 subscriptions at once, at positions that are under a second old.

**The guess was that reading history is the cost.** The design therefore asked for a node to keep recent batches in memory and resume from those. That was wrong, and it was not built.

## Where the time went

In the first run the stores were no busier than usual, and a read of changes took 10 ms. But three seconds after the kill 28,638 requests were waiting, and by second 14 they were 56,659, since the edges had asked again.
We then timed each kind of task and each phase of the driver, in a build that was not kept. All cohorts together needed under 2 s of one core. **They were not given it.**

- **Live delivery filled the driver.** It took half a core before the kill, and each resumed subscription added to that. The driver took the log whenever a batch was ready, so any time that was saved made the next batch smaller. Resumes had an eighth of the share of deliveries, and a thirty-second on a late node.
- **The workers never ran together.** A slice woke them after 4,096 units of work, which took longer than the slice. Three of the four threads had 4% of the samples.
- **Planning blocked the runtime.** Each shape took about 120 µs on one of two threads, which take their tasks in order. For two seconds the log and the store's answers waited behind them.
- **The writer had 1 ms in each step** for all loads of views, and a step took 25 ms. Nested subqueries waited 1.5 s for their views.
- **Each window read its first rows twice,** at the client's position and at the frontier. A cohort's one read of changes then queued for 550 ms behind those reads.
- **Filling caches took a fifth of the driver,** although nobody was waiting for them.

## What was done

The load is Kestrel's rough mix from the log producer: 163,500 clients, 13 edges, 18 million rows and seed 601, with no warm spares and no LTO. It had 18 cores of a machine whose other 14 were saturated.
**Each row is one run,** and includes those above it. No answer was wrong. The producer always does the same work, so its cores show how fast the host was.

| | all current after | producer's cores |
|---|--:|--:|
| `c0b884c6` | 33.8 s | 0.57 |
| `f8f13796`: subscribing does not take the engine's lock | 22.9 s | 0.59 |
| `8101c61e`: the log rests, workers run together, and a wave is planned on other threads. The engine had 14 of the cores from here on, and not 12. | 11.4 s | 0.61 |
| `a1ddbe70` and `1448a650`: windows read once and in their own queue, and a wave has longer slices, longer rests and few fetches | 2.2 s | 0.42 |

The changes within a row were not measured apart, since a run takes five minutes of the whole machine. Part of the last gain is the faster host.

**The log rests** while the engine has other work, for eight times as long as the last batch took to take in, and 25 ms at most. An idle engine takes it at once. So a node with a light log adds microseconds, and a busy one takes larger batches.
In a wave the rest is four times as long. The subscriptions that were already live were then at most 0.2 s late, by the node's own measure.

| option | |
|---|---|
| Resume from batches in memory | Not built. It would save one of about five round trips in a row, and none for a window's rows. Matching 25,000 changes for each second of lag would move from the stores, which have an index, to the thread that is short of time. |
| A larger share for cohorts | Not built. The scheduler does not see the serial work for each batch, which is most of what live delivery costs. |
| More threads for the runtime | Not built. [Each batch wakes all of them](cpu.md), and the log would still queue behind the wave. |
| One coroutine for live delivery, cohorts and first syncs | Not built. None of the six causes came from there being three. |

## The floor

In the last run the wave took 1.7 s inside the node. The driver's serial part was about 0.5 s: 9 µs to enter each subscription, and the rest to take and answer its request. Live delivery took half of the driver meanwhile.
The last to finish were 2,000 windows, which need one ordered read each. Entering a whole plan's subscriptions in one call, and reading several windows in one, would be the next steps.

## Tests

None was changed or deleted. The new ones count a resumed window's reads, show that it goes live even if its catch-up hangs, and that a resume does not wait behind a thousand windows.
The planted bug `window-live-from-an-earlier-page` is caught by one seed of the recorded streams in four. No test in CI times a wave against live delivery on real threads.

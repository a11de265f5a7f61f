# Workers on threads

## The problem

[The engine's state was already in two parts](writer-and-workers.md), but there was one worker, on the writer's thread, and that thread also wrote to sockets. Seven things stood in the way of more.

## What a worker owns

| option | |
|---|---|
| A whole pipeline for each worker, as that entry assumed | Not built. Each worker would walk every user's view when it routes, and would locate and read each team's move again. The reads could not be merged afterwards, since each worker groups different moves into a read. |
| Whole plans | Not built. There are few plans, and one of them has half the work. |
| Only the decisions, as a parallel loop | Not built. Once a row is decided once for a shared view, the bookkeeping around the decision is most of the cost. |
| **Deliveries, windows' margins, first syncs and cohorts** | Chosen, in `5c2c89b4`. A plan's pipeline runs once on the writer, so a moved group is located, read and routed once, whatever the number of workers. |

The writer got a `Worker` of its own for its reads and turns, and a task names its worker. That settled the first two obstacles without a change to `writer.rs`. The third, fifth and sixth went with the single pipeline, except that windows sort a bundle in place, so each further worker is given a copy.
Of the seventh this is left: cohorts and windows' pages are shared only within a worker, so a wave of resumes can read its history once for each.

New subscriptions go to the emptiest worker in runs of 256, and not by hash. A small node then uses one worker, and shares all that it did.

## How they run

| option | |
|---|---|
| Free-running workers, and a lock that the writer takes for each batch | Not built. With hundreds of batches a second and a lock for every new subscription, it is a barrier all the same, and no test could replay its races. |
| **The writer and the workers take turns** | Chosen. Nothing shared changes while the workers run, so any order of them gives the same streams, and the simulation's seeded order covers what threads can do. The price is that the writer's work and the filling of tails are serial. |

The driver is an ordinary task until it has worked for 10 ms of a tick, so an idle node wakes no second thread and starts none. It then moves to a thread of the pool. A slice wakes the others only after two turns' worth of work.

In `8793d15e` the busy driver was outside the pool, and so had to wait for every pool thread to get a core. It is now one of them, and takes back any share that nobody has begun.

## What went wrong

The first run of `cargo bench -p sv-serve --bench workers` found two bugs in `8793d15e` that no test had.

- **The pool was never given to the engine,** so four workers ran one after another. The test on real threads now counts the shares that are handed over.
- **A busy driver panicked when the process stopped,** since it polled a timer of a runtime that had shut down. Its future is now dropped before that.

## Figures

Each commit reaches 16,000 subscriptions through two subqueries, with no sockets. These are single runs of 2 s on 14 cores of a shared machine, without LTO, in millions of pairs of a row and a subscription a second.

| | 1 row a commit | 10 rows |
|---|--:|--:|
| one worker, at `d01dba59` | 0.43 | 4.1 |
| four workers on one thread, at `d01dba59` | 0.52 | 4.7 |

At `b50163be`, with a load average near 60 on 32 cores, one, four and eight workers gave 0.50, 0.57 and 0.62 for one row, and 5.3, 5.2 and 4.2 for ten. That was no gain.

So a delivery costs about 2 µs, and a further row in it almost nothing. Roughly half of that profile is serial: routing, filling the tails and waking their clients. Four threads can therefore at most double the rate.

## Why threads gained nothing

There were three causes, and `d1e9f933` removed them.

1. **The writer routed to every member of a team.** It now stops at a key with 2,048 readers. The workers' threads share the rest of the walk, and each posts to its own subscriptions.
2. **The driver filled every tail,** woke its clients and trimmed it. Each worker now does that.
3. **All threads counted references to the same rows and events.** Each worker now has its own copies, which share the encodings.

Lists of each key's readers, kept by each worker, would save the walk altogether. They were not built, since every change of a membership would have to keep them exact.

Single runs of 2 s on ten cores of their own, on a busy host and without LTO, in millions of pairs a second. *For each* is a filter with a condition of the user's own, so that no decision is shared.

| rows in a commit | 1 | 10 | 100 | for each: 1 | 10 | 100 |
|---|--:|--:|--:|--:|--:|--:|
| one worker | 0.66 | 5.8 | 60 | 0.30 | 0.94 | 1.6 |
| four, with none of the three | 0.76 | 7.5 | 66 | 0.58 | 1.9 | 3.3 |
| four, with only the second | 0.81 | 7.0 | 65 | 0.59 | 1.8 | 3.6 |
| four, without the second | 0.93 | 8.6 | 64 | 0.56 | 2.3 | 4.0 |
| four, without the third | 1.32 | 9.4 | 100 | 0.80 | 2.6 | 3.7 |
| **four** | 1.67 | 13.3 | 88 | 0.89 | 2.8 | 4.7 |
| eight, with none of the three | 0.88 | 7.3 | 84 | 0.61 | 3.3 | 3.7 |
| **eight** | 1.95 | 18.7 | 118 | 1.21 | 4.6 | 6.9 |

Either serial part hides the removal of the other. **The targets were 4 million on four workers, and six times one worker's rate on eight.** The first is missed for one row a commit, and the second everywhere: eight give 2.0 to 4.9 times.
A quarter of eight workers' time goes on waking one another and looking for work. A slice ends after 480 deliveries for each worker, so that sockets get their turn, and each slice forks and joins three times.

Visiting a team's members in the order of their ids then took one worker from 0.59 to 0.78 for one row, side by side on busy cores.

## Tests that changed

- `Tuning::shrunk` draws one, two or four workers, so the random tests, the simulation and the recorded streams all cover them.
- With that, no seed of `every_state_is_right_on_both_sides_of_every_threshold` reached `concurrent_parts`. One seed in 32 now has a workload for it. The assertion is as it was.
- The first planted bug, which lifted a barrier for only one worker, survived 60 seeds of streams, probably because a lease later those subscriptions caught up with the right events. `move-reaches-one-worker` replaced it, and is caught.

## Second reading

A model that had not written the code read it, and found no wrong answer. These guesses were wrong:

| guess | |
|---|---|
| A subscription passes its barrier before the writer raises it. | Its worker stops after that task, and every step settles before anything is published. This was only read: no test aims at `waits_for_writer`. |
| Two workers sort one bundle. | Each bundle is posted once, and copied then. Only collated keys are sorted in place, and no random test has those. A new test on real threads does, and fails without the copies. |
| Encodings, memos, shared events or summaries race. | The first three are set once, and the loser of a race does without. Only the writer changes summaries. Some random runs now use real threads. |
| The planted bug that was replaced shows a hole in the tests. | With a barrier lifted for one worker only, the engine's random test fails with "a client never caught up". Only the recorded streams miss it, since it is a delay. |
| One worker's request names a load or a view that another's has just ended. | `divide` and `hold` allow for that. |

The abort at shutdown now has a test in `pool.rs`.

# Old against new: recorded streams

The engine was about to be rewritten: its inputs, effects, lanes and workers. The simulation checks every state against an oracle, and that one build repeats itself. It did not check that a new build gives the *same messages in the same order* as
the last, which a client needs when it resumes in the middle of a first sync or a transaction after an upgrade. Its oracle also knows only integers.

## Where to drive the engine

| interface | why not, or why |
|---|---|
| `Engine::step` | It is the thing that will be rewritten. A test there also needs a store of its own, and `Read` is about to gain filters and folds. |
| The binary, Postgres and HTTP | It would outlast anything. But LSNs and transaction ids differ between runs, a schedule cannot be replayed, and a workload would take seconds. Not built. |
| The simulation's world | **Chosen.** The workload goes in at the `Source` port, and streams come out of `admit`. All between is real, and the two files that wire it must be kept up for the simulation anyway. |

## What made a workload independent of the engine

- **Positions.** The engine commits to the log too: joins, arrangements, watermarks and anchors, as often as it likes. The workload's commits have multiples of 100,000 as their positions and ids, and the engine's fall in the gaps.
- **First syncs.** A client cannot choose the position of one. So the workload waits until each new client has its first page, and the rest of the pages race the log. A copy of the client later reads the whole first sync again at the same position.
- **Migrations.** How much of the old stream a client gets before its refetch is a race. So clients are current when a migration commits, and only the fact of the refetch is recorded. The fault seeds cover the race.
- **Statistics** are fixed, since a revision changes the order of a stream at a position that is a race.
- **Random numbers.** `StdRng` may change between releases of `rand`, so the workload has its own eight lines of SplitMix64. Each line of `streams.txt` also has a digest of the workload, so that a changed generator is not taken for a changed engine.
- **No oracle is needed,** so the workloads have what the simulation's lacks: text, numeric, arrays, jsonb, ranges, prefixes, joins, scalar subqueries and a key of two columns.

A wrong guess: I expected a few of these to leak timing, and the old engine to disagree with itself. It did not, in 1,000 workloads under two schedules each.

## Recording from the old commit

`2b732361` has no player. A copy that is kept for it would rot beside the real one, and today's will soon not compile with it. So `released.sh` takes the engine from `2b732361`, the player from `dc41260b`, and only the workloads from the checkout.
The cost is that a change to the transcript's text needs a newer player that still compiles with the old engine.

## What it catches

Of the 48 planted bugs, 35 change what a subscription computes or how the log reaches it, and 33 of those are caught here. Most take under ten seeds, where `planted.tsv` has the figures.
The other two, `migration-unheard` and `missing-history-as-no-changes`, survived 300 seeds. They need a migration that races a lagging node, or a store that gains a shard, which these schedules leave out. The fault seeds catch both.
The remaining 13 are in channels, restores, omitted columns and durability, and were not tried here.

The first workloads missed three bugs in the index of windows' fences, and took 37 to 262 seeds for three more. A node spared a window a change in only 7 seeds of 100, since a window caches 32 rows beyond its fence and few keys had more.
So one workload in five became a crowd: 16 windows over two teams of about 100 tasks, whose first rows are often sent to the end. All six are now caught, five of them within 25 seeds. The other 800 digests stayed the same.

The engine gave the same digests after it was split into a writer, a worker and operators, and with its thresholds drawn from each seed.

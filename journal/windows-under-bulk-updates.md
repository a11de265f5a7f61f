# Windows under bulk updates, and their resumes

## How we looked

[The sweep](../tools/benchmarks/sweep/README.md) has no windows. Its `sizes`, `behind` and `first-sync` [showed no large gap](results/sweep/against-2b732361.txt) from `2b732361`. A transaction that edits 5,000 rows left a bystander 15 to 26 ms behind a bare reader.
At 30,000 values, four series of twelve missed the aim of 100 ms, with 102 to 159, where the old build met it in all. Each is a single transaction, and we did not find out whether that is noise.

So we made another load, with skewed sizes: 400,000 tasks and 2,000 users in three teams each. A user has three windows of 50 by `updated_at`, of which two have a further condition. Forty-five bulk updates and moves follow, and then 580 windows resume from before them all.
It ran in one process on five cores, without LTO. Each figure is from one run. Twelve windows were compared with Postgres at the end of each, and were right.

| | `2b732361` | before | now |
|---|--:|--:|--:|
| opening all, s of CPU | 82 | 25 | 16 |
| 500 scattered rows: the last window, ms | 169 | 90 | 89 |
| and a bystander | 118 | 59 | 24 |
| 5,000 scattered rows: the last window | 1,477 | 726 | 665 |
| and a bystander | 94 | 79 | 76 |
| 200 users join a team | 279 | 125 | 88 |
| the resumes, s of CPU | 56 | 35 | 24 |
| and until all are current, s | 17.2 | 9.0 | 7.9 |

Times in milliseconds are medians of five. The last column also has `d5f6e5c3`, which gives a sorted run to any group that is often read.

## The worst gap: a window that resumes

Each took 60 ms of CPU. Half of that went on the store's ordered reads at old positions. Every read undid each group's later changes again, and parsed the timestamp of each row.

- **A small group's run is now copied to the old position,** where the next reader finds it. A group keeps four, and a copy goes after a minute without a reader.
- **A timestamp in the form that Postgres prints** is read without the general parser.

These are seconds of CPU for 145 resumes over 200,000 tasks. The four ran at once on a saturated machine.

| neither | timestamps | copies | both |
|--:|--:|--:|--:|
| over 50 | 32 | 21 | 22 |

So the parser adds nothing that we could measure once there are copies. We kept it, since a large group has none.

What remains is flat: 40% in the engine's cohorts, 34% in the store and 17% in hot groups. A stream skips no transaction, so [only a refetch](bugs/resume-after-minutes-away.md) would be much cheaper.

## The bystander

A bulk update gives thousands of windows a few rows each, so all of those counted as small deliveries, and the next change queued behind them. Small deliveries that come 128 or more at a time now have a queue of their own, with the same share.
With only that switched off, the bystander of 500 rows waited 32 to 141 ms, against 21 to 27. It gains little at 5,000 rows, where most deliveries were large already.

## A million rows

Kestrel's `maintenance` ran twice at about `c3b7e480`, with 12,000 clients and two edges. Nobody may be more than 1 s behind a bare reader of the slot. No answer was wrong.

| commits a second | furthest behind the bare reader | the slowest client | |
|---|--:|--:|---|
| 25,000 | **1.75 s** | 3.5 s | The load generator was too slow, so the run is void. Postgres shared the engine's cores, and the backfill committed just as a serve node was killed. |
| 10,000 | 0.04 s | 2.6 s | The engine had five cores of its own. The bare reader was itself 2.9 s late. |

So the limit has not been shown to hold at the full rate.

## Not built

The last window still takes 0.7 s for 5,000 rows, and no function has a tenth of that time. The bystander then waits for the rows to be decoded, routed and sorted, which is done without a pause.

## Second reading

A model that had not written them read `0d67dd29` and `eb3a95b5`, and found no fault. It guessed that a run copied back across a migration would be carried forwards again with old values, but a reader drops every run from before its order's last migration.

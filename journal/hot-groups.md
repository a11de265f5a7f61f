# Hot groups: a copy on each serve node, kept current from the log

This is the first version, which [was removed](optional-mechanisms.md). [Screens](screens.md) brought a second.

**The problem.** A group lives on two store nodes and is read from one. Serve nodes already share one read for a live
move, but 40,000 members of one team sync at 40,000 different positions, and each reads the team's groups.

**Options.**

| | |
|---|---|
| No copy | Built: it is `--hot-group-bytes 0`. |
| Cache pages by request | The position is part of the request and changes every 10 ms, so it would seldom hit. Not built. |
| Cache rows, and ask the store for the changes since | Small answers, but every sync still calls the one hot node. Not built. |
| Cache rows, and note changes from the log | Chosen. Every node reads the whole log anyway, and a hit costs the store nothing. |

A group is copied after 8 reads in 10 s. The copy is its rows at one position and a minute of changes, so it answers any
read in that minute exactly, and passes on the rest. Any migration of its table drops it.

**Where it matters.** `what_hot_groups_save` has 2,000 members of one team sync its 2,000 tasks of about 200 bytes, in four
projects, from three serve and three store nodes. Release build, three runs each, alternately. These are seconds of CPU,
since the shared machine was at a load above 100 on 32 cores and wall times would say nothing.

| | store nodes together | the busiest one | serve nodes together |
|---|--:|--:|--:|
| no copy | 6.9, 6.2, 6.1 | 2.8, 3.2, 2.4 | 6.7, 6.0, 5.6 |
| copy | 2.9, 2.9, 2.5 | 1.0, 1.0, 0.8 | 5.1, 4.9, 4.6 |

With the copy, the store's load is even. What remains is presumably the fill of each member's own memberships.

**Where it does not.** In Kestrel with 6,000 clients, 4,000 subscriptions and 1.5 million rows, syncing everyone cost the
store 16.3 and 15.8 s of CPU without the copy, and 15.7 and 15.6 s with it: 2%, which two runs cannot tell from noise. It
saved 3–5% of the store's reads. So this is insurance against a team whose own rows are large, not a gain on that load.

**What the benchmark found by accident.** Its first request sometimes got a 503. Serve nodes called themselves healthy once
a store node had announced itself, but a store node listens for most of a second before it takes shards, and a position
handed out in that second has no history. They now wait until every shard is kept.

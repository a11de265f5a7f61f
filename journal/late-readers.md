# What a late reader costs a store

## The problem

[In the fleet](fleet-on-the-new-path.md#screens), searching the history took 39% of the stores at a quarter of `screens`. A late node made dearer reads, which made it later.

**Our guess was wrong.** We had blamed `OrderedRead::changes_between`, which brings a group's sorted run forward. The same profile, divided by the caller of each search, gives it 0.4%.

| who searched the history | % of a store |
|---|--:|
| `lower_to_old_rows`, inlined into `OrderedRead::choose` | 25.2 |
| reads of changes | 14.3 |
| rolling rows back | 0.6 |
| `changes_between` | 0.4 |

An ordered read opens its groups in the order of their first keys. The store kept each group's first key only for its newest rows. For a team of 50,000 projects at an old position, it therefore swept all the history since that position, and kept nothing of the result. In the order of the last update that gave no useful bound either, so it then opened every group that had changed.

## The floor

A read of 25,000 groups must look each of them up, which takes 10 ms. Nothing in that depends on the position. A page of changes costs what it returns, so reads of changes were left alone on the store, and [fewer are sent](fewer-reads-of-the-store.md).

## The options

| option | |
|---|---|
| Keep some minutes of every cached group's versions | It makes opening a group independent of lateness, but not choosing which to open. We put it at 260 bytes a change, or up to 1 GB. Not built. |
| Keep one first key, with the position since which it holds | That is enough for a due date. In the order of the last update, every write ends it. Not built. |
| **Keep a step for each position at which the first key changed** | Chosen. A reader finds its key by bisection. One who is beyond the steps extends them, from memory or in one pass over the history, so each change is looked at once. |

Steps last five minutes, and count towards `--sort-bytes`. Three smaller changes came with them, and were not timed alone:

- A cached group is sorted afresh if its run is more segments away than that costs. This is the case that we had guessed.
- A read of a few groups no longer sorts each once for its first key and again for its rows.
- A read stops opening groups as soon as it has enough rows, where it waited for twice as many.

## Results

`cargo bench -p sv-store -- 130 late` writes 25,000 commits a second to 100,000 projects, of which 25,000 are resident and are one team. That is 30 times as many changes for each project as Kestrel's fleet has. These are µs of CPU for a read, before (`18539c38`) and after (`50851c95`). Each is one run without link-time optimization, on a 32-core VM with a load average of over 100. Rows that no change affected moved by up to twice, which shows the noise.

| late by | 0 s | 5 s | 45 s | 120 s |
|---|--:|--:|--:|--:|
| the team's first due, before | 11,333 | 295,000 | 1,560,000 | 2,830,000 |
| after | 10,270 | 14,800 | 11,923 | **16,207** |
| the team's last updated, before | 13,818 | 1,020,000 | 3,460,000 | 7,650,000 |
| after | 23,158 | 36,667 | 55,000 | **90,000** |
| last updated of any 10 projects, before | 1,397 | 2,089 | 2,857 | 4,050 |
| after | 1,308 | 1,233 | 1,542 | 3,061 |
| last updated of 10 busy projects, before | 706 | 1,672 | 3,520 | 5,970 |
| after | 752 | 1,038 | 2,094 | 3,611 |
| rows of a busy project, before | 63 | 103 | 297 | 456 |
| after, with no change to their code | 92 | 128 | 342 | 754 |
| a page of the team's changes, before | 16,471 | 16,667 | 17,857 | 16,154 |
| after, with no change to their code | 13,889 | 17,647 | 13,750 | 13,000 |

The reader who is on time makes the steps. After two seconds of commits its two reads took 40 and 71 ms, against 39 and 63. A repeated read in the order of the last update took 23 ms against 14, probably because each group's steps are one more miss of the processor's cache.

## What is left

- **A busy group's rows still cost more the older they are,** by a few µs for each of its own changes since. That is the growth in the table that remains. The first option would remove it.
- **The first late reader of an order that nobody has read** pays for the history once, as all did before. If it is the order of the last update, readers before the first step still open every group that changed in between.
- We did not find why an eighth of the fleet rose from 7.6 to 17.6 cores. No profile was taken at its end.

## A test that passed for the wrong reason

The first version recorded a key only at or after a group's last step. `windows_that_read_small_groups_at_a_few_old_positions_undo_the_later_changes_once` then failed. Its warm-up reads had been a moment late, so no key was remembered, every group was opened each time, and all got sorted runs. The test is unchanged. A reader now records what it finds at any position.

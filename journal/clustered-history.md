# Clustered history

## The problem

[The history](store-history.md) is in the order of the log, in compressed blocks of 8 KiB, with an index from each group to its blocks. That makes writing cheap. But a group that has one change in a thousand has each of them in another
block, so a resume decompressed and decoded dozens of other groups' changes for each of its own. [Profiles of long resumes](long-resumes.md#the-stores-reads-at-old-positions) had most of the store's time there.

## Options

Only the first and the last were built.

| | |
|---|---|
| Key the history by group, in an LSM tree. | It was [the first design](store-history.md), and took eight times the CPU and thirty times the bytes written. |
| Rewrite old segments in the order of their groups. | A change is in several arrangements, so it would be written once for each, although nine changes in ten are never read. Recent history would gain nothing. |
| Smaller blocks. | The cost falls only in proportion, and the tables of blocks grow. |
| **Write a second copy, only for resident groups, as the segment is written.** | Chosen. A group is resident if somebody has read it, so those are the groups that clients resume. No file is ever rewritten. |

## How it works

[The copies](../crates/store/src/history/clustered.rs) are in memory while a segment is open, and are written with its index. A copy only saves time, so it can be given up at any record, and each says how many of the shared
blocks must still be read. That one rule covers a group that becomes resident in the middle of a segment, and two limits:

- All copies together are at most three times the segment's records, since a row with a long array is in many groups.
- A group with over a quarter of the records is not copied. It is already dense in the shared blocks.

A read of over 4,096 groups uses the shared blocks, many of whose records it wants anyway.

A move in the middle of a resume reads a group's rows at an old position, which means undoing every later change. With a hot row, each page did that again. [The result is now kept](../crates/store/src/replica/rollback.rs) for a minute,
and is rolled forwards for the next page.

## Numbers

[The sweep's `resume`](results/sweep.md#resumes) ran once with each of two builds, on one virtual machine of 8 cores. They differ only in that one ignores the copies when it reads. Each cell is the mean over nine filters, in milliseconds.

| absence, at 25,000 edits a second | | shared blocks | clustered |
|---|---|--:|--:|
| 80 s | no hot row | 2.4 | 0.9 |
| 80 s | no hot row, with a subquery | 2.8 | 1.4 |
| 24 s | a hot row | 189 | 61 |
| 24 s | a hot row, with a subquery | 526 | 103 |
| 80 s, which ends in a refetch | a hot row | 246 | 53 |
| 80 s, likewise | a hot row, with a subquery | 1,103 | 122 |

So a resume is two to nine times as fast. With a hot row it still [misses its target](results/sweep.md#resumes).

## What it costs

The history of resident groups takes more disk, so the same bound holds a shorter time. In [a long run](levelling-off.md) with the `filters` part, a store node kept 2.7 GB for ten minutes of 17,200 changes a second,
which is about 260 bytes a change. We have no run without the copies to compare that with.

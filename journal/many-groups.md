# Reads of many groups

## The problem

The engine now reads the groups of all the values that flipped in a batch at once: up to 100,000, nearly all empty and never read before, while ordinary
changes wait. The store had been measured only on groups with rows. `cargo bench -p sv-cluster` (`b2fda00`) measures it from 1 to 100,000 groups. Its source
answers at once, so Postgres's time is not in these figures.

## What it found, and what was changed (`6b25f44`)

| cause | change |
|---|---|
| An empty group cost a range scan of the tree, a search of the history, and later a sweep. | A group's size is zero only if no row was ever written to it. Such groups are answered from memory, and the history is checked for 256 at a time. |
| Every page checked and looked up all the groups twice, and sent them all over the network. | A page looks only at the groups that it reaches. The client sends later pages' groups in growing windows. |
| A move of over 256 groups, or its second page, queued behind first syncs. | It keeps its priority. |
| Eviction sorted two million groups, and removed a tenth under one lock. | There is a table for each shard, a histogram in place of the sort, and a fiftieth is freed. |
| A flood of empty groups evicted every group that had not been read in the last 100 s. | Empty groups that were read only once go first. |
| A fill stopped the log while it recorded up to 65,536 groups. | It records 1,024 at a time. |

One run of each, at a load average of 28 to 47 on 32 cores, so the CPU is more to be trusted than the time. Each cell is wall time and CPU in ms, for 100,000 groups.

| | one store, before | after | three stores, before | after |
|---|--:|--:|--:|--:|
| 1 in 100 has a row, never read | 1,329, 1,471 | 169, 256 | 557, 4,145 | 195, 799 |
| the same, resident | 668, 690 | 31, 31 | 340, 1,943 | 34, 61 |
| their changes, of which there are none | 13, 13 | 10, 10 | 38, 51 | 22, 35 |
| ten rows each, never read | 7,566, 11,330 | 4,579, 9,612 | 5,570, 26,899 | 7,033, 20,455 |
| the same, resident | 6,063, 5,674 | 2,980, 3,060 | 3,466, 6,937 | 4,279, 3,985 |
| one change each, in as many transactions | 1,925, 1,900 | 1,315, 1,344 | 949, 1,849 | 1,922, 1,720 |
| one transaction that changes them all, through the log and the store | 314, 540 | 384, 784 | 449, 1,683 | 601, 1,148 |

And at 20,000 new groups a second, 2,000 to a read, with the stores at their bound of two million:

| | p50, p99, worst, in ms | cores | of 10,000 older groups with rows, filled again |
|---|--:|--:|--:|
| one store, before | 33, 113, 154 | 0.43 | 10,000 |
| after | 11, 78, 134 | 0.24 | 0 |
| three stores, before | 31, 385, 876 | 1.09 | 10,000 |
| after | 9, 44, 114 | 0.66 | 0 |

Ingest needed no change. A million rows take it 1.3 s in transactions of 30 or 1,000, 1.7 s in those of 10,000, 2.9 s in those of 100,000, which it sorts on disk, and 3.1 s in one.

## Wrong guesses

- The tables for each shard were expected to end the pauses of eviction. With a tenth still freed at once, the p99 was 90 to 343 ms in five runs, and a trace put every slow read inside an eviction.
  The sort and 200,000 deletions at once were removed together, so their shares are not known.
- Keeping empty groups only in memory would have saved their records. It was not built, because a restart or a failover would then read them from the source again, which Kestrel's `source` gate forbids.
  One record for many groups was not built either: it would have to be rewritten whenever one of them is evicted, or a stale one would give a wrong answer after a restart.

## What is left

- Paging through the changes of many groups still costs about 0.25 µs a group for each page. With pages of 1 MiB, going from 50,000 to 100,000 groups took 2.8 to 3.4 times the CPU. The engine asks for larger pages as a catch-up goes on.
- With ten rows in each, the same step took 2.3 to 3.3 times the CPU. The caller copies its list of groups for each page, and the rest is probably the tree outgrowing its cache. Those two were not separated.
- A group still costs a record on disk: about 12 µs of CPU in all, from its fill to its eviction.

## Claims stay, and offers go

Two mechanisms kept the copies of a shard from both reading a group from the source. [Claims](claims.md) settle who reads it. An *offer* told the other copy to take the rows at once,
and behind it each copy polled the other's list of groups every second. Polling every 100 ms does the offer's job, and no longer keeps a move's turn waiting on a paused peer.

Kestrel's rough mix at 1,500 commits/s, with 10,000 clients, three stores and four serve nodes. One run each, of about 13,700 groups:

| | groups read twice | queries |
|---|--:|--:|
| a cold start, with claims | 0 | 3,090 |
| a cold start, without | 189 | 3,254 |
| a store killed and one paused, with offers (`b2fda00`) | 0 | 7,436 |
| the same with polling alone (`6b25f44`) | 0 | 7,484 |
| the same without claims either | 0 | 7,751 |

The gate allows two reads of a group, and a fault may need the second, so claims stay. What offers still bought is that a group filled in the last 100 ms before its node dies is not read again.
These runs are too small to show that.

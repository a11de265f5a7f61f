# A second reading of the row cache

A model that had not written [the row cache](row-cache.md) read it for wrong answers, and traced which reads it still left to the store.

## No wrong answer was found

It followed groups that are added during a batch or between a batch's catalogs, fills that race the writer or the sweep, transactions in parts, changes that are undone, migrations, restores, and readers behind and ahead of the writer. One case looked wrong and is not: a fill's changes can be fetched beyond a migration that its reader has not heard of. The writer ends that arrangement before its frontier reaches them.

## The slow first syncs

[The median first sync of screens](screens-at-73920182.md#first-syncs-have-become-slower) had gone from 80 ms to over 260 ms at any size. The suspects were the check of the primary, which comes every 50 ms, and the cache's fills. Neither could explain so much, and traces on a busy machine showed only that the time was spent waiting for the source.

The cause was a product. A user has two turns for reads that count against their budget, and each query held its turn while it waited for a check that began after *it* had asked. Ten queries so waited for five checks in a row. Any wait for the source now counts for every request that arrived before it began, so a screen waits for one. Ten screens of 30 queries made 102 connections to Postgres before, and the test now allows 50.

Waiting before taking the turn would have been as short. But a bad query would then get a 503 in place of its 400 while Postgres is down.

On a quiet machine that took the median from 303 ms, at a quarter of screens, to 138 ms at a half. Two more waits were then removed, and neither has been timed:

- **A serve node made one call for a check at a time,** and that call waited for the leader's next check. With two nodes a stream so waited for up to two intervals. Kestrel's standard mix has a secret, so each of its first syncs pays for a check, and their median was 104 ms. Calls now overlap, 5 ms apart.
- **A lone screen waited for a whole interval,** since its first request began a check that was too early for the others. Checks now keep to 20 a second on average, and 40 may follow each other after a quiet time.

Above 20 new users a second, a stream still waits for up to 50 ms and a connection. So the standard mix cannot meet its p99 of 50 ms for first syncs. That needs more connections to Postgres, or a check that runs while the rows are read. The log producer makes no connection, but we left it the same interval, or its figures would flatter.

## Reads that went to the store

Each miss was printed with its kind, in runs of a fiftieth of screens.

- **A window's refill never filled its groups,** since it has the priority of a move. A lens that had resumed on another node so read the store at every refill: 400 times in 18 s, which would be 1,100 a second at full size. A lens's move now fills. The engine's does if most of its groups are cached, since one new project otherwise sent all of a team's refills to the store.
- **A reader waited for others' fills before it began its own,** which took two round trips. It now does both at once.
- **Slow stores were asked twice.** After 250 ms, a reader went to the store for the very rows that were on their way, and so did the eleven other queries of its screen. That was 194 of 2,400 such reads in a gathering. A reader that needs all of a fill's groups, and is no more urgent, now waits for its first page.
- **A large group was read and sorted again for each reader.** With groups of 60,000 rows, everybody who had waited 250 ms for the fill or the sort went to the store, and a grant to 40 users took 90 s of CPU. A reader that needs the whole group now waits while that work advances. In a test, 40 windows make seven reads of the store. The grant has not been timed again.

With the first three changes, half of screens made 17,500 reads a second from memory, and 813 from the store.

## What a hit costs

These are µs of CPU in two runs of `cargo bench -p sv-rows`, on a busy EPYC VM. Each group has 100 rows, and a million rows are read in turn, so none is in the processor's caches.

| | 20 groups | 200 groups |
|---|--:|--:|
| the first 50 | 22 | 113–167 |
| the first 50 by collated text | 51–52 | 243–339 |
| the first 50 of the 2% that a filter passes | 37–45 | 157–166 |
| a filter that passes none | 11–13 | 85–102 |
| a page of all rows | 85–96 | 239–312 |

A group costs 0.5 to 0.8 µs whatever is read of it. By the code, that is about ten dependent loads, from the map to the first entry of an order. A layout with two or three could save over half. We did not build it, since the whole cache was under 8% of a serve node's CPU in a profile of a twenty-fifth of screens, and its largest function had 1.7%. So 200 groups miss the aim of tens of microseconds.

## Memory

- A cache of over 1 GiB now keeps an idle group for 5 minutes, and not for 20. By estimate, screens at full size reads 10 MB a second of groups that nobody had read, which would otherwise come to 12 GB.
- A group kept the record of its last sort, which was not charged. The test of the account found that once the record had grown.
- **The default of `--memory` does not hold screens to 24 GiB,** since it is half of the machine for each serve node. The two caches took 3.0 GiB at half size and 5.6 GiB at full size, where the whole engine took 37 GiB in a run that collapsed.
- **A store node takes about 450 MB for 300,000 rows,** and 200 MB without huge pages, in one run each. It has 50 to 100 threads for blocking work, and we take it that each has its own pages of the allocator. A fixed pool might save 0.3 GiB a node, but long fills could then hold up the log or a move. It was not tried.

## Not done

- The engine's own rows and windows' pages are still there, for [the reasons given before](row-cache.md#what-is-left). Own rows took 0.8 GiB at half of screens.
- The log's cost and latency are as they were. NATS and the ingester take about 0.5 core each at any rate from 2,500 commits a second up, since batches grow with the rate.
- The row cache's writer derives each change's keys, and so does each worker.

# A second reading of the row cache

A model that had not written [the row cache](row-cache.md) read it for wrong answers, and traced which reads it still left to the store.

## No wrong answer was found

It followed groups that are added during a batch or between a batch's catalogs, fills that race the writer or the sweep, transactions in parts, changes that are undone, migrations, restores, and readers behind and ahead of the writer. One case looked wrong and is not: a fill's changes can be fetched beyond a migration that its reader has not heard of. The writer ends that arrangement before its frontier reaches them.

## The slow first syncs

[The median first sync of screens](screens-at-73920182.md#first-syncs-have-become-slower) had gone from 80 ms to over 260 ms at any size. The suspects were the check of the primary, which comes every 50 ms, and the cache's fills. Neither could explain so much, and traces on a busy machine showed only that the time was spent waiting for the source.

The cause was a product. A user has two turns for reads that count against their budget, and each query held its turn while it waited for a check that began after *it* had asked. Ten queries so waited for five checks in a row. Any wait for the source now counts for every request that arrived before it began, so a screen waits for one. Ten screens of 30 queries made 102 connections to Postgres before, and the test now allows 50.

Waiting before taking the turn would have been as short. But a bad query would then get a 503 in place of its 400 while Postgres is down.

## Reads that went to the store

Each miss was printed with its kind, in runs of a fiftieth of screens.

- **A window's refill never filled its groups,** since it has the priority of a move. A lens that had resumed on another node so read the store at every refill: 400 times in 18 s, which would be 1,100 a second at full size. A lens's move now fills. The engine's does if most of its groups are cached, since one new project otherwise sent all of a team's refills to the store.
- **A reader waited for others' fills before it began its own,** which took two round trips. It now does both at once.
- **Slow stores were asked twice.** After 250 ms, a reader went to the store for the very rows that were on their way, and so did the eleven other queries of its screen. That was 194 of 2,400 such reads in a gathering. A reader that needs all of a fill's groups, and is no more urgent, now waits for its first page for up to 5 s.

# Holding a process to `--memory`

## The problem

Four reviews by models broke `--memory` at `abec9e5b`, each in its own way. [The bug's entry](bugs/memory-flag-bounded-little.md) has their scripts. Three things were missing:

- The store's caches had fixed bounds of over 2 GiB, and no account.
- Subscriptions, a channel's shapes, conversations, connections and related rows charged nothing.
- Memory that nobody charged counted for seven eighths of the limit at most, so it could never fill the node. That cap was the cure for [a node that stayed full for good](bugs/full-node-stays-full.md).

All figures below are from single runs of a debug build with optimisation, on four cores of a busy machine.

## What nobody charges

From outside, memory that is in use looks the same as memory that the allocator keeps. The first must stop new queries, and the second must not, since they can use it.

| option | |
|---|---|
| Count all that is resident | It was the first design. One large transaction left a node full for good. |
| Cap it at seven eighths | It was the second. Nothing that is uncharged can then fill the node. |
| Ask the allocator | Mimalloc 3.7 counts its live bytes at no cost, and we expected this to settle it. But it updates a page's count only when the page changes hands. We allocated 255 MiB in small blocks, freed nine in ten, and allocated half as many again. It said 40 MiB where 150 were live. If another thread did the freeing, it said 227 where 40 were. |
| Wrap the allocator in a counter | It costs every allocation, and needs unsafe code or another dependency. Not built. |
| **Hold a large process to not growing** | Chosen. |

A process is *high* while it has over seven eighths of its limit. It is then charged all that is resident, less the most that has been charged since it became high, so whatever ends or is evicted makes room. If it does not grow by a thirty-second of its bound for 2 s, a quarter of the limit is left for queries, however large it is. If it then grows again, that was no spare memory, so it is full again, and the pause doubles. The pause begins afresh when half of the work has ended, or after a minute without growth.

So queries that charge a hundredth of their real size take a process about 3% further with each doubling. In the unit test that is under half of the limit in an hour, where it had no bound. Everything that we know of is charged, so this is only for what we have missed.

We first took the quarter from the limit alone, and charged the store's fixed caches as work. Those can be over a quarter of a small limit, so an idle node could again have stayed full. The quarter is now left beside whatever the caches hold.

## What is charged

| | charged | measured |
|---|--:|--:|
| A plain query on a channel, with its own subscription | 3 KiB | 2.6 to 3.0 KiB |
| One more client of a query, on a channel | 1.5 KiB | 1.1 KiB |
| A query with a plan of its own, of ten conditions | 27 KiB | 32 KiB |
| A connection | 16 KiB | 21 KiB if it is idle over HTTP/1.1. The fleet's edges had 11 KB for each client. |
| A worker's part in a conversation | 4 KiB | Not measured |

Subscriptions and plans are counted at each tick, so they have no charge of their own to carry. New queries stop at fifteen sixteenths of the limit. The rest is for the clients of open queries, and for what those queries need.

The engine has no account, since it is a state machine that the simulation replays. It is already told at each tick what the other workers leave of each limit. It is now told in the same input what the account leaves. Its caches and the tails shrink to that, and views stop loading. The store does likewise at each save, for its sort keys and rows. Each cache keeps a thirty-second of the limit, because a node with no tails or no sort keys needs more memory for its reads than it has saved.

The LSM tree's cache, the history's, the directories and the tables of groups cannot shrink, or are not worth it. They are charged, and their bounds are small parts of the limit.

## The defaults

| bound | part of `--memory` | has its former size from |
|---|--:|--:|
| `--view-bytes` | 1/2 | 4 GiB |
| `--row-cache-bytes` | 1/4 | 6 GiB |
| `--first-sync-bytes`, `--anonymous-bytes` | 1/4 | 1 GiB |
| `--sort-bytes`, `--window-bytes` | 1/8 | 4 GiB |
| `--buffer-bytes` | 1/8 | 1 GiB |
| The tree's cache | 1/8 | 512 MiB |
| The history's caches, the directories, shared rows of first syncs | 1/16 | 1.5, 2 and 1 GiB |
| Resident groups | one for each KiB | 2 GiB |
| The engine's reads and pages in hand | in proportion | 1 GiB |

They add up to more than the whole, since few loads use them all, and the account makes them share.

The 256 MiB beside `--memory` stay, because a node that was started with `--memory 64MiB` would otherwise be full at once. They come off the default instead. An account has at least 64 MiB, taken from those 256, so a tiny `--memory` only turns the serve role's cache of rows off, as it did.

A node of a cluster with under 2 GiB now does without huge pages, and has the allocator give memory back promptly, as a single process does. Huge pages [save 7% of the CPU](with-postgres.md), and make a small process up to 70% larger.

## One user's related rows

A follower is weighed whenever it runs: its references, its part of its party's watches, and the rows and events that it holds. The weights are summed by user. A request is refused once the user's *other* queries have an eighth of `--view-bytes`. A query that is going live may go on to twice that, and one that is live to three times. With one bound for all, a catch-up that has nothing to do would succeed, its follower would fail to open, and the client would catch up for ever and never be told.

That alone took the script from 3 GiB to 1.8. We had taken the references for the bulk, and it was the pages: each of 900 followers asked for a megabyte of its own rows at once, and a page weighs nothing until its follower has it. So followers now take turns to ask, eight for a user and 128 for a table. One bound for the whole worker would let a locked table hold up every other. With that the peak was 277 MiB.

Lists that lenses derive were charged already, but only to the node. 668 of one user's took 43 MB, and larger ones could have filled a small node. They now have a share of the same size on each worker. A lens that does not fit gives up, and the engine's share then applies.

## What it costs

With enough memory the bounds are as before. Each worker does a few atomic operations more at each tick, a follower does three lookups more at each run, and a shape or a connection carries 24 bytes more. We did not measure those, and did not run the main job.

A small node pays in time for what it used to take in memory. Here 200 users sync 500,000 rows of 400 bytes from a single process, and three transactions then change 100,000, 250,000 and 500,000 of them:

| `--memory` | peak | CPU | the three transactions arrived after |
|---|--:|--:|---|
| 8 GiB, with the former bounds | 1,228 MiB | 34 s | 2.4, 5.2 and 14 s |
| 128 MiB, the default in a container of 512 | 379 MiB | 41 s | 6.1, 20 and 33 s |

The second had a buffer of a sixteenth of the limit. We then doubled that, so that a container of 1 GiB keeps room for a transaction of 100,000 rows.

A node that serves only small queries does not use the 256 MiB. With `--memory 128MiB` it is full at 40,500 queries, when it has 161 MiB.

## The checker's tight profile

It had failed on every recent build, with `--memory 7MiB`. With that flag and seed 7511 it now passes through nine faults, but the account then has 64 MiB, which the checker's load does not fill. So we added other queries, which fill each serve node until it refuses them, over and over. The checker's clients then got 600 to 2,100 503s in a run, and 85,000 of their states were compared with Postgres's. None was wrong.

- While those queries came back every 20 s, the checker's clients were never all current at once. If they stay away, all are current 1 to 32 s after a fault.
- The checker reported checkpoints that went back on one connection. A trace showed that they came from two: a socket that the client had closed was still delivering, beside its successor.
- In a third run one busy user got 27 429s for `filter_bytes_per_user`. Its default had followed `--view-bytes` down, on any node under 4 GiB. It is now an eighth of the limit, and so as before from 512 MiB on. At that run's 64 MiB it is still 8 MiB, since more would let one user take the room for everybody's filters. So that run still counts as failed.

## What is left

- The buffers of the log, of ingest, of comparisons and of leaps across a lapse have fixed bounds, of 32 to 320 MiB each. They count only by the process's size, which stops new queries and not them. So do the pages of first syncs, and the queues of blocked clients on an edge.
- Windows that read their rows hold up to 64 MiB each, and nothing limits how many do so at once. One user's 300 windows of 1,000 rows of 19 KB took a node with `--memory 512MiB` to 1.9 GiB after one commit, and half of the other users' new queries got a 503. `abec9e5b` reached 1.5 GiB. With `--memory 128MiB`, 40 first syncs of such windows reached 600 MiB. They probably share one copy of the rows until the cache of groups evicts it (`opscheck/ways-to-fill-a-small-node`, case `resumes`).
- A small node refuses some loads that `abec9e5b` served in the same container. With `--memory 128MiB`, a list of 50 tasks with the last of their 20,000 comments gets a 400 (`opscheck/small-node-and-related-rows`). The 71st user with 5,000 grants gets a 503 when the process has 163 MiB, where 150 took 206 MiB (`opscheck/large-subquery-on-a-small-node`). A larger `--view-bytes` raises both bounds.
- Workers learn at each tick what is left, so they can pass the limit together by what they load in one.
- The limit is read from the cgroup's `memory.max`, and not from systemd's `MemoryHigh=`. No real container was tried: the tests watch the process's peak.

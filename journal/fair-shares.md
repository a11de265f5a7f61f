# Storms, hot rows and shares

Three changes were meant to keep one tenant's work from making the others late. The first is not enough.

## A hopeless channel refetches

[A hot row](overload-at-4bf6f264.md#a-hot-row) gave its readers more versions than they could ever get through.

| option | why not |
|---|---|
| Merge commits for a client that is behind | We promise every transaction, and `awaitTxId` needs each. |
| Refetch as soon as a client is old | A client that has merely slept would lose its rows from the screen. |
| **[Refetch once it has tried](../crates/serve/src/feed/backlog.rs)** | Chosen. |

A query refetches if it is still behind by the grace period after 5 s of catching up, and has been sent several times its result meanwhile. That is the rule for resumes, applied to a client that stayed.

**It does not end the hot row's script.** In three runs, the team was still 78 to 80 s late a minute after the row went quiet, and the two runs that counted refetches saw none. About 90% of all screens opened within 2 s, where 36% did in `4bf6f264`. A test in `large_tenants.rs` shows the rule at work, but there only the pages of catch-up are slow.

The guess that the channels were the limit was wrong. At the end of a run, some 95 subscriptions on each node were still stalled in the engine, and only about 55 had been made to catch up. Each member's scope decides every version. Counting a backlog in the tail as well changed nothing, and was taken out again. Two things are left to try:

- A scope that is behind by the grace period should leave its queue and go live at the head, so that a refetch has something to join.
- The node starts the grace period again whenever it keeps an arrival waiting, which may be why no channel counted as old. That was not confirmed.

## Filtered windows share a storm's pages

Only windows without conditions shared their pages in a storm. Now so does any whose subqueries only choose its groups. Its other conditions are [tested in place](filters-in-place.md), and a candidate that fails them is not decided.

The script in which one commit replaces 3,000 different windows of 1,000 rows went from 12.3 s to 1.3 s, and was removed from the known issues. The first figure is [an earlier run's](large-tenants.md#windows-that-are-not-derived-are-no-better-and-may-be-worse).

**`searches/moving-projects-makes-filtered-windows-late` still fails.** On a busy machine it took 3.6 to 4.6 s, with 4.5 to 5.4 s of CPU on 1.1 cores. `4bf6f264` took 2.7 to 3.2 s, with 4.7 to 5.4 s of CPU on 1.5 cores. So the CPU is as it was, and the rest of the difference is one worker against several threads. A third of the profile is in deciding and rejecting candidates, mostly in misses of the processor's cache.

## Turns at the store

A user has at most two later pages at the store at once, so a large first sync or catch-up cannot take all of a node's places. It is a bound and not a weighted share: the stores themselves do not know who a read is for. A unit test covers it, and no load test was run.

## What was not deleted

The copies in `caches/own_rows.rs` and `margins/pages.rs` were to go, since lenses seemed to have replaced them. By reading, they have not. The first serves queries without a named shape, [which gain from it](moves-without-the-store.md), and the second holds the pages that a storm's windows share. Neither was measured without its copy.

A transaction of millions of rows still delays everybody.

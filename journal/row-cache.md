# The row cache

[`sv-rows`](../crates/rows/src/lib.rs) is the first of [the new path's](new-path.md) four interfaces. It replaces the hot groups of [screens](screens.md).

## The problem

Narrowed queries read rows whenever one is opened, 7,500 times a second at full size, from up to sixteen threads. The hot groups could not serve that:

- One lock covered all groups, for the log and for every read.
- A group was an image of at most 1 MiB. Each read netted all the changes since that image, and a sixteenth of changes had the image and all its orders made again.
- An order kept whole keys, and a collated order was never cached.
- Any difference in a table's definition emptied the cache, even new statistics.
- A fill ended when its reader left.

## How rows are kept

Only the last option was built. The figures for the others are estimates, for a group of 500,000 rows.

| option | why not |
|---|---|
| Immutable runs that are merged, as in a log-structured tree | A read passes over the dead rows of the largest run, which may be an eighth of it. A list of the latest edits has them all at its top. |
| Every version of a row, with the positions between which it lived | The same, for as long as history is kept. |
| Chunks by primary key, each sorted by itself | It is the simplest, since a large group is then many small ones. But each read visits about 700 chunks, for 0.2 to 1 ms. |
| A persistent tree, with the changes undone on a copy | A read in the past would take 3 µs or more for each change, where hiding a row takes a tenth of that. The persistent collections that exist cannot pack rows. |
| A `Row` for each row | Its handle, its count and the allocator's rounding come to about 65 bytes, before any order. |
| **Rows by number, in blocks of 32, and each order as a list of numbers** | Chosen. A change replaces one block and one leaf of each order whose key changes. |

- **An order has eight bytes of each key,** as Postgres's sorts have. A time fits exactly. Ties are decided by making the keys from the rows, so a collated order takes the same 12 bytes a row as any other.
- **A filter has one byte for each row of a column that it compares,** as before. If it lists the primary key, the rows are found by search, and only those are sorted.
- **A wide row is kept once,** found by the hash of its text. At first each group had a copy, and three rows that each listed 5,000 members took a process from 179 MB to 610 MB. That script has not been run again since. A test bounds the account.
- **A reader takes references under the group's lock, and scans without it.** A change is made in place, unless a reader has the rows. Then the list of blocks is copied, and so up to 32 changes are left to share that copy.

## Who applies a change

| option | |
|---|---|
| The writer, at once | Every worker would wait for it, and it would pay for groups that are never read again. |
| The next reader | A read after a quiet minute could pay for 20,000 changes. |
| **The next reader, and the writer once 32 are waiting** | Chosen. The writer spends a bounded amount in each batch, so only a bulk update leaves more to a reader, who applies it in steps. |

## What is filled, and what leaves

- A narrowed query fills its groups at its first read. A plain first sync must still be seen twice.
- The groups of subscriptions of their own keep a bound of 1 GiB, as before. They read their rows once, so on a large machine they would otherwise fill all of `--memory` for little gain.
- **A fill never evicts.** It stops at 11/16 of the account, and eviction begins at 3/4. Above 5/8, a group that has been idle for 90 s leaves. So no first sync can flush the working set, and a working set that is too large does not make every read fetch whole groups.
- Changes are kept for 20 minutes while they take under 64 MiB or a quarter of the cache, and otherwise for 90 s. At 15,000 changes a second to cached rows, 15 minutes would take 7 GB, which is more than the rows. A read from longer ago fetches the missing changes once, for all its user's queries.

## Fuel

A `Read` could carry a user, but it crosses the network, and the store has no use for one. So the reader's handle carries the fuel: `RowCache::for_narrowed_queries`. A read spends it after each 4,096 units of work. The engine's own reads yield there instead. A sort that waits for its user's turn holds other readers for at most 250 ms, and a move not at all.

A hit takes no turn in the serve role's queue for the store. It would otherwise wait behind slow misses, and a user without fuel could hold all the turns.

## Measurements

`cargo bench -p sv-rows`, at `f80947f1`, without link-time optimization. The figures are µs of the thread's CPU, as the range of three runs on an EPYC VM whose load was 60 to 125 on 32 cores. The hot groups are those of `4bf6f264`, put under the same benchmark and run in turn. *Warm* is one user. *Cold* is 1,000 users in turn, whose rows do not fit in the processor's caches.

| a read of 10 groups of 100 rows | hot groups, warm | now, warm | hot groups, cold | now, cold |
|---|--:|--:|--:|--:|
| the first 50 | not measured | 5.0–6.4 | not measured | 13–17 |
| the first 50 by collated text | the store | 18–22 | the store | 37–49 |
| the same, if the library has no sort keys | the store | 27–31 | the store | 48–63 |
| 4 rows after an edge | 4.7–6.0 | 3.5–4.8 | 16–25 | 9.6–11 |
| the 2% that a filter passes, in order | 14–18 | 7.5–10 | 25–34 | 20–22 |
| a filter that passes none | 3.9–6.4 | 3.5–4.2 | 6.7–9.8 | 8.0–8.8 |
| one row by its primary key | 5.0–7.8 | 3.7–4.8 | 10–13 | 7.5–9.2 |
| all 1,000 rows | 58–71 | 32–46 | 59–84 | 34–43 |
| the first read after 100 changes (warm) or 5 (cold) | 475–591 | **938–1,032** | 31–40 | **73–90** |
| the first 50 before those changes | 74–91 | 40–51 | 20–27 | 26–30 |
| the writer, for a batch of one change | 1.4–2.0 | 1.9–2.3 | 2.3–3.2 | 2.3–3.2 |

| reads that the hot groups left to the store | 4,096 groups of 100 | one group of 500,000 |
|---|--:|--:|
| the first 50 | 1,085–1,820 | 2.2–3.7 |
| 4 rows after an edge | 1,539–2,536 | 1.4–2.0 |
| a filter that passes none | 1,797–2,230 | 1,489–1,614 |
| one row by its primary key | 1,817–2,468 | 1.4–1.7 |
| a sort by a number, for each row | 0.19–0.30 | 0.43–0.53 |
| a sort by collated text, for each row | 0.25–0.35 | 2.1–2.3 |
| the writer, for one change | 2.0–2.7 | 49–56 |
| the first read after 5,000 changes | 67,000–76,000 | 1,762–1,846 |

The benchmark's collation only folds case, so a real library's will cost more.

- **Memory.** A row of 186 bytes takes 209 in a group of 100, and 14 more for each order. That is 238 with two orders and 252 with three. The hot groups took 234 with one. These are the account's figures, which a test holds within a tenth of what is asked of the allocator. Its rounding is not counted.
- **The floor** of a row in a page is its 88-byte item and two atomic operations, about 20 ns by estimate, against 32 to 46 ns. A group costs about 0.35 µs warm and 0.9 µs cold whatever is read of it, in a lookup, two locks and some reference counts. That is nearly all of a read of 4,096 groups.
- **Applying a change costs more than before:** 10 to 15 µs in a small group, and 50 µs in the large one. Each of the benchmark's changes moves its row in three orders, two of them collated and with mostly equal prefixes, where the hot groups had one order. It is paid once, and the hot groups netted their changes at every read.

One commit made two changes that were measured together, in single runs. Hiding a changed row by its primary key, in place of searching for its number, took a read from before 5,000 changes to the large group from 14.8 ms to 2.5 ms. Testing the first list of hashes in a loop of its own, with less work for each item, took a warm page of 1,000 rows from 78 µs to 46 µs.

## Wrong guesses

- I expected the test with real threads to catch a group that is added while a batch is being applied. It never did, since that takes microseconds. A test now starts the fill from inside a collator that the writer calls.
- The first version took a fill that ran out of room for a passing failure. A large group would then have been fetched most of the way at every read. It is now left alone for a while, like one that is too large.

## Tests

`crates/rows/tests` compares every page with a plain model, through migrations, restores, promotions, transactions in parts, failing and slow reads, and short memory. It runs on a paused clock, and again on four threads. Those tests catch all six planted `cached-*` bugs. The simulation catches the three that it had for the hot groups.

Two tests of the hot groups were changed. One counts the changes after which an unread group leaves, and its counts were doubled because a change now takes less memory. The other required that the groups of a row with many members be dropped, and now requires that they fit.

## What is left

- **No load test has compared this cache alone with `4bf6f264`.** On a busy machine, four runs of `f80947f1` on a tenth of the standard mix (10,000 clients, 20 s) were exact, and peaked at 1.26 to 1.88 GiB. Two earlier runs of `4bf6f264`, of 30 s, peaked at 1.68 and 1.73 GiB. The generator was late throughout, and no run of `4bf6f264` that was made in turn reached a verdict. Nor did any of screens. So it is not known that the standard mix is no slower or larger. [The run that lenses lost](lenses.md#a-loss-and-then-a-small-gain) had this cache too, and should be repeated with lenses off.
- Reads from several threads were tested, but not timed. All readers of one group share its lock and its blocks' reference counts.
- A collated text of over 256 bytes sends its whole group's reads in that order to the store.
- A read of changes fills nothing if half of its groups are unknown.
- A reader that waits for fuel keeps its view, whose blocks are no longer charged if their group changes or leaves.
- The simulation puts no price on the cache's work.
- **The engine's own rows and windows' pages stay.** Neither was measured against this cache, but by their code it does not do their jobs. Own rows are an index from a project to the subscriptions' groups that have rows in it, which spares a move the read of a project that nobody has cached. Windows' pages share one read, with its keys, among thousands of windows, also for teams of over 4,096 groups.

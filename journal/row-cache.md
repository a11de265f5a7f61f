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

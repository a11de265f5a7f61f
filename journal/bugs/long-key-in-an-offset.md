# A first sync never ends if a page ends at a long key

## How it showed

A shape had a subquery whose values were texts of 150 KB, and several pages of rows. Its live client got every row. A new client asked for the first page hundreds of times, since Node refused the response's headers, and health said 200.
A window over long primary keys did the same. Postgres compresses such a key, so it fits in an index. A long value in a window's order did no harm.

## Cause

The offset of a page holds the key at which the next one starts, and the value by which that row was looked up, so that any node can go on from it. In base 64 that is a third longer.
Node accepts 16 KiB of headers, nginx by default 4 KiB, and the engine a URL of 64 KiB.

## Fix

An offset holds a cursor only if its keys take at most 1 KiB. Otherwise it keeps the latest cursor that did, or none, and counts the rows that were sent since. The rows at a position are the same on every node, and in the same order,
so any node can read from there and pass over that many. This is all in [`page_start.rs`](../../crates/http/src/electric/page_start.rs), above the engine, so it covers tables, lookups and windows alike. Clients of SSE and of channels get the same pages.

- A node remembers the long cursors that it has lately reached, each with its count. So it reads each page once. It has counted those rows itself, so a forged offset cannot spoil another client's page.
- A request gives an empty page after 8 reads that found no new row. The offset counts such tries, and each may read twice as much as the last. So a first sync ends even if no node remembers anything.
- An offset that counts more rows than there are gets a 409.

Two other ways were weighed. To end a page only at a short key leaves it unbounded if all the keys are long. A prefix of the key with a hash takes quadratic time if the keys share that prefix, and a page can end at a key that no row has.

No other header or URL holds a value from a row. A ticket is a third longer than the URL that asked for it, and `electric-schema` grows with the number of columns.

## What it cost

If pages end at keys of over 1 KiB, each serve node that a first sync visits reads the pages that it has not seen since the last shorter key. In a window, each of those reads the whole window unless it is cached.
A serve node keeps the latest 1,024 long cursors, in 16 MiB. If others' pages push out a client's cursor before its next request, or one is larger than that, such a first sync takes quadratic time.
The tries also count while a filter rejects every row of many reads. Each such request may then take twice as long as the last, and outlast a proxy's patience. The node keeps its place for the retry.
An earlier build answers the new form of offset with a 409. Offsets with short keys have not changed.

## Tests

`crates/sharedview/tests/protocol/long_keys.rs`, and `crates/sharedview/tests/end_to_end/cluster/long_keys.rs`.

## A second reading

Somebody else tried to break the fix, and found no skipped or repeated row. No code was changed.

**Run.** A scratch build took every cursor for long. Most runs also cut the cache to four cursors or fewer, gave up after one or two reads, and gave each node another size of page. Over 8,000 requests went on from a count.

- The checker found no wrong state in `random`, `moves`, `revisions`, `migrations`, `promotions`, `windows`, `deep`, or the cluster's tests of windows and of lost serve and store nodes. The libraries were right behind HAProxy, behind nginx's cache, and on channels.
- Of the 148 `protocol` tests, one failed, since it expects a slow first read to end a page. Three end-to-end tests failed with the altered page sizes, since they expect a number of pages, and passed with their own. `deep` was late with a cache of two, and passed with the usual cache.
- A short round of faults checked 181,110 states, and none was wrong. It failed for lateness and for not recovering, on one core. With the usual threshold it did not recover there either, so it says nothing about delays.
- With keys of 20 KB and lookup values of 150 KB, Electric's client in Node and PGlite got each row once. They also did with no cache, when four pages in five were empty.
- Two metered users paged through one named shape in turn, and each got exactly their own rows, though one went over the budget. The other's offset got a 400, or a 409 with the other's handle.
- A node was replaced between two pages. This build goes on from an earlier build's long offset. An earlier build answers a count with a 409, and goes on from a short cursor.
- All six tests fail if no cursor counts as long.

**Only read.** The cache's key covers the shape's parameters, and so a user's claims. An offset can be moved to another shape or position, but the node counts for itself, reads that shape at most once for a request, and meters each read.
Two nodes may end a page at different rows, as before, and the ETag covers both ends. The simulation does not use this code. Two builds were not run in one cluster.

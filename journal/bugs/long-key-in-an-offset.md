# A first sync never ends if a page ends at a long key

## How it showed

A shape had a subquery whose values were texts of 150 KB, and several pages of rows. Its live client got every row. A new client asked for the first page hundreds of times, since Node refused the response's headers, and health said 200.
A window over long primary keys did the same. Postgres compresses such a key, so it fits in an index. A long value in a window's order did no harm.

## Cause

The offset of a page holds the key at which the next one starts, and the value by which that row was looked up, so that any node can go on from it. In base 64 that is a third longer.
Node accepts 16 KiB of headers, nginx by default 4 KiB, and the engine a URL of 64 KiB.

## Fix

An offset holds a cursor only if its keys take at most 1 KiB. Otherwise it keeps the latest cursor that did, or none, and counts the rows that were sent since. The rows at a position are the same on every node, and in the same order,
so any node can read from there and pass over that many. This is all in [`page_start.rs`](../../crates/http/src/page_start.rs), above the engine, so it covers tables, lookups and windows alike. Clients of SSE and of channels get the same pages.

- A node remembers the long cursors that it has lately reached, each with its count. So it reads each page once. It has counted those rows itself, so a forged offset cannot spoil another client's page.
- A request gives an empty page after 8 reads that found no new row. The offset counts such tries, and each may read twice as much as the last. So a first sync ends even if no node remembers anything.
- An offset that counts more rows than there are gets a 409.

Two other ways were weighed. To end a page only at a short key leaves it unbounded if all the keys are long. A prefix of the key with a hash takes quadratic time if the keys share that prefix, and a page can end at a key that no row has.

No other header or URL holds a value from a row. A ticket is a third longer than the URL that asked for it, and `electric-schema` grows with the number of columns.

## What it cost

If pages end at keys of over 1 KiB, each serve node that a first sync visits reads the pages that it has not seen since the last shorter key. In a window, each of those reads the whole window unless it is cached.
A serve node keeps up to 1,024 cursors, in 16 MiB. If more are in use at once, or one is larger than that, such a first sync takes quadratic time.
An earlier build answers the new form of offset with a 409. Offsets with short keys have not changed.

## Tests

`crates/sharedview/tests/protocol/long_keys.rs`, and `crates/sharedview/tests/end_to_end/cluster/long_keys.rs`.

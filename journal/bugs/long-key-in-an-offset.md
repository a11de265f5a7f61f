# A first sync never ends if a page ends at a long key

This is open.

## How it showed

A shape had a subquery whose values were texts of 150 KB, and several pages of rows. Its live client got every row. A new client asked for the first page hundreds of times, since Node refused the response's headers, and health said 200.
A window over long primary keys did the same. Postgres compresses such a key, so it fits in an index. A long value in a window's order did no harm.

## Cause

The offset of a page holds the key at which the next one starts, and the value by which that row was looked up, so that any node can go on from it. In base 64 that is a third longer.
Node accepts 16 KiB of headers, nginx by default 4 KiB, and the engine a URL of 64 KiB.

## Fix

None has been built. Ending a page only at a short key fails if all the keys are long, or if the long one is the group's, and then leaves the page unbounded.
An offset could hold the first bytes of each key and a hash of the rest. The store would then have to find the whole key at the sync's position, in every kind of read.

## Tests

`known_issue_a_page_that_ends_at_a_long_key_has_no_next` in `crates/sharedview/tests/protocol/streams.rs`.

# The latest related row never caught up after an outage

## How it showed

A model's test of the core found it at `e2cbe868`. Its script is `core/latest-related-row-never-catches-up-after-an-outage`.

Ten users listed their rooms, each with its latest message, and one room had 300 messages a second. A minute after an outage of 40 s, the slowest had not moved at all.

## Cause

A group's order has the places of all rows up to the node's frontier. A follower that was behind stepped over all the rows of its future, twice for each transaction.

## Fix

It is [the same as for a rare match](relation-with-a-rare-match-is-scanned-for-each-change.md#fix): a transaction is merged into the first rows that the follower has kept. It steps over its future only when it opens, which is once for each page of catch-up.

A follower also looks all its rows up again to find out which watches it still needs. With an author to check for each message, that would have come every 64 messages. It now waits for more spare watches, in proportion to the work of its last such lookup.

## Cost

That of the other fix.

## Test

`a_client_that_is_behind_does_not_step_over_the_rows_of_its_future` in the engine's `related_work.rs`. Catching up over 2,000 messages took 16 million units of work, and now takes under 1.7 million. In the script the clients are now current 4.8 s after the restart, against 1.5 s with the other order.

## Second reading

The first rows held in [random runs against Postgres](each-change-of-permission-looks-up-every-related-row.md#second-reading). Collations other than `C`, and keys such as 1.0 and 1.00, were only read.

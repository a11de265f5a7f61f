# A local bulk job stalled all the clients of a subscriber

A model found this in its second reading of [another fix](restored-subscriber-passes-the-proof-of-continuity.md). Its script is `second-reading/bulk-job-stalls-a-subscribers-clients`.

## How it showed

On a logical subscriber, a local transaction loaded six million rows into a table that was not synced, and updated one row of a table that was. At its commit another client's changes took 25.6 s, on a busy machine. They took 0.2 s without the subscription, and under 2 s with it on `e2cbe868`.

## Cause

The transaction came in blocks, and did not begin with a published row, so it might have been replicated. The engine reconnected, and had Postgres decode it again whole. Blocks begin at 1 MB, so an ordinary transaction could set this off.

## Fix

A subscription writes only to its own tables, unless a trigger fires for it. So a transaction that has written rows to any other table is local, if all the server's origins are subscriptions' and no subscribed table has such a trigger (`postgres/sql/origins.sql`).

We did not guess for the other transactions. Two leaders that judged one differently could broadcast different ticks of the clock.

## Cost

The query that such a transaction already caused reads three more catalogs.

## What is left

- The delay remains on a server with another tool's origin, such as pglogical's, or with such a trigger. It also remains for a transaction that writes to no synced table outside the subscriptions, such as a replicated one that begins with `TRUNCATE`. The other tool's origin has an expected failure in [`streamed.rs`](../../crates/postgres/tests/source/streamed.rs).
- The query reads the present catalog. Such a replicated transaction is taken for a local one if its table leaves the subscription before the engine has read it.

## Tests

`only_what_a_subscription_can_have_written_is_asked_for_whole`, in `streamed.rs` of `postgres`.

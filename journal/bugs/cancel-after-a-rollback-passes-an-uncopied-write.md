# A cancellation after a rollback lost a write that had no copy

A model's reading of [the copies for the older client](old-tab-overtakes-a-new-tabs-write.md) suspected this. Another model showed it with the client of `e2cbe868`. Its script is `cancel-after-a-rollback-passes-an-uncopied-write`.

## How it showed

The store refused the copy of one write, and took that of the next. After a rollback the app cancelled the only write that it listed. The newer client then took the first write for applied, and it never was (P50).

## Cause

The cancellation raised the writer's number past a write that the older client did not know of.

## Fix and cost

A copy also has the same writer's earlier pending writes whose copies were refused, so it is that much larger.

## Test

In `clients/typescript/test/outbox.test.ts`: "a write whose copy the store refuses is in the next copy, so that nothing passes it".

The copies, and this test, were [removed after `4bf6f264`](old-tab-overtakes-a-new-tabs-write.md#after-4bf6f264-removed).

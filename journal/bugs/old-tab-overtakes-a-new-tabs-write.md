# A tab of the earlier build overtakes a new tab's writes

## How it showed

A model found it in a second reading of [the new outbox](../outbox.md#second-reading), which caused it. Its script is `second-reading/old-tab-overtakes-a-new-tabs-write`.

A new tab saved three renames offline and was closed. A tab that still ran `e2cbe868` then made a fourth. They were applied in the order 4, 1, 2, 3.

## Cause

The earlier build cannot see records of format 2, and sends its own writes at once.

## Fix

A copy in format 1 would be sent with no regard to its cancellation, its checksum or most of its claims. But that build holds a write of another organization, and all later ones, until the writer's row shows it. So each saved write is announced on that build's channel, for an organization that no token has. The copy is not saved, or it would block all writes after a rollback.

## Cost and limits

If the new tab closes first, the earlier tab's writes wait until it is reloaded, and its `writes.error` says so. A tab of the earlier build that starts after the write was made, as after a rollback, has not heard of it and can still overtake it.

## Test

In `clients/typescript/test/outbox.test.ts`: "a tab of the build of format 1 is told to wait for each write of format 2". We also ran the real client of `e2cbe868` as a tab of the model, with and without `user`, and with the new tab closed or open. The order was always 1, 2, 3, 4.

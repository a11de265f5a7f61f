# A tab of the earlier build overtakes a new tab's writes

## How it showed

A model found it in a second reading of [the new outbox](../outbox.md#second-reading), which caused it. Its script is `second-reading/old-tab-overtakes-a-new-tabs-write`.

A new tab saved three renames offline and was closed. A tab that still ran `e2cbe868` then made a fourth. They were applied in the order 4, 1, 2, 3.

## Cause

The earlier build cannot see records of format 2, and sends its own writes at once.

## Fix

It is open, and no fix was built. That build could be told of a write only by a copy in format 1, which it would send with no regard to its cancellation, its checksum or most of its claims.

## Cost

It lasts until the earlier build's tabs have been reloaded.

## Test

In `clients/typescript/test/outbox.test.ts`: "a tab of the build of format 1 overtakes a write of format 2", which is expected to fail. It plays the earlier build's part by hand.

# A cancelled write was applied later

## How it showed

A model's review of the offline writes found it at `e2cbe868`. Its script is `writes/cancelled-write-is-applied-later`.

A deletion that was cancelled offline was applied after a reload, or by a second tab.

## Cause

Only the page that cancelled it knew.

## Fix

A cancellation is a record in the store, which is read before each request. `cancel` returns a promise that resolves when it is saved. A first version could remove the cancellation and leave the write, if the store failed during an erasure. The random test found that.

## Cost

[The outbox's design](../outbox.md) has the costs that it shares with other fixes.

## Test

In `clients/typescript/test/outbox.test.ts`: "a cancellation holds in another tab, and after a reload".

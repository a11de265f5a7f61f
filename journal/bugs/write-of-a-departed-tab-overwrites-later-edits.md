# A departed tab's write overwrote later edits

## How it showed

A model's review of the offline writes found it at `e2cbe868`. Its script is `writes/write-of-a-departed-tab-overwrites-later-edits`.

A tab saved a write as it navigated away. The write lay in the store until the next page load, and then overwrote a confirmed edit.

## Cause

A tab read the store only once, and otherwise relied on messages.

## Fix

It reads the store before each write is saved or sent.

## Cost

[The outbox's design](../outbox.md) has the costs that it shares with other fixes.

## Test

In `clients/typescript/test/outbox.test.ts`: "a write follows that of a tab which has told nobody of it".

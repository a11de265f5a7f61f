# Tabs over HTTP applied writes out of order

## How it showed

A model's review of the offline writes found it at `e2cbe868`. Its script is `writes/tabs-over-http-apply-writes-out-of-order`.

Without HTTPS, a closed tab's saved write was applied after another tab's later one.

## Cause

The channel between tabs was opened only where there are Web Locks.

## Fix

Order [no longer depends on messages](write-of-a-departed-tab-overwrites-later-edits.md), and the channel needs no locks.

## Cost

Two processes on one SQLite file keep the order too, but each lists the other's writes only when it next writes or starts.

## Test

In `clients/typescript/test/outbox.test.ts`: "a write follows that of a tab which has told nobody of it".

# One unreadable record lost all later writes

## How it showed

A model's review of the offline writes found it at `e2cbe868`. Its script is `writes/one-unreadable-record-loses-all-later-writes`.

One of Chromium's files was missing, and no write of that user's survived a reload from then on.

## Cause

All records were read in one `Promise.all`.

## Fix

Each is read by itself. One is reported and removed if IndexedDB says that it is lost, or if it alone has failed for 15 s while the store otherwise works. Later writes wait until then.

## Cost

[The outbox's design](../outbox.md) has the costs that it shares with other fixes.

## Test

In `clients/typescript/test/outbox.test.ts`: "a record that always gives NotReadableError is reported, and later writes go on".

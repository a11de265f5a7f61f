# Writes stopped for good after a brief migration

## How it showed

A model's review of the offline writes found it at `e2cbe868`. Its script is `writes/writes-stop-for-good-after-a-brief-migration`.

The table `writers` was away for 2 s, and the page never sent another write.

## Cause

Its query was opened once, and the app had no way to open it again.

## Fix

It is opened again, at most 10 s apart, for as long as it is refused.

## Cost

None.

## Test

In `clients/typescript/test/outbox.test.ts`: "writes go on in every tab when the engine no longer refuses the query of the writers".

# A write was repeated when its handler took a role

## How it showed

A model's review of the offline writes found it at `e2cbe868`. Its script is `writes/write-is-repeated-when-the-handler-takes-a-role`.

A handler ran `SET LOCAL ROLE`, and `writers` had row-level security. The write was applied every 10 s, with no error.

## Cause

The number was raised after the handler, by an `UPDATE` that then found no row.

## Fix

The number is raised first, and `applyWrite` fails unless one row has changed. The steps for other languages say the same.

## Cost

None.

## Test

In `clients/typescript/test/live/guesses.test.ts`: "a write's number is recorded although its handler takes a role that could not do that".

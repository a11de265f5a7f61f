# A guess was shown on top of its result

## How it showed

A model's review of the offline writes found it at `e2cbe868`. Its script is `writes/guess-is-shown-on-top-of-its-result`.

Adding 100 showed 200, while a new tab's query of the writers was slow and an older tab sent its write.

## Cause

The tab assumed that its own write could not be in the rows unless it had sent it.

## Fix

Without the writers' rows, a guess is shown only on rows that have not changed since its write was made.

## Cost

Otherwise the queries are loading until those rows come.

## Test

In `clients/typescript/test/writes.test.ts`: "a guess is not shown on top of its result when another tab has sent the write".

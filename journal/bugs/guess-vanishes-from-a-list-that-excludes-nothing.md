# A guess vanished from a list that excludes nothing

A model's review of the clients and connectors at `abec9e5b` found this. Script: `guesses/guess-vanishes-from-a-list-that-excludes-nothing`.

## How it showed

Under `NOT (assignee_id = ANY($1))` with an empty list, a pending write that set NULL took the row out of the list and its count. Postgres had it there throughout.

## Cause

`comparisonOf` gave NULL for any NULL operand. But `NULL = ANY('{}')` is false, since nothing is compared.

## Fix

`ANY` is tested before a NULL on the left. Reading the rest of that operator found two more mistakes. The items of an array of several dimensions were its inner arrays, and are now flattened. A literal such as `'{b, c}'` or `'{null}'` was read as if Postgres had printed it, so that ` c` differed from `c`. Such an array is now left to Postgres.

## Cost

A row that a guess would move into a list with such a literal waits for the engine.

## Tests

In `clients/typescript/test/live/guesses.test.ts`: "`= ANY` is false for an empty array even of NULL, and an array is read as Postgres reads it". The random writes there now have this filter too.

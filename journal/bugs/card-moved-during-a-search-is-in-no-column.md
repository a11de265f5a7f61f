# A card that was moved during a search was in no column

## How it showed

A model's review found it in the demo at `e2cbe868`. It has no script.

The card left its column, and entered the other only when the server had answered. Offline, it was gone.

## Cause

The client cannot test `ILIKE`, so it could tell that the row had left one query, and not that it had entered the other.

## Fix

A row meets a condition if the engine has sent it to any query with the same condition, and the guess has changed none of the columns that it names. That holds for every function and alphabet, which an `ILIKE` of our own would not. Counts follow the same rule.

## Cost

None. A guess that also changes the searched text still waits.

## Test

In `clients/typescript/test/live/guesses.test.ts`: "a row that is moved during a search stays found, unless the searched text changes". `examples/boards/check` does it in Chromium.

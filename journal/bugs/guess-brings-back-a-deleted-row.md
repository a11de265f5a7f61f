# A guess brought back a deleted row, and a count was -1

A model's review of the clients at `a105ae6d` found this. [The fix for an undone edit](undone-edit-makes-a-row-vanish-until-it-is-confirmed.md) had caused it. Its script is `pages/guess-brings-back-a-deleted-row`.

## How it showed

A user ticked a note and undid that. The second write was delayed, and somebody deleted the note. It was still listed, and the count of done notes was -1 (P49).

## Cause

A row that has left every list is kept for the next guess, unless some query would have to hold it. Aggregates were not asked, and any full window was excused.

## Fix

The row is dropped if an aggregate would have to count it and its group is too small, or if it sorts before a row of a full window. No guess takes a count below 0.

## Limits

If no query covers the row's new place, or its group has other rows, the client gets the same answers whether or not the row is still there. It then shows the guess until that write is settled.

## Test

In `clients/typescript/test/live/guesses.test.ts`: the end of "a row that one write takes out of every query is still guessed by the next, unless it is gone".

## Second reading

Another model added an expected failure for the limit: "an undo does not show a row that was deleted after it left every query". It passes since [a hidden query holds such rows](pushed-out-row-loses-its-guess.md#fix).

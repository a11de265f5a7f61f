# An undone edit made a row vanish until it was confirmed

A model's review of the clients and connectors at `ccd6d130` found this. Its script is `browsers/undone-edit-makes-a-row-vanish-until-it-is-confirmed`.

## How it showed

One write moved a row out of a filtered list, and the next moved it back. The row vanished when the first was confirmed, and returned with the second (P49). Counts did the same.

## Cause

The first write's result took the row out of every query, and a guess does nothing to a row that no query holds.

## Fix

Each draft of the guesses hands the next the rows as the applied writes left them. Such a row counts only where the guess explains its absence. If a query would have to hold it, it has been deleted or hidden, and stays away. Nothing is handed on after a refusal.

## Limits

Those rows are not saved, so a reload between the two confirmations still lacks the row until the second. So does a row that leaves by [its named shape's own filter](guess-ignores-its-named-shapes-filter-and-order.md).

After that reload, the store is as it would be if the client had never held the row, so no rule for guesses can show it. It would have to be saved with the write. But pending writes stay on the device when rows are erased for another user, and the row would stay with them. That was weighed, and not built.

Drafts are made when rows are read, so the row also vanishes if nothing has read the list while both writes were pending.

## Tests

In `clients/typescript/test/live/guesses.test.ts`: "a row that one write takes out of every query is still guessed by the next, unless it is gone". The test after it has the reload, and passes since [a hidden query holds such rows](pushed-out-row-loses-its-guess.md#fix).

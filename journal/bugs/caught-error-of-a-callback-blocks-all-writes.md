# A caught error of a callback blocked all later writes

A model's review of the clients at `a105ae6d` found this. Its script is `pages/caught-error-of-a-callback-blocks-all-writes`.

## How it showed

A handler passed a callback, as Knex does, and caught a statement's failure. The API acknowledged the write without recording it, so it was sent every 10 s, and later writes waited (P52).

## Cause

Failures were seen only through the promise that `query` returns. The `COMMIT` of a failed transaction rolls back with no error.

## Fix

A callback is called from that promise, so the failure refuses the write like any other. And `applyWrite` rejects if its `COMMIT` has rolled back.

## Limits

A cursor's or a stream's failure is still not seen. If the handler catches one, the write fails with an error, and is tried again.

## Tests

In `clients/typescript/test/live/guesses.test.ts`: the end of "a write is not confirmed if a ROLLBACK may have undone a statement from beside its transaction", and "a write is not acknowledged if its COMMIT has rolled back".

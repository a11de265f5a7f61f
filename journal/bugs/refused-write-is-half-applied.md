# A refused write was half applied

## How it showed

A model's review of the offline writes found it at `e2cbe868`. Its script is `writes/refused-write-is-half-applied`.

A handler worked on several items with `Promise.all`, and one threw. The others' changes stayed in Postgres, and were made again at each retry.

## Cause

The handler had the pool's connection itself. Its other branches' statements queued behind the `ROLLBACK`, and each committed by itself.

## Fix

The handler is lent a connection whose `query` rejects once the handler has ended. If it returns with statements running, `applyWrite` waits for those and for any that they lead to. If it has caught an error that aborted the transaction, that error decides the write.

## Cost

A branch that waits for something else, and runs a statement after the handler has returned, gets an error.

## Test

In `clients/typescript/test/live/guesses.test.ts`: "all of a handler's statements are in its transaction, or else none is".

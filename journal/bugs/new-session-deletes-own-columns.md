# A new session deletes the app's own columns in PGlite

This is open. [A model's search of `ccd6d130`](../searches-of-ccd6d130.md) suspected it, and another model showed it. Its script is `new-session-deletes-own-columns`.

## How it showed

A client with no `user` started with a token that differed only in its `sid`. Its rows were deleted and loaded again, and a column that only the app writes was NULL. With `user`, that column stays.

## Cause

Without `user`, saved rows belong to the token's claims, since a shape may filter by any. An own column goes with its row, as when its query closes.

## What was tried

The rows were kept in doubt, as they are with `user`. The column stayed, but a client that started offline under other claims showed the former claims' rows, so it was taken back. A fix would have to keep own values apart from their rows, where no SQL of the app finds them, in a new format of the store.

## Test

In `clients/typescript/test/live/adapters.test.ts`, expected to fail: "without `user`, the app's own columns in PGlite outlast a new session".

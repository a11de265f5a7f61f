# A new session deleted the app's own columns in PGlite

[A model's search of `ccd6d130`](../searches-of-ccd6d130.md) suspected it, and another model showed it. Its script is `new-session-deletes-own-columns`.

## How it showed

A client with no `user` started with a token that differed only in its `sid`. Its rows were deleted and loaded again, and a column that only the app writes was NULL. With `user`, that column stays.

## Cause

Without `user`, saved rows belong to the token's claims, since a shape may filter by any. An own column goes with its row, as when its query closes.

## What was tried

The rows were kept in doubt, as they are with `user`. The column stayed, but a client that started offline under other claims showed the former claims' rows, so it was taken back. A fix would have to keep own values apart from their rows, where no SQL of the app finds them, in a new format of the store.

A later trial showed that `user` was no cure. The values also went when a client started with an expired token, opened its query 33 s late, or closed and reopened it.

## Fix

`pglite/own-values.ts` keeps the own values of each row that leaves in a new table, `own`, and gives them back when the row returns. The format's number is unchanged, since an earlier build ignores that table and a later one creates it.

- A row whose own columns all have their constant defaults is not kept, so a window that scrolls fills no disk.
- Values are kept under the token's subject, or else under `user`, so the next user of one database does not get them. If neither is known, they return to anybody, since the manual asks for a database for each user.
- A column is found by its number, so it may be renamed, or by its name in a table that was created anew.
- An empty state does not mean an erasure, since a client that could not load the store writes one too. So `Store.replace` is told when the app has asked for one.

## Limits

The values of rows that never return stay until an erasure. The client cannot tell a deleted row from one that has left, so a new row with an old key gets the old values. A migration does not convert the values of absent rows, and one that no longer fits gives way to the default.

## Tests

In `clients/typescript/test/live/adapters.test.ts`: "the app's own columns in PGlite outlast their rows' absence". `pglite.test.ts` has the migrations, the users and the erasure.

# One locked table hides a revocation from PGlite

## How it showed

A model found it in the second reading of [the fixes to collections](../on-demand-collections.md). Its script is `one-locked-table-hides-a-revocation-from-pglite`.

While one table's refetch waits for a lock, the other tables in PGlite keep rows that have been revoked. The client and its queries say `behind`, and the tables are an exact, older state.

## Cause

The store's `patience` is infinite.

## What was tried

With a patience of 2 s the revoked rows went. But SQL then took the emptied table for the result, and a column that only the app has was lost for good. Keeping that table's old rows beside the others' new ones would show half of a transaction. No exact newer state can be had until the lock ends, so this stays open. An app that prefers the empty table can set `patience`.

We also tried to have SQL refuse that one table, so that the others could go on. Giving it a child that is a foreign table with no handler does so in PGlite 0.6.4, through views too. But PGlite's live queries on it then end in unhandled rejections, and `TRUNCATE` and `DROP TABLE` fail. Any refetch of over 10 s would do that, as a large table's does, and so would going offline during one. The core would also have to tell a store why a query has left, for which its bundle has no room. We judged that worse than rows which stay as long as they would offline.

That leaves no other way. One commit may both empty table A and revoke a row of B. Until A's new rows come, a read of A gives its old rows, gives none, fails or waits. With B's row gone, the first two are states that Postgres never had. The third is the one above, and PGlite has one connection, so the fourth would stop every statement.

## Test

In `clients/typescript/test/live/collections.test.ts`: "PGlite keeps an exact older state, and says so, while one of its tables is being refetched".

## Why it is no leak

The device was rightly sent those rows before the revocation, and is sent nothing that the user may not see after it. It could keep them as long by going offline. The tables are one state of Postgres, and the queries say `behind`. So this is a stall, and is now listed as one.

A model checked this as a sceptic at `4bf6f264`. The test now requires the older state in both tables, that status, and the newer state once the refetch has ended.

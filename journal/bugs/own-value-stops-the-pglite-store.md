# An own value stopped the PGlite store, which then kept revoked rows

A model's review of devices found it at `abec9e5b`. Its script is `devices/returning-own-value-stops-the-pglite-store`.

## How it showed

The app added a `CHECK` while a row was in no query. When the row returned with its own value, every write of the store failed, also after a restart. All tables stayed as they were, with a revoked row, while the client said `live`.

## Cause

There were two. `OwnValues.takeBack` tested only the type and `NOT NULL`, and the rollback put the value back. And the `Saver` had no answer to a write that keeps failing, whatever the reason: a missing table or a value that is too long did the same.

## Fix

Rows with own values are inserted under a savepoint. After a failure, halving finds the row, which gets its synced columns and then each own value that Postgres takes. A value that has stayed in the table wins a clash with one that returns.

If three writes in a row fail and the store has a row or a column that the client has lost, the `Saver` empties the store, and writes the whole state when it can. Own values are put aside as always. If the store cannot delete either, `client.status` is `behind`. A store that another client has taken over is left to that one.

Removing only the lost rows was rejected, since the tables would show a state that never was. Emptying only the table that fails was rejected for the same reason, and would not serve an app's own store.

## Cost

Two more statements for a write that has own values. A store that is broken has empty tables in place of stale ones, from the first time that a row leaves. A value that does not fit is dropped with no report, since a store has no way to make one.

## Tests

`pglite.test.ts` has the migrations with `CHECK`, "an own value that clashes" and "tables that cannot take a change". `saving.test.ts` has "a store that cannot write".

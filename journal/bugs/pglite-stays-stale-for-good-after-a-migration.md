# PGlite stayed stale for good after a migration

A model's review of the client's adapters at `e2cbe868` found this. Its script is `apps/pglite-stays-stale-for-good-after-a-migration`.

## How it showed

Postgres and the local table were both migrated while the app was closed. The table was never written again, while the queries were live, and `close({ erase: true })` erased nothing.

## Cause

`load` filled the altered table from rows that no longer fitted, and threw. The client then went on without its store, so nothing ever replaced those rows.

## Fix

`load` passes over a failed filling, and each write tries it again, until the refetched rows fit. An altered table that has only the store's rows is replaced whole, so keys that the migration has changed do not stay behind. We did not drop the saved state instead, since that would lose the app's own columns and its offline rows.

Any store whose `load` fails is read again until that works, and is then written afresh.

## Cost and limits

`close({ erase: true })` now rejects if a store of deltas cannot be erased.

## Tests

They are in `clients/typescript/test`. `pglite.test.ts`: "saved rows that no longer fit are replaced or erased". `saving.test.ts`: "a store that could not be read at first is written afresh".

# Closing one tab froze the other's PGlite

A model's test of the clients and connectors at `e2cbe868` found this. Its script is `clients/closing-one-tab-freezes-the-others-pglite`.

## How it showed

The tab that ran PGlite's worker closed under load. The other's tables never changed again, `saved()` hung, and nothing was reported.

## Cause

A transaction that was under way never ended, and the store had no time limit. We did not trace the hang inside PGlite.

## Fix

A write is given up and reported when a statement has taken 10 s, and is then tried again. If it may have committed, the client replaces the whole state.

## Cost and limits

The tables are stale for those 10 s. Loading and vacuuming have no time limit.

## Tests

They are in `clients/typescript/test`. `pglite.test.ts`: "a transaction that hangs is given up…". `saving.test.ts`: "a write that fails although it has been made is made good".

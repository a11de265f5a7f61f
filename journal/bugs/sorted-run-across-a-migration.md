# A subset across a migration spoilt other clients' order

## How it showed

A subset was read at a position before an `ALTER COLUMN … TYPE` of the column that it was ordered by. The subset was refused, but every later window in that order had the wrong rows
(`sharing/subset-during-a-migration-spoils-others-windows`). A subset that only filters on such a column did the same, if Postgres had an index on it, because it then seeks in that column's order.

## Cause

The store makes old rows from new ones, so its rows at that position were a mix of migrated rows and unmigrated history. It kept their sort keys as a run. Later readers brought the run up to date from the
history, which does not have what a migration changed.

## Fix

Before a reader chooses a run, it drops those from before the last migration of any of the order's columns. The test is made when a run is used, and not when it is made, because its maker may have an older catalog.
It is made for the order's own columns, so that a later migration of another column does not hide an earlier one.

## Cost

None.

## Tests

`migrated_orders.rs` in the store's tests.

## Second reading

It was read for a run that an older catalog makes, one that a later reader brings forwards, and a first key that is remembered from either. Nothing broke.
Its test fails when the runs are kept, and its script passes.

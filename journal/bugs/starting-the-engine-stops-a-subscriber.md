# Starting the engine stopped a subscriber

## How it showed

`source/starting-the-engine-stops-a-subscriber`. A publication `FOR ALL TABLES` took in the engine's tables, and its subscriber stopped at the first row of one. The documented remedy, to make those tables on the subscriber, failed at the next `REFRESH PUBLICATION`.

## Cause

Postgres 15 to 18 cannot leave a table out of such a publication, and the engine needs logged tables, since its catalog events are rows. It only warned. A subscriber finds a row of a table with `REPLICA IDENTITY FULL` by comparing every column, and `json` and `pg_snapshot` have no equality.

## Fix

The engine refuses to make its schema while there is such a publication and another `pgoutput` slot. Postgres does not say what a slot's reader is, and some accept any table, so an operator can go ahead by creating the empty schema.
The remedy is now a query that prints the subscriber's tables with columns of `text`.

## Cost

A first start beside such a publication needs one more statement.

## Tests

`crates/postgres/tests/source/subscribers.rs`, which runs the query from the documents.

## Second reading

The conditions of the refusal were read, and no new case was run. Since watermarks became rows, such a subscriber is also sent an insert and a delete for each fill.

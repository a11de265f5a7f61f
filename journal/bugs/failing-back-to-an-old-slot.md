# Failing back decoded rows with an old definition

## How it showed

`failover/failing-back-decodes-with-an-old-definition`. After a switchover and a switch back, a row arrived with its values in the wrong columns.

## Cause

The slot on the former primary was far behind. The decoder took each definition from the log again, from the table's old join onwards, but Postgres had deleted the record of the inferred migration that followed.

## Fix

Ingest tells the source the position of its catalog, through `SourceSession::resume`. The decoder gives only the anchors of the transactions up to there, and keeps the catalog's definitions.

## Cost

None.

## Tests

In `crates/postgres/tests/source/other_histories.rs`: `a_slot_that_is_far_behind_does_not_bring_back_an_old_definition`.

## Second reading

The decoder's handling of repeated transactions, with their announced partitions and inferred migrations, was only read. Nothing was found.

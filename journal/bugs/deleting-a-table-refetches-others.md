# Deleting a table's shapes also ended those whose subqueries read it

## How it showed

`deleting-a-table-refetches-other-tables.mjs` sends `DELETE /v1/shape?table=m`. A shape on `t` whose subquery reads `m` then gets a 409, although only the shapes on `m` were deleted.
The refetch is explicit, and no answer is wrong. It takes `--allow-shape-deletion`.

## Cause

A deletion with no query started a new schema version of the table, as a `TRUNCATE` does (`catalog_events.rs` in `sv-ingest`). Every shape that reads the table depends on that version.
The same happened when more than 1,024 of a table's shapes had been deleted one by one.

## Fix

The table's list of deleted shapes has one reserved hash, `Table::EVERY_SHAPE`. A shape's identity takes the later of that entry and its own, and reads only the list of its own table. The table keeps its schema version, so the store keeps its rows too. The 409's reason is now `deleted`, where it was `schema`.

This had been put off because an earlier build would ignore the mark, and two builds would give one shape different handles. A cluster now runs one release, so that reason has gone.

Folding the old event in the new way would have been shorter. But the slot can still hold an event that the released build has already broadcast, and the next leader must reach the same catalog. So the leader writes a new event, and the old one means what it did. No stored format changes.

## What is left

The list holds 1,024 shapes. A leader that finds it full deletes every shape on that table. So [D23](../promises.md) is still broken at that bound. Forgetting the oldest deletion instead would change that shape's handle again, which is a needless refetch too.

A second reading found two more cases, which are fixed. Deletions that raced for the last places restarted the table, so the leader now counts those under way. And deleting a shape that a full list already had deleted them all. A deletion that commits after its caller has timed out, or just as the leader changes, is not counted.

## Tests

`deleting_by_table_spares_the_shapes_whose_subqueries_read_it` in the protocol's `streams.rs`, and `a_deletion_that_finds_the_list_full_deletes_every_shape_and_keeps_the_table` in ingest's `catalog.rs`.

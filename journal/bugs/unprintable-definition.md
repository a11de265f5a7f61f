# A table whose definition cannot be streamed began epochs without end

## How it showed

In a `SQL_ASCII` database an enum had a label in Latin-1. Each request for its table made every client of every table refetch
(`source/unprintable-label-begins-epochs-for-ever`).

## Cause

A join writes the table's definition to the log. Postgres could not convert it to UTF-8, so the slot was replaced, and the next request joined again.

## Fix

The first step of a join converts the whole definition, and refuses the table with a 400 if that fails. A migration that gives such a name to
a table that has already joined makes that table leave, and it is then refused too.

## Cost

A join describes its table once or twice more, in a database that is not UTF8.

## Tests

`a_table_whose_definition_cannot_be_streamed_is_refused` in `crates/postgres/tests/source/slot.rs`.

## Second reading

It broke for a table that had already joined. With event triggers a new label ended the stream. Without them it failed the check of the catalog, which is not held against the slot, so by reading every session would have failed in the same way.
`describe` itself now fails on such a definition, and each of its callers makes the table leave. The tests are `a_migration_to_such_a_definition_costs_only_its_table` and `even_without_event_triggers`.
Postgres also sends names itself, so a partition's name ended the stream, and so did a column's in a table that was published but not followed. Such a table is now refused, and taken out of the publication
(`a_name_that_cannot_be_streamed_takes_its_table_out_of_the_publication`). Without event triggers, a write that comes before the engine's next check still replaces the slot, as an unprintable value does.
A third reader renamed a label under an array of a domain, a type and a column to such a name, in a WIN1252 database with event triggers, and then wrote to each table. Each was refused, and another table's handle still worked.

# A table whose definition cannot be streamed began epochs without end

## How it showed

In a `SQL_ASCII` database an enum had a label in Latin-1. Each request for its table made every client of every table refetch
(`source/unprintable-label-begins-epochs-for-ever`).

## Cause

A join writes the table's definition to the log. Postgres could not convert it to UTF-8, so the slot was replaced, and the next request joined again.

## Fix

The first step of a join converts the whole definition, and refuses the table with a 400 if that fails. A migration that gives such a name to
a table that has already joined is still a change that Postgres cannot stream. It costs one epoch, after which the table is refused.

## Cost

A join describes its table once or twice more, in a database that is not UTF8.

## Tests

`a_table_whose_definition_cannot_be_streamed_is_refused` in `crates/postgres/tests/source/slot.rs`.

# An index on a function made a table unreadable

A model's test of the operator's tools at `e2cbe868` found it, with `maintenance/index-with-a-function-makes-a-table-unreadable`.

## How it showed

After `CREATE INDEX` on an SQL wrapper of `extensions.unaccent`, every read of the table failed, and a live client that needed one got nothing more.

## Cause

Postgres inlines the wrapper whenever it plans a query of the table. That ran as the table's reader role, which had no `USAGE` on `extensions`.

## Fix

The reader also gets `USAGE` on each schema that is named in the functions of the table's indexes, statistics and constraints, or in the functions that those name. It gets it only if the owners of the table and its types all have it, and loses it when it is next prepared if they no longer do.
We did not grant every schema that the owners may use, since a database with a schema for each tenant would get a grant for each pair of a table and a schema.

## What is left

Reads still fail if a [name without a schema](#names-without-a-schema) is in a third schema, or in one where strangers may create objects, or in the function of extended statistics. The third schema has an expected failure in [`readers.rs`](../../crates/postgres/tests/source/readers.rs).
They also fail if planning evaluates a function that `PUBLIC` may not execute, or if the installer may not grant the schema's use.

## Test

`an_index_may_call_what_only_the_tables_owner_may`, in `crates/postgres/tests/source/readers.rs`.

## Second reading

A wrapper whose body was `'"' || extensions.f($1) || '"'` still made its table unreadable, since all that lay between the two marks counted as one name. Now every word counts, and so does the text between any two marks. The test is `a_quotation_mark_in_a_function_hides_no_schema`.

## Names without a schema

Before Postgres 17, an index's function can name another without its schema. Reads have no search path, so every read of such a table failed.

A search path for the read itself would let an extension's operator, or anybody's function, replace what the read calls. But Postgres keeps an index's expression once it has inlined the functions. So if planning fails, the reader first plans a query that calls nothing, with the table's schema and `public` as its path. It then plans the real one without them. A schema is left out if a role that lacks the owner's rights may create objects in it.

Each read now asks whether the table has an index on a function, and one that has is planned twice. The test is `an_indexs_function_may_leave_out_the_schema_unless_strangers_can_create_there`. The SQL schema is 38.

A second reading of this part found no way for an owner to gain rights, since both plans are made as the reader. But the path [could find the wrong function](index-function-resolves-to-a-namesake.md), and so lose rows. Reads now fail if two schemas have different functions of the name.

# Ordinary commands made every client refetch

## How it showed

`source/ordinary-commands-begin-an-epoch`. With the triggers on, four sequences were taken for a migration that had bypassed them.

## Cause

- A `GRANT` on a column wrote its row unannounced. With a `TRUNCATE` after it, that looked like a rewrite.
- A change to a type did not see a table that began to use the type in an overlapping transaction.
- Postgres reports a change to a composite as one to a relation, so its trigger did not keep joins out.
- The triggers ignored a temporary table, even one that was the child of a followed table.

## Fix

The triggers announce the grant and the child, and keep joins out for a composite, or a row type that a column uses. A table that gains a type is looked at again when its transaction commits, and leaves if a change to a type has overlapped.

A table's owner had two more ways. A column whose type is temporary is dropped with no trigger when its session ends. So a table that depends on any temporary object, however indirectly, now leaves and is refused (`temporary.sql`).
And a partition that a long transaction has rolled back looks like one that came and went, which ended the history in a session that polls. Such a session [can now make the one table leave](covered-up-migrations.md#fix).

## Cost

That table's clients refetch, even if the open change is to another type. A change to a type that comes between that last look and the commit still costs every client a refetch.

## Tests

All of `crates/postgres/tests/source/ordinary_commands.rs`.

## Second reading

Four more commands ended the history, since any unannounced write to a column's row now counts: the engine's own `REVOKE` when a new table takes the name of one with column privileges, `DROP COLUMN … CASCADE` of another
table's sequence, a `GRANT` inside `CREATE SCHEMA`, and the end of a session whose temporary sequence was a default. All four are mended.

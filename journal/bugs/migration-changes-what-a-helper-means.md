# A migration changed what a helper means, and left its text alone

Found by a model's review of the operator's tools at `abec9e5b`. Its script is `operator/migration-changes-what-a-helper-means`. A model's review of the fixes to imported shapes found the other cases, with `imports/helpers-names-change-their-meaning`.

## How it showed

Postgres looks up the names in a quoted body at each call. After each of these migrations it hid rows that the imported shape went on sending.

| migration | the premise that now notices it |
|---|---|
| A new table earlier on the function's `search_path` | `name`, which the [redesign](../design/imported-premises.md) had |
| The same in the schema of a definer's owner, which `$user` means there, or in the shape's own, which PostgREST puts first | `name` |
| `GRANT USAGE` on a schema that had such a table already | `name` |
| A better overload of a function that the body calls with its schema | `name` |
| A `varchar` that the body compares becomes `citext` | `columns` |
| A new column with the name of a parameter | `columns` |
| An overload of one of Postgres's own functions or operators | `overloads` |
| `citext` moves to a schema that is not on the path, so that it compares by case | `columns` and `overloads` |

## Cause

The hashes had a body's text, and not what its names resolved to. The redesign added the search for tables and for the application's functions, but not the rest of what the parser looks up.

## Fix

[Each kind of name in a quoted body](../../crates/sharedview/src/shapes/rls/names.rs) has a premise: tables, functions, operators, types, columns and parameters. A policy and a `BEGIN ATOMIC` body need none, since Postgres stores what their names meant, and refuses to change the type of a column that they use.

Only names that could change count. A hash of each table's columns would have refused shapes at every `ADD COLUMN`, and one of the path's operators at every `CREATE EXTENSION`. A wider integer, or `text` for `varchar`, changes nothing.

## Cost

A file has about one more premise for each table that a helper reads, and one for each search path. With 100 shapes, each with its own definer function, the file grew from 126 to 180 kB. One reading of the stamps, which the stream waits for after a write to the catalog, grew from 13,400 to 35,800 buffers, and from 29 to 66 ms (the least of 10 calls in `pg_stat_statements`, in a single run on a busy machine). The digest also reads `pg_operator` and `pg_type`. A new column with the name of another table's bare column gets the shape refused even where the two are in different subqueries.

A file of `abec9e5b` has no record of these names. It goes by what was first seen, and finds the names by the words in each body. That covers the table above, with a coarser rule for each row: only a column whose type is not built in counts, or one with a parameter's name, and only an operator that compares. Counting such an operator in any schema was tried first, and refused every shape that had a helper. A migration from before the upgrade needs a new import.

## Tests

Those in [`changed_names.rs`](../../crates/sharedview/tests/protocol/shape_tools/changed_names.rs), of which `a_migration_that_gives_no_name_another_meaning_refuses_nothing` has the harmless migrations.

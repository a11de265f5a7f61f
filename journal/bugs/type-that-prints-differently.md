# A type of an extension began to print differently

## How it showed

The documents admitted it, and it has no script. After an output function was replaced, clients held old text beside new.

## Cause

Nothing that the engine watched said how a type that is written in C prints.

## Fix

The type's output function, and the version of its extension, are now watched like an enum's labels. The triggers announce a change to either, and the checks find one without them. The shapes that use the column refetch.

An output function can also give other text although no catalog row of its own has changed: it reads a setting or another catalog, or its library was replaced. So a column is now refused, as a `regclass` is, unless its type is
printed by a built-in type's code or by a library on a short list (`is_known_printer`). Those print from the value alone, and from settings that the engine pins. Their text is what `pg_dump` writes, so the engine
relies on it across releases as it does for Postgres's own types. pgvector and PostGIS are on the list by their documented text forms, and the tests do not have them.

| option | why not |
|---|---|
| Pin every extension's settings | It does not cover a function that reads a catalog, or a library that is replaced. |
| Compare a sample value | A replaced library writes nothing to the WAL, and each backend keeps the copy that it loaded, so it would be late. It would also miss a change that spares the sample. |
| Trust `IMMUTABLE` | Postgres does not enforce it. |

## Cost

Other extensions' base types cannot be synced, including those of `isn`, whose hyphens come from tables in its library. Without event triggers, a `GRANT` on the output function also makes those shapes refetch. An `ALTER EXTENSION … UPDATE` always does. Each check in a large schema also reads the user-defined rows of `pg_proc`.

## Tests

In `crates/postgres/tests/source/printing.rs`: `a_new_output_function_or_version_rewrites_the_column` and `a_new_output_function_is_noticed_with_the_triggers_off`. The refusal is in
`a_column_is_refused_unless_the_code_that_prints_it_is_known`.

## Second reading

It held. `the_types_of_common_extensions_are_not_refused` adds `hstore` and `cube`, and domains and arrays over the listed types. The names of pgvector's and PostGIS's libraries were only compared with the pattern.

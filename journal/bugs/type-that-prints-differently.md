# A type of an extension began to print differently (partly open)

## How it showed

The documents admitted it, and it has no script. After an output function was replaced, clients held old text beside new.

## Cause

Nothing that the engine watched said how a type that is written in C prints.

## Fix

The type's output function, and the version of its extension, are now watched like an enum's labels. The triggers announce a change to either, and the checks find one without them. The shapes that use the column refetch.

**What is still open** is an output function that gives other text although no catalog row of its own has changed: its library was replaced, or it reads a setting or another catalog. A replaced library writes nothing to the
WAL or the catalog, and each backend keeps the copy that it loaded, so there is no position at which the text changes. Comparing a sample value would be late, and would miss a change that spares the sample.
Two things are left to try. One is to pin an extension's settings in every session, as `lc_monetary` is. The other is to refuse every type that is not on a list of those known to be stable.

## Cost

Without event triggers, a `GRANT` on the output function also makes those shapes refetch. An `ALTER EXTENSION … UPDATE` always does. Each check in a large schema also reads the user-defined rows of `pg_proc`.

## Tests

In `crates/postgres/tests/source/printing.rs`: `a_new_output_function_or_version_rewrites_the_column` and `a_new_output_function_is_noticed_with_the_triggers_off`. `known_issue_an_output_function_can_change_its_mind` is expected to fail.

## Second reading

It was only read, and nothing new was found. The argument holds for a replaced library. It is no proof for a setting, so the two ideas above remain to be tried.

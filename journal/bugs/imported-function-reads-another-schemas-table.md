# An imported function read another schema's table

A model's review of the permissions at `e2cbe868` found it. Its script is `permissions/imported-function-reads-another-schemas-table`.

## How it showed

A function with `SET search_path = private, public` was imported as reading `public.members`, when the command's role had no `USAGE` on `private`.

## Cause

Postgres silently drops from a `search_path` each schema that the current role may not use.

## Fix

If the command's role may not use a schema of the path that could supply one of the function's names, the table is left out, and the comment has the `GRANT`. `shapes check --against-rls` demands the same for the schema of `citext`.

## Cost

Any schema that has an operator could supply a name, so the role may need a grant that turns out to change nothing.

## Test

`names_are_not_looked_up_past_a_schema_that_our_role_may_not_use`, in [`imported.rs`](../../crates/sharedview/tests/protocol/shape_tools/imported.rs), fails on the program of `e2cbe868`.

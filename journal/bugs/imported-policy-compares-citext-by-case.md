# An imported policy compared citext by case

A model's review of the permissions at `e2cbe868` found it. Its script is `permissions/imported-policy-compares-citext-by-case`.

## How it showed

`label IS DISTINCT FROM 'private'` served the row labelled `Private`. In a function with an empty `search_path`, `CASE a WHEN b` on `citext` went wrong in the other direction: Postgres minded the case, and the shape did not.

## Cause

Postgres cannot print the schema of the `=` inside those forms. The printed text was parsed again under another `search_path`, and got another operator.

## Fix

Printed text is parsed with the operators that a filter has, and must then have the same operators as the tree that Postgres stored. Otherwise the table is left out. See [the design](../design/imported-policies.md).

## Cost

Each function is parsed once more.

## Test

`an_operator_that_postgres_does_not_print_is_kept`, in [`imported.rs`](../../crates/sharedview/tests/protocol/shape_tools/imported.rs), fails on the program of `e2cbe868`.

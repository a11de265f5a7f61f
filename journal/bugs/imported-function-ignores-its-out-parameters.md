# An imported function ignored its OUT parameters

A model's review of the permissions at `e2cbe868` found it. Its script is `permissions/imported-function-ignores-its-out-parameters`.

## How it showed

In PL/pgSQL, `$2` after an `OUT` parameter was given the wrong argument. A column with the name of a `RETURNS TABLE` variable gave rows where Postgres fails. A parameter named `found` was used, where PL/pgSQL reads its own `FOUND`.

## Cause

The body is parsed as SQL, which has only the input parameters.

## Fix

A PL/pgSQL function is left out if it uses `$n` and has an `OUT` parameter before an input, if a parameter is named `found`, or if any of its variables is also a column that it names without a table.

## Cost

Such functions need a small rewrite, which the comment names.

## Test

`a_function_is_written_out_only_if_its_parameters_keep_their_meaning`, in [`imported.rs`](../../crates/sharedview/tests/protocol/shape_tools/imported.rs), fails on the program of `e2cbe868`.

# An imported policy gave every tenant's rows to a token with none

A model found it in a second reading of the fixes to permissions. Its script is `second-reading/imported-policy-opens-every-tenant-to-a-token-with-none`.

## How it showed

`current_setting('app.org', true) IS NULL OR …` lets through sessions that never set a tenant. The shape gave every row to a token without that claim, where a pooled connection gave none. `e2cbe868` answered with a 403, so the leak came with optional claims.

## Cause

An absent claim was taken for NULL. Postgres gives NULL only until the connection has once had the setting, and `''` from then on.

## Fix

A table is left out if `IS NULL` or `COALESCE` tells those two apart for a `--setting`. The reason says to use `NULLIF`, which means the same on every connection.

## Cost

Such tables need a changed policy or a shape by hand. Other operations still read a missing setting as NULL, as a new connection does.

## Test

`a_test_whose_answer_depends_on_the_connections_past_is_left_out`, in [`imported.rs`](../../crates/sharedview/tests/protocol/shape_tools/imported.rs).

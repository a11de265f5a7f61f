# A rollback by a new deploy kept the leaking shape

Found by a model's review of the admitted limits at `e2cbe868`. Its script is `admitted/rollback-by-redeploy-keeps-the-leaking-shape`.

## How it showed

Every container was replaced by one with the earlier file. All served the leaking file, which no machine had any more.

## Cause

A node with an empty directory and a replaced file was always taken to have missed the change.

## Fix

The node cannot tell a rollback from a late start, so it answers 503 for the shapes that differ, and its health check says so. `SIGHUP` completes the rollback, and a copy of the file in force ends the doubt the other way. [The design](../shapes-in-force.md) has what this costs, and what failed.

## Test

`a_start_that_may_be_a_rollback_refuses_the_shapes_that_differ_until_a_signal`, in [`shape_deploys.rs`](../../crates/sharedview/tests/protocol/shape_deploys.rs).

# A canary that was removed left its shape in force

Found by a model's review of the admitted limits at `e2cbe868`. Its script is `admitted/removed-canary-leaves-its-shape-in-force`.

## How it showed

A canary's file leaked. The operator removed the canary and restarted the other node with the good file, and that node went on serving the leak.

## Cause

A node that started with a replaced file was always taken to have missed the change.

## Fix

The node cannot tell a rollback from a late start, so it answers 503 for the shapes that differ, and its health check says so. `SIGHUP` completes the rollback, and a copy of the file in force ends the doubt the other way. [The design](../shapes-in-force.md) has what this costs, and what failed.

## Test

`a_start_that_may_be_a_rollback_refuses_the_shapes_that_differ_until_a_signal`, in [`shape_deploys.rs`](../../crates/sharedview/tests/protocol/shape_deploys.rs).

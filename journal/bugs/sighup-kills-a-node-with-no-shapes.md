# `SIGHUP` killed a node with no shapes

Found by a model's reading of the operator's tools at `37179653`. It has no script.

## How it showed

A reload that was sent to every node ended those that had no `--shapes`.

## Cause

Only a node with a file of shapes handled the signal.

## Fix

Every `serve` that has no shapes to reload ignores it. So closing its terminal no longer ends it. `dev` is unchanged.

## Test

`a_node_with_no_shapes_outlives_a_reload`, in [`shape_instructions.rs`](../../crates/sharedview/tests/protocol/shape_instructions.rs).

# SIGHUP killed a node that takes no clients

Found by a model's second reading of [the shapes in force](../shapes-in-force.md). Its script is `second-reading/sighup-kills-a-node-that-takes-no-clients`.

## How it showed

Every node was given `--shapes`, and a reload signalled them all. The ingest and store nodes died. No release had this bug.

## Cause

The redesign stopped looking after the shapes on such nodes, and that had been what handled the signal.

## Fix

They ignore it.

## Test

`a_node_that_takes_no_clients_outlives_a_reload`, in [`shape_deploys.rs`](../../crates/sharedview/tests/protocol/shape_deploys.rs).

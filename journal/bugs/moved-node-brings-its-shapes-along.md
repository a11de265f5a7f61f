# A moved node brought its shapes along

Found by a model's review of the operator's tools at `37179653`. Its script is `upkeep/moved-node-brings-its-shapes-along`.

## How it showed

A serve node was moved from staging to production with its data directory. Every node of production then served staging's file.

## Cause

The node's record did not say whose it was, and the node gave it to any log that lacked it.

## Fix

[Every version names its database](../shapes-in-force.md#two-more-rules), and the leader refuses another's. The node then begins from its own file. Until it has seen the catalog or heard from the leader, it answers 503 for the shapes that differ between the two. `--name` would not do, since most deployments keep the default.

## Test

`a_node_from_another_cluster_does_not_bring_its_shapes_along`, in [`shape_origins.rs`](../../crates/sharedview/tests/protocol/shape_origins.rs).

# After a canary, a restart with a new file leaves the other nodes loose

Found by a model's review of the operator's tools at `ccd6d130`. Its script is `deploys/restart-after-a-canary-leaves-the-others-loose`.

## How it showed

A new node runs with a tighter file, which is the first with a pool. A restart of an old node with that file then changes no other, and nor does a signal to it.

## Cause

`State::decide` has a node that finds its own file in the catalog join that version. Nothing records that its former file was replaced.

## Fix

[A node that leaves a version says so](../shapes-in-force.md#dates-and-departures), and the nodes that still have it answer 503 for the shapes that differ, until one of them is signalled. They do not change over by themselves: the same steps move a node from the customers' set to the staff's, and customers would then get the staff's file.

## Test

`a_restart_with_the_file_of_other_nodes_leaves_the_former_fellows_in_doubt`, in [`shape_origins.rs`](../../crates/sharedview/tests/protocol/shape_origins.rs).

## Second reading

The doubt outlasted the deploy, and [refused its rollback](rollback-after-a-canary-is-refused.md).

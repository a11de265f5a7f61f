# A node that moves with a new file no longer followed its fellows

Found by a second model's reading of [the fix for a restart after a move](restart-after-a-move-leaves-the-others-loose.md), in one run of a fuzzer of deploys. It has no script.

## How it showed

Two nodes share a file with no pool and no revision, and keep their directories. The deployment moves to another database with a new log, and one node starts there with a second file. Later the other starts with a third, which is tighter. The first goes on serving the second file, with no warning.

## Cause

The second file begins a list of its own, since the node may have been moved to another set of nodes. The third is hearsay only against the file that both had, which the first node has left.

## Fix

Hearsay also contests a file with no pool to which an earlier node left the same version, unless that file has a later date. So the first node answers 503 for the shapes that differ, until it is signalled or given a new file.

That signal does not list the former version as replaced. The node may have been moved to another set of nodes, and its file must not reach those that it left.

## Cost

If one node is moved from the customers' set to the staff's, and later another leaves the customers' set, the staff's nodes refuse the shapes that differ until a signal. That takes files with no pool which share a shape's name.

## Test

`a_node_that_moved_with_a_new_file_is_in_doubt_when_a_fellow_moves_with_another`, in [`shape_origins.rs`](../../crates/sharedview/tests/protocol/shape_origins.rs).

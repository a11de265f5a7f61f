# A node that moves with a new file no longer follows its fellows

Found by a second model's reading of [the fix for a restart after a move](restart-after-a-move-leaves-the-others-loose.md), in one run of a fuzzer of deploys. It has no script.

## How it shows

Two nodes share a file with no pool and no revision, and keep their directories. The deployment moves to another database with a new log, and one node starts there with a second file. Later the other starts with a third, which is tighter. The first goes on serving the second file, with no warning.

## Cause

The second file begins a list of its own, since the node may have been moved to another set of nodes. The third is hearsay only against the file that both had, which the first node has left.

## What was considered

Hearsay could also contest the files to which nodes have left. But a node that was moved from the customers' set to the staff's would then put the staff's shapes in doubt. A `pool` tells the two cases apart.

## Test

`known_issue_a_node_that_moves_with_a_new_file_no_longer_follows_its_fellows`, in [`shape_origins.rs`](../../crates/sharedview/tests/protocol/shape_origins.rs).

Open.

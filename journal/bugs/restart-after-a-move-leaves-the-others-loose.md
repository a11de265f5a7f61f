# After a move, a restart with a new file leaves the other nodes loose

Found by a model's review of the operator's tools at `ccd6d130`. Its script is `deploys/restart-after-a-move-leaves-the-others-loose`.

## How it showed

After a move to another database with a new log, the first node starts with a tighter file. The others serve the replaced one for good, with no warning. It takes files with no pool and no revision.

## Cause

`ShapesInForce::reject_recalled` forgets the version in the data directory, since it names another database. The new file then replaces nothing.

## Fix

A record is this deployment's if the catalog already has its version, whatever database it names, and the new file then replaces it. Otherwise [the node says that it has left that version](../shapes-in-force.md#dates-and-departures), and the others answer 503 for the shapes that differ until one of them is signalled.

## Test

`a_restart_with_another_file_after_a_move_leaves_the_former_fellows_in_doubt`, in [`shape_origins.rs`](../../crates/sharedview/tests/protocol/shape_origins.rs).

## Second reading

A second model read the fix. A single process still went back to its earlier file after such a move. But [a later restart could miss the node that moved first](node-that-moves-with-a-new-file-leaves-its-fellows.md).

# A rollback loses to the change before it

Found by a model's review of the operator's tools at `ccd6d130`. Its script is `deploys/rollback-loses-to-the-change-before-it`.

## How it showed

While no leader runs, one node is signalled with a new file, and then another with a file that was in force earlier. If the rollback reaches the leader first, every node ends with the new file.

## Cause

`ShapesVersion::is_after` ignores the dates if one version lists the other's file as replaced. [The earlier fix](rollback-is-undone-by-the-change-that-it-followed.md) covers only a signal with the file that is in force.

## Fix

[Every signal, and every start that goes back, is ordered by its date alone](../shapes-in-force.md#dates-and-departures). The nodes' clocks therefore decide between two such changes that are on their way at once.

## Test

`a_rollback_wins_over_an_earlier_change_that_arrives_after_it`, in [`shape_instructions.rs`](../../crates/sharedview/tests/protocol/shape_instructions.rs).

## Second reading

A second model read the fix, and found no fault in it.

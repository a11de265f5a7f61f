# An earlier change cancels a start that waits

Found by a model's review of the operator's tools at `ccd6d130`. Its script is `deploys/earlier-change-cancels-a-waiting-start`.

## How it showed

A paused node is signalled with a leaking file. Later another is restarted with a tight one, which waits for a migration. When the first resumes, both serve the leak, even after the migration.

## Cause

`State::take` gives up the file of the start at any change that arrives once the node has caught up, whatever its date.

## Fix

[Only an instruction with a later date or a higher revision](../shapes-in-force.md#dates-and-departures) makes a node give up its own file. Until then it answers 503 for the shapes that differ. By the same rule, a signal with the file in force now ends the doubt of every node, and not only of the one that got it.

## Test

`a_file_that_waits_for_its_migration_outlasts_an_earlier_change` and `a_signal_to_any_node_settles_the_doubt_of_another`, in [`shape_instructions.rs`](../../crates/sharedview/tests/protocol/shape_instructions.rs).

## Second reading

A second model read the fix, and found no fault in it.

# A locked table holds up the tightening of another shape

Found by a model's review of the operator's tools at `ccd6d130`. Its script is `deploys/locked-table-holds-up-a-tightening`.

## How it showed

An unchanged shape names a locked table, which is not synced yet and has an index on an expression. A signal changes nothing until the lock ends, and the node gives no warning. A restart with the new file serves nothing.

## Cause

`Keeper::check_changes` checks the unchanged shapes too. The warnings are written only once an instruction has ended.

## Fix

Only the shapes that change are planned, and the warning is set before the file is tried. A file that also changes the locked table's own shape still waits for the lock, as a whole.

## Test

`a_locked_table_holds_up_only_a_change_to_its_own_shape_and_the_node_says_so`, in [`shape_instructions.rs`](../../crates/sharedview/tests/protocol/shape_instructions.rs).

## Second reading

A second model read the fix, and found no fault in it.

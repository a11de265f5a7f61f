# A file that was replaced after the start comes into force

Found by a model's review of the operator's tools at `ccd6d130`. Its script is `deploys/replaced-file-of-the-start-comes-into-force`.

## How it showed

A serve node starts with a leaking file that waits for a migration. The operator mends the file and signals the node. When the migration runs, every node serves the leaking file, which no disk has.

## Cause

After any refusal, `Keeper::take_changes` retries the file of the start, and not the last one that it was given.

## Fix

The node retries [its last instruction, with that one's date](../shapes-in-force.md#dates-and-departures), and only while no other file has taken its place on the disk. So a node whose file is mended without a signal stays unhealthy, and asks for one.

## Test

`a_file_that_waits_for_its_migration_yields_to_the_next`, in [`shape_instructions.rs`](../../crates/sharedview/tests/protocol/shape_instructions.rs).

## Second reading

A second model read the fix, and found no fault in it.

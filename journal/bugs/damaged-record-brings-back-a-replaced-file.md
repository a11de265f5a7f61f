# A damaged record brings back a replaced file

Found by a model's review of the operator's tools at `ccd6d130`. Its script is `deploys/damaged-record-brings-back-a-replaced-file`.

## How it showed

One bit of the revision in a stopped node's `shapes-in-force.json` is flipped. When it starts, every node serves the replaced file, and ignores the operator's next revisions.

## Cause

The record has no checksum, and its revision is not compared with its text. The node gives it to the leader.

## Fix

The record and the saved date have a checksum, and a file that fails it counts as none. A record of an earlier build has no checksum and is still read, until the node rewrites it at its first start.

## Test

`a_record_that_names_no_database_or_is_damaged_puts_nothing_in_force`, in [`shape_origins.rs`](../../crates/sharedview/tests/protocol/shape_origins.rs).

## Second reading

A second model read the fix, and found no fault in it.

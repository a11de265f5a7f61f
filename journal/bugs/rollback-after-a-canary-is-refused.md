# After a canary, a rollback by restarts ended in 503s

Found by a second model's reading of [the fix for a restart after a canary](restart-after-a-canary-leaves-the-others-loose.md), which caused it. Its script is `rollback-after-a-canary-is-refused`.

## How it showed

A file gains a pool. A new node runs with it first, and then the others are restarted with it. When they were restarted with the earlier file again, on their own directories, all answered 503 for the differing shapes until a signal. The manual says that such a restart goes back.

## Cause

The first old node to restart logged the new file as hearsay against its former one. That hearsay does not list its own file, so no version that replaced the file could settle it.

## Fix

`ShapesVersion::settles` also accepts a later version for the same nodes that has replaced the file with the hearsay's text.

## Test

`a_restart_takes_back_a_file_that_a_canary_had_first`, in [`shape_origins.rs`](../../crates/sharedview/tests/protocol/shape_origins.rs).

## Second reading

A second model read the fix, ran its test and the scripts about canaries, and found no leak. A test showed that [it covered only a cluster's first file](rollback-after-a-canary-is-still-refused.md). From reading only: hearsay for a file that its fellows once replaced is now ordered by date alone. So it is lost if the leaving node's clock is behind by more than the time since their last change.

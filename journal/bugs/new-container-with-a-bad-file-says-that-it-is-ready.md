# A new container with a bad file says that it is ready

Found by a model's review of the operator's tools at `ccd6d130`. Its script is `deploys/new-container-with-a-bad-file-says-that-it-is-ready`.

## How it showed

A second process with an empty directory answers 202, although its file names a missing column. Once the old one has been ended, it fails its health check until the file is mended.

## Cause

[The earlier fix](standby-with-a-bad-file-says-that-it-is-ready.md) checks a standby's file only if its directory shows the file to be new.

## Fix

A standby with an empty directory reads the versions that Postgres keeps, and checks the shapes that its file would change. If none of them is for its nodes, it checks every shape. A file with neither a pool nor a revision replaces nothing there, and is not checked.

## Test

`a_standby_with_an_empty_directory_checks_the_shapes_that_it_would_change`, in [`shape_instructions.rs`](../../crates/sharedview/tests/protocol/shape_instructions.rs).

## Second reading

A second model read the fix, and found no fault in it.

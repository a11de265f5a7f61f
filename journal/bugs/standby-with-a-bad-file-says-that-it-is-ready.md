# A standby with a bad file said that it was ready

Found by a model's review of the operator's tools at `37179653`. Its script is `upkeep/standby-with-a-bad-file-says-that-it-is-ready`.

## How it showed

A second process started with a new shape whose table did not exist, or whose limit was too large. It answered 202, so the deploy stopped the first. It then failed its health check.

## Cause

A standby looked only for typos. The whole check ran after the takeover.

## Fix

A standby whose file is new to its data directory runs the whole check of the changed shapes, and answers 503 until that passes. One with an empty directory of its own cannot tell which shapes have changed, and is still checked only at the takeover.

## Test

`a_standby_is_ready_only_once_its_new_shapes_can_be_served`, in [`shape_instructions.rs`](../../crates/sharedview/tests/protocol/shape_instructions.rs).

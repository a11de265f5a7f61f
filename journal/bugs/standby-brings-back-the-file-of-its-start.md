# A standby brought back the file of its start

Found by a model's second reading of [the shapes in force](../shapes-in-force.md). Its script is `second-reading/standby-brings-back-the-file-of-its-start`.

## How it showed

A standby started with a leaking file. The operator mended the file, and signalled the running process. At the takeover the leaking file came into force, although no disk had it. No release had this bug.

## Cause

The standby's file was dated at the takeover.

## Fix

It is [dated at the standby's start](slow-start-undoes-a-later-tightening.md).

## Test

`a_standby_applies_the_file_of_its_start_unless_a_later_one_was_applied`, in [`shape_deploys.rs`](../../crates/sharedview/tests/protocol/shape_deploys.rs).

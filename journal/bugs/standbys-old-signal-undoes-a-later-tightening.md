# A standby's old signal undid a later tightening

Found by a model's review of the operator's tools at `37179653`. Its script is `upkeep/standbys-old-signal-undoes-a-later-tightening`.

## How it showed

A deploy signalled both processes, and a later fix only the one that served. The takeover brought the deploy's file back. A signal to a paused node did the same when it woke.

## Cause

A signal was read, and dated, only once the node served.

## Fix

[A task of its own reads and dates the file at each signal](../shapes-in-force.md#two-more-rules). A signal that arrives just after a pause is dated at the pause's start, or when the file was saved if that is later. So it may yield to a change that it really followed, and the health check then asks for another.

## Test

`a_standby_applies_nothing_that_has_been_withdrawn` and `a_signal_that_waited_out_a_pause_does_not_undo_a_later_change`, in [`shape_instructions.rs`](../../crates/sharedview/tests/protocol/shape_instructions.rs).

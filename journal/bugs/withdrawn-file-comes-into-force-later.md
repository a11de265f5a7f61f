# A withdrawn file came into force later

Found by a model's review of the operator's tools at `37179653`. Its script is `upkeep/withdrawn-file-comes-into-force-later`.

## How it showed

A standby started with a leaking file. The operator put the former one back and signalled the serving process. At the takeover, the leak was served.

## Cause

A signal with the file that was in force logged nothing, so the earlier change found no later date to yield to.

## Fix

[Every request is logged](../shapes-in-force.md#two-more-rules), even if it changes nothing. That costs a change of the catalog, and no refetch.

## Test

`a_standby_applies_nothing_that_has_been_withdrawn`, in [`shape_instructions.rs`](../../crates/sharedview/tests/protocol/shape_instructions.rs).

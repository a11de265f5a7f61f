# A rollback was undone by the change that it followed

Found by a model's review of the core at `37179653`. Its script is `cluster/rollback-is-undone-by-the-change-that-it-followed`.

## How it showed

A node that was cut off was signalled with a loose file, and then another with the former file. When the partition healed, every node served the loose one.

## Cause

A signal with the file that was in force logged nothing, so the earlier change found no later date to yield to.

## Fix

[Every request is logged](../shapes-in-force.md#two-more-rules). A new number alone would not do: if both reach the leader together, the loose file wins by listing the other as replaced. So the version is marked as repeated, and then only the dates count.

## Test

`a_signal_with_the_file_in_force_withdraws_a_change_that_is_on_its_way`, in [`shape_instructions.rs`](../../crates/sharedview/tests/protocol/shape_instructions.rs).

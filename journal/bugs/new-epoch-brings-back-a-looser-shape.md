# A new epoch brought back a looser shape

Found by a model's review of the permissions at `e2cbe868`. Its script is `permissions/new-epoch-brings-back-a-looser-shape`.

## How it showed

A serve node was paused while a shape was tightened, and the slot was then lost. The node woke up healthy, and gave a user other people's rows under the replaced shape.

## Cause

An epoch begins with an empty catalog. Only a running node that remembered the change put it back.

## Fix

Postgres keeps the versions. A leader copies the old log's versions there before it begins an epoch, and answers no request until the new catalog has them. [The design](../shapes-in-force.md) has what this costs, and what failed.

## Test

`a_node_that_slept_through_a_change_and_a_restore_takes_the_change` and `a_tightening_outlasts_the_log_the_slot_and_every_data_directory`, in [`shape_deploys.rs`](../../crates/sharedview/tests/protocol/shape_deploys.rs).

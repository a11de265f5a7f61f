# A node that was cut off undid a later tightening

Found by a model's second reading of [the shapes in force](../shapes-in-force.md). Its script is `second-reading/slow-start-undoes-a-later-tightening`.

## How it showed

A node was given a loose file while it could not reach NATS. A tight file was then applied on another node. When the partition healed, every node served the loose one. At `e2cbe868` this happened only with `SIGHUP`. The redesign added restarts.

## Cause

A change was dated when it reached the leader, and not when the operator made it.

## Fix

A change is dated at its start or its signal. Unless it has a higher revision, it yields to a version with a later date, and the health check says so. A node that started with it refuses the shapes that differ.

The nodes' clocks decide only between changes of which neither node had heard. If they disagree by more than the time between the two, the later change yields, and needs another `SIGHUP`. Nothing else was tried.

## Test

`a_file_that_waited_out_a_partition_does_not_undo_a_later_change`, in [`shape_deploys.rs`](../../crates/sharedview/tests/protocol/shape_deploys.rs).

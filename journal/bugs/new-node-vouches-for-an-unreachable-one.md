# A new node vouched for one that nobody could call

A run of `.ci/run` at `382de411` found it, in `a_leader_that_nobody_can_call_fails_every_check_until_a_standby_replaces_it`. It has no script, and was never released.

## How it showed

A node whose peer port was blocked passed its health check again for 6 s when a standby joined. `sharedview status` then succeeded.

## Cause

[Each node asks its peers to call it](unreachable-leader-stalls-everybody-and-all-look-healthy.md). A peer that had yet to hear of it gave no verdict, and was taken for an older build, which gives the benefit of the doubt.

## Fix

Such a peer has no say. The node is unreached if some peer has failed to call it, and none can.

## Test

`a_node_that_has_not_heard_of_another_does_not_vouch_for_it` in `crates/cluster/tests/cluster/links.rs`, which failed before. The end-to-end test is unchanged.

## Cost

None.

## Second reading

Another model read the change, and found no fault. A peer that this node cannot call counts as one that has failed to call it, as it did before. So a node whose only peers are a dead one and a new one doubts itself until the new one hears of it, which normally takes less than the 3 s that it tolerates.

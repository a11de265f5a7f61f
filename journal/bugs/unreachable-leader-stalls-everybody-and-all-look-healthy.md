# A leader that nobody could call stalled everybody

## How it showed

A model's check of clients' records under faults found it at `e2cbe868`. Its script is `record/unreachable-leader-stalls-everybody-and-all-look-healthy`.

The leader's peer port was blocked, while it still reached Postgres and NATS. Every client with a move stalled for the 40 s watched, no new client loaded, and every node passed its check.

## Cause

A standby replaced only a leader whose log was silent or late. Health ignored a failed call to the leader, since the log's silence would tell. But fills and the starts of signed streams go by that port.

## Fix

A standby that has not reached the leader for 2 s asks the other nodes to call both of them. It takes the slot if most reach it and not the leader. With three zones, changes were then 3.4 s late, in one run.

A node that takes calls also asks its peers to call it. If none can, it fails its check and names `--peer-advertise`. On a node with clients that is a warning.

A node that cannot call the leader has an *obstacle*. All nodes may have the same one, and most of their work goes on. So the node fails its check only once a subscription is stalled, or if another node is free of obstacles and offers to take its clients.

## Cost

Each node that takes calls makes two or three small ones a second, and a standby two more.

A cluster with only two nodes that take calls has nobody to ask, so its leader stays. If no node reaches the leader and no subscription is stalled, serve nodes only warn, although new signed streams fail.

## Test

`a_leader_that_nobody_can_call_fails_every_check_until_a_standby_replaces_it` in `crates/sharedview/tests/end_to_end/cluster/links.rs`, and `a_standby_is_preferred_only_if_most_nodes_can_call_it_and_not_the_leader` in `crates/cluster/tests/cluster/links.rs`.

## Second reading

Reading found no new fault. `known_issue_a_standby_is_preferred_although_only_two_nodes_take_calls` in `crates/cluster/tests/cluster/links.rs` shows the case that is left.

# An idle serve node took the busy ones out of the load balancer

## How it showed

A second model's reading of [the fix for late nodes](late-node-passes-its-check.md) found it, before any release. Its script is `idle-node-fails-the-busy-ones`.

Postgres's reads hung, and most clients of two serve nodes waited for rows. A third serve node was outside the load balancer. Both of the two failed their checks after 5.1 s. At `e2cbe868` they only warned.

## Cause

A node whose clients mostly wait fails its check if another is on time. A node with no clients is always on time, though it could not get the rows either.

## Fix

Clients that wait have offers of their own. A node makes one only if it has more than 16 subscriptions, and most are on time. Nodes of the last release make none.

Excusing every warning of the leader, as is done for a locked table, would have missed reads that are only slow.

## Cost

A node whose clients wait through its own fault only warns, if every other node is nearly idle. An obstacle still fails it.

## Test

`clients_that_wait_move_only_to_a_node_that_has_many_on_time` in `crates/cluster/tests/cluster/relief.rs`. It tests the rule, and not a whole node.

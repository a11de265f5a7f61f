# A standby kept leaving the only NATS server that was up

## How it showed

A second model's reading of [the fix for a broken route](one-broken-route-between-nats-servers-stops-the-cluster.md) found it, before any release. Its script is `two-nats-servers-lost`.

Three nodes had every role, and two of the three NATS servers were paused. Every 10 s each standby left the third server, and its clients got nothing for 4 s. At `e2cbe868` they waited 0.2 s in the same stretch. Both builds stop delivering about 20 s after the loss, since the log cannot be saved.

## Cause

A standby changes servers after 6 s without the saved log. It closed its connection first, and then waited 2 s for each server that was gone.

## Fix

A node first tries the other servers on connections of their own. It moves only to one that reaches the saved log.

## Cost

One short connection to each server before a move. A server that is gone can put a move off by 2 s.

## Test

`a_node_leaves_a_server_that_answers_only_for_one_that_reaches_the_log` in `crates/jetstream/tests/servers.rs`.

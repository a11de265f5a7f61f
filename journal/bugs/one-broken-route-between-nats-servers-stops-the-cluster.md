# One broken route between NATS servers stopped the cluster

## How it showed

A model's check of clients' records under faults found it at `e2cbe868`. Its script is `record/one-broken-route-between-nats-servers-stops-the-cluster`.

The leader was on one NATS server and the serve nodes on another, and the route between the two dropped packets. No client got a change for the 45 s watched.

## Cause

NATS does not pass a message on through a third server, and only unanswered pings made a node change servers.

## Fix

Each second a node asks a peer whom it hears. It changes servers if that peer twice hears a node that it does not, or reaches the saved log when it does not. Two broken routes cost 3.0 and 5.2 s, in one run each.

Only a peer that reaches the saved log counts. Otherwise all nodes would follow one to a server that is cut off from the rest.

## What failed on the way

The first rule did nothing if all nodes were on one server and the log's leader on the other, since no peer was better off. An ingester that does not lead now tries the next server after 6 s without the saved log.

## Cost

With several NATS servers, each node asks JetStream for the log's state once a second. While JetStream has no leader, standbys keep trying the other servers, ever more rarely.

## Test

`nodes_go_round_a_broken_route_of_nats_wherever_they_and_the_logs_leader_are` in `crates/cluster/tests/cluster/links.rs` tries all 729 placements of five nodes and the log's leader. `nodes_change_nats_server_when_the_route_between_theirs_breaks` uses real servers.

## Second reading

A standby [left the only server that was up](two-nats-servers-lost.md), which is fixed.

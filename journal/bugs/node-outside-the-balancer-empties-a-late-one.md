# A node outside the load balancer emptied a late one

## How it showed

A model's trial of the admitted limits found it at `e2cbe868`. Its script is `admitted/node-outside-the-balancer-empties-a-late-one`.

The only serve node behind the balancer was overloaded, and another, which the balancer did not know, was idle. All 300 clients lost their streams.

## Cause

A node that was on time agreed to take clients, whether or not any could reach it.

## Fix

A node that has had no new query for 5 s agrees to only four single shares, which is an eighth of a node's connections. If nobody arrives, it stops offering, and tries again after 30 s, then 60 s, and so on. Any arrival ends the pause. Empty shares are passed over, so that they cannot use up a trial.

## Cost

Each trial still costs some clients their connections. A node outside the balancer that has a steady flow of its own clients still looks reachable.

## Test

`a_node_that_no_client_reaches_takes_only_a_few_shares_and_then_stops_offering` in `crates/cluster/tests/cluster/relief.rs`.

## Second reading

Reading found no new fault. `known_issue_a_node_outside_the_balancer_takes_few_shares_although_it_has_clients_of_its_own` in `crates/cluster/tests/cluster/relief.rs` shows the case that is left.

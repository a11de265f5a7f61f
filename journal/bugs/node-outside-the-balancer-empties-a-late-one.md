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

## The run in which all 300 were refused

The script once failed after the fix, on busy cores, and no log was kept. With HAProxy's log on and the node starved twice as hard, all 300 were cut off in a run that had no second node (and had the first attempt below). We take that for the same failure, since the trial never cost more than 36 clients in four runs, and the node's ceiling was never reached.

**Cause.** The node missed three health checks in a row, so HAProxy took it for dead and closed every session. A check on a kept connection was answered within 1.5 s meanwhile, but one on a new connection took up to 4.8 s. The listener ran outside the runtime's workers, so each new connection's task joined the queue in which the engine's deliveries wait. Its pause after every 16 connections waited for that whole queue too.

**Fix.** The listener runs on a worker, whose own queue comes first, and its pause ends after 100 ms. Bounding only the pause was tried first, and did not help.

| five runs of 35 s, with 1 ms of CPU in every 250 | missed checks | slowest answer on a new connection |
|---|---|---|
| before | 30 | 3.3 s |
| after | 4 | 1.5 s |

**Cost.** A newcomer's first request no longer waits behind the deliveries to others. They are still taken at the same pace. A node that is starved still further can miss three checks on any connection, and is then treated as dead.

**Test.** `health_checks_do_not_wait_for_all_the_deliveries_of_a_starved_node` in the protocol tests.

A second reading of this part sent 12,000 newcomers to a debug build on one core. All were served in 3.8 s, and 1,000 connected clients got each change within 120 ms meanwhile.

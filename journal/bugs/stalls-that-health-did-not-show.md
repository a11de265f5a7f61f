# Health said nothing of a stalled subscription, and was late about a standby

## How it showed

In `failover/dead-read-connection-stalls-a-move` and others, one client got nothing for minutes while its node's health check was a plain 200.

A standby that held the stream back failed the check after 6.6 to 7.0 s, where [5 s is promised](../../docs/postgres.md#promoting-a-standby).

## Cause

A serve node sampled its subscriptions only while its engine was busy, and only to decide whether it was overloaded.

The leader reports a standstill after 1.5 s, and a node asks it twice a second. The node's 5 s began only then.

## Fix

`serve/src/stalls.rs` looks at every subscription that has a client once in 3 s. One is stalled if it is short of where the log was 5 s ago, if live delivery has given up on it, or if a page of catch-up has been awaited for 5 s.
The health check then has a warning, the node logs it, and `sharedview_stalled_subscriptions` counts them. It is not a 503: the usual cause is the same on every node, and one user's locked table must not take them all out of the load balancer.

A leader that waits for a standby says how long it has gone without a delivery, and the node counts its 5 s from then. Other standstills are still counted from when they are reported, so a large transaction fails the check no sooner than before.

## Cost

Each tick looks at a thirtieth of the subscriptions. On an idle database a lost standby can fail the check after 3 s, since the leader knows only to within 2 s when it went.

Format: a role's health has the optional field `lasted`, which an earlier build skips.

## Tests

- `serve`: the tests in `stalls.rs`.
- `ingest`: `an_outage_for_a_standby_is_as_old_as_the_last_delivery`.
- `sharedview`: `an_outage_counts_from_when_the_role_says_that_it_began`.

## Second reading

It was read, and not measured. A sweep copies the subscriptions' ids once, and then asks the engine for one position for each, spread over 30 ticks.
In a storm each such question searches the subscription's own views or the plan's barriers, whichever are fewer. A client's heartbeat asks the same, so the sweep costs as much as one heartbeat for each subscription in 3 s.
If that ever shows in a profile, skip the search while no barrier or pending delivery is 5 s old.
A standby that lags while the leader advances does not age the outage, since that counts from the last delivery at the earliest. Nothing was changed.

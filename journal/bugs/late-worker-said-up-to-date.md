# A late worker said `up-to-date` (fixed)

## How it showed

Three rounds of the fault campaign reported `Stale`, when they first ran on a machine that was busy enough for a node to start several workers. A request that was not live ended in `up-to-date` at a position that the same node had already passed for another client. No release had such workers.

## Cause

The protocol promises that such a response has all that the node has. Each worker took its own position for the node's.

## Fix

Such a request first waits until its worker has reached the position that the furthest one had when the request arrived. That goal does not move, so a steady lag only delays it. A worker in another incarnation of the source does not count, since its positions are of another history.

An edge had the same fault, between its serve nodes. Each message on a link now says how far the node's furthest worker has come, and the edge sends the greatest of those with such a request.

## Tests

The campaign, `a_request_that_is_not_live_gets_all_that_the_edge_has_sent`, and `a_late_worker_can_wait_for_all_that_another_has_sent`.

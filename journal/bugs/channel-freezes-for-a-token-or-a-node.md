# A channel froze while a token was checked or a node was awaited

**Found by** a model's review of the design at `abec9e5b`. The scripts are `design/slow-issuer-freezes-a-renewing-channel` and `design/edge-without-a-node-sends-no-heartbeat`.

**How it showed.** With a new key and a slow issuer, a change took 4.7 s and the channel was silent for 7.8 s. An edge with no serve node was silent for 11 s. Clients give up after 6 s.

**Cause.** The loop that passes on changes and heartbeats awaited both inside its branches.

**Fix.** Each is now a branch of its own. [The design](../loops-that-never-stop.md) has the details. A client that waits for a node costs a heartbeat every 2 s.

**Tests.** `changes_go_on_while_a_shape_is_being_authorised` and `a_channel_has_heartbeats_while_its_edge_has_no_node`. `a_shape_that_is_withdrawn_while_it_is_being_authorised_is_sent_no_row` guards against a leak that the fix could have brought.
Its first version passed without that guard, since the new definition reached the edge only with the shape's rows. It now waits for the edge to have it.

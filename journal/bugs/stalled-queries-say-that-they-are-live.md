# Stalled queries said that they were live

## How it showed

A model's test of channels at `e2cbe868` found it. Its script is `channels/stalled-queries-say-that-they-are-live`. A user joined a team while a migration had a table locked. That held up all of the client's queries, as documented, but they said `live` for the whole 30 s.

## Cause

A checkpoint was `behind` only if a member had yet to reach the position that the node had when the member began. So an idle checkpoint repeated an ever older position as current. The heartbeats of Electric's protocol did the same with `up-to-date`.

## Fix

`Front::is_late` is the one test: a position is late if the node knew of a later one two seconds ago, which is the promised delay. That counts log which the node has heard of and not read. An edge goes by the furthest of its serve nodes, and takes every position for late while all of them are overloaded.

- A late checkpoint is `behind`, and another follows once the channel is no longer late.
- An event stream gets a keep-alive comment in place of a late heartbeat.
- A long poll with nothing to send waits for a second heartbeat, and then gets a 503, as it does while the log is silent.

Changes that arrive late still end with `up-to-date` in Electric's protocol, since its clients show nothing without one.

## Cost

An idle client learns of a stall at its next heartbeat, which is 4 s on a channel. A client whose changes are over two seconds late for any reason, a slow connection included, is `behind` until they are not.

## Tests

`a_channel_is_behind_for_as_long_as_a_move_holds_it_up_and_its_neighbour_is_not` and `a_channel_is_behind_while_its_node_delivers_nothing_for_it` in `sv-serve`, and `a_stream_that_a_locked_table_holds_up_is_not_told_that_it_is_up_to_date` in the protocol tests.

## Second reading

Another model held a shape up for 35 s, on one process and behind an edge, under Electric's client 1.5.28 with long polls and with SSE. None of that shape's clients was told `up-to-date` or failed, their neighbours got no 503, and all were right half a second after the lock ended. Our client's rows, windows and aggregates were `behind` within 4 s. But [a slow stream from Postgres was still called live](slow-stream-from-postgres-is-called-live.md), which is fixed. No existing test was changed.

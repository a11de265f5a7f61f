# Long polls and event streams were silent for too long

**Found by** models' reviews of the limits, of the record under faults, and of the core under faults, all at `abec9e5b`. The protocol promises something every 20 s.

| script | silence | cause |
|---|---|---|
| `limits/long-poll-is-silent-for-longer-after-each-move`, `ledger/idle-long-poll-is-silent-while-serve-nodes-restart` | 37 to 56 s | The edge sent the heartbeat's whole length again at each move. |
| `core/polls-and-streams-are-silent-while-the-stores-are-away` | the whole outage for a poll, and 40 s for a stream | A poll's last read had no timer. A stream wrote its comment only at the next heartbeat. |
| `core/moved-event-stream-is-silent-while-its-changes-are-held-up` | the whole outage | A moved stream had no timer until its first chunk, and the edge swallowed the 503s. |

The last review also read that a resumed stream says `up-to-date` after its first step, and then nothing until its heartbeat. An idle client with short connections advanced one step for each.

## Fix

- A live request gets a deadline when it arrives, 5 s after its heartbeat is due. That crosses the link. The worker answers 503 then, whatever it is waiting for, and so does an edge that is moving the request.
- A stream writes a comment if its position takes over a second to find.
- A stream that is being moved gets comments from its edge while it has no worker, and from the new worker while that admits it.
- A stream owes an `up-to-date` until one is current.

The review suggested that the edge write all those comments, as it does a channel's heartbeats. But a worker writes a compressed stream's checksum, which would then have left them out. So whoever has the mark writes the comment.

## Cost

A poll whose changes are held up gets its 503 after 25 s, where it waited for 30 to 40 s. So does one whose admission takes that long, and it then begins again. A poll that waits on a worker has one more timer.

We first gave that 503 five seconds after the poll's own jittered heartbeat, at 20 to 25 s. `a_node_whose_log_stops_or_crawls_is_left_within_five_seconds` then failed for one client. It now comes at the deadline.

## Tests

`a_long_poll_is_answered_within_a_heartbeat_however_often_it_moves`, `no_live_request_is_silent_while_its_changes_are_held_up` and `an_idle_stream_that_resumes_is_told_at_once_how_far_it_has_come`.

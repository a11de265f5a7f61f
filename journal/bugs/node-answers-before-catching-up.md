# A node answered before it had caught up

## How it showed

Nodes that came back with old or empty disks after 150,000 commits gave revoked rows as up to date for 4 to 7 s, with health 200 (`promises/restarted-node-answers-before-catching-up`).

## Cause

Any batch made a serve node ready, even the oldest of a long backlog.

## Fix

The first batch after a start, a new epoch, a fresh start from a checkpoint, or 6 s of silence now only begins a catch-up. A pause of the process counts as a silence. The node asks the leader for the end of Postgres's WAL,
and answers 503 until it has applied the log that far and the saved log has confirmed its history. A single process runs the same code.

The other roles cannot give a stale answer: every read of a store names a position and waits for it, and a fill is used only after its watermark. Their health now says 503 while they catch up too, so that a rolling restart waits for them.

Postgres's flushed WAL can end inside a record, which the stream cannot reach until something commits. The leader commits an empty transaction if the stream stops short of a head that it has given out.

## Cost

Availability: after an outage of over 6 s, new requests get a 503 until the backlog is applied, where they used to get old rows. Clients that stayed connected receive the backlog as before.
A node needs the leading ingester and JetStream to answer once before it is ready. That usually adds 0.1 to 0.3 s to a start or a new epoch.

## Tests

- `serve`: `a_node_that_starts_answers_nobody_until_it_has_what_was_committed_before` and `nor_does_one_that_comes_out_of_a_silence_a_pause_or_an_epoch`.
- `ingest`: `a_new_leader_says_that_it_is_catching_up_until_it_has_broadcast_its_backlog`.

## Second reading

It survived. Every node was restarted behind a large open transaction, with and without other commits, and all became ready. The target is fixed when the log returns, so load cannot move it, but another silence of 6 s begins the catch-up again.
By reading: a client that stayed connected gets `up-to-date` at exact but old positions while a backlog drains, as it does whenever the stream is late. The 503 of a store node had no test. That and the restarts are now in `end_to_end/catching_up.rs`.

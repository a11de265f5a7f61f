# A new member read the old primary

A model's review of the known issues at `e2cbe868` found this. Its script is `admitted/new-member-reads-the-old-primary`.

## How it showed

A standby was promoted while the old primary still ran. The application deleted a row on the new primary, and then let a user in. That user was sent the row, for 4.8 s with one host name that moves, and for 10 ms with both hosts listed.

## Cause

A new stream waits for the end of the log of the server that the leader follows. The leader looked at the name only every 5 s, and at other hosts every 0.2 s.

## Fix

A standby stops streaming before it is promoted. So the leader counts the primary's standbys whenever it reads that position. For ten minutes after one has gone, it first connects afresh to its own address and to every other host that is up, and ends its session if it finds a new primary.

A physical slot that is idle when the leader's session begins counts as a standby that has just gone. So the rule also holds if the leader changes or reconnects during the promotion.

We did not connect afresh at all times, since that would be up to a hundred connections a second on every database.

## Cost

A primary with standbys gets one more query for each shared reading of the position. In those ten minutes a new stream waits 50 ms and a connection longer, and each host gets up to 20 connections a second.

## What is left

The old window remains if the old primary still counts the standby, as when the network between them is cut, if the standby had no slot and left before the session began, and if the new primary was never its standby. No engine can do better while it cannot reach the new primary, or while its resolver still gives the old address. So the manual still says to stop the old primary first.

We built a version that connects afresh for every reading of the position. It closed the window in the test, and opened 41 connections for 40 new streams, each of which waited 50 ms longer. That breaks the promise that Postgres's load does not grow with clients, so it was not kept.

## Tests

`no_new_stream_begins_on_a_primary_that_has_just_been_replaced` and `a_standby_that_left_before_the_session_began_may_have_been_promoted`, in `handovers.rs` of `postgres`. An expected failure there has a standby with no slot.

## Second reading

Another model read the change and found nothing beyond what is left above. It did not test the window on the real system.

A second model read the rule for idle slots, and found no fault. A slot that has been idle for days costs the ten minutes of extra connections at each change of leader too.

## A primary with no trace of the promotion

The leader now also connects afresh for any new stream whose user may have been let in since it last did, whatever the primary says of its standbys. That is a token issued since then, give or take 5 s, a token with no `iat`, or a proxy's request. Such checks begin at least 50 ms apart and are shared, so a host gets at most 20 connections a second from them, however many clients there are. A lone stream waits only for a connection, and in a crowd each also waits for the next check. We did not measure that wait.

The first version still leaked, as its test showed on a busy machine. The next leader answered the waiting call with a position in the new primary's log, and the serve node, which had yet to hear of the new epoch, was past that position in the old one's. The answer now names its history, and the node must be in it.

The count of standbys stays, because it also covers old tokens, such as that of a member whom the new primary has removed.

What remains is a new primary that the leader cannot reach or resolve, and an issuer that backdates `iat`.

The tests are in [`old_primary.rs`](../../crates/sharedview/tests/protocol/old_primary.rs), and the expected failure in `handovers.rs` is now an ordinary test.

## Second reading

First syncs in a row through a proxy took a median of 51 ms, and those with an old token 2 ms, on a development build and four busy cores. A URL with one host costs the same, since its name can move. While Postgres accepted no connection they took 1 s. A token with no `iat` paid at every first sync. It now counts as issued when the node first saw it.

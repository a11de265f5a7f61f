# A restore with RAM is missed if only a client remembers what it undid

[Witnesses](../witness.md) have since replaced the check value below, and left this open only for Electric's SSE streams and subsets.

This bug is partly fixed, and still open. No complete fix exists within the protocol. [A check value](#the-check-value-that-was-built) narrows it, [also for event streams](#the-check-value-for-event-streams), and we know of nothing else to try.

## How it showed

[The page on the log](../design/log.md#what-it-cannot-notice) admits it. A client that saw the undone commits resumes, and keeps their rows.

## Cause

The client brings a handle and a position. Both were issued in a history that nothing on the servers remembers.

## Fix

**The usual case is fixed.** A leader commits an anchor every 10 s, or every 30 s on a busy database, and a restore takes the commits of some stretch of time out of the log. Once Postgres's clock is right, the next commit is therefore long after the one before it.
A leader that meets a gap of over a minute ends the incarnation before it (`Timekeeper` in `ingest/src/incarnations.rs`). The gap is in the log, so this works whether the ingester was paused, stopped, cut off or restored too, and no node's clock is involved.
If nothing was undone, no client is past that end, so a wrong clock costs a new handle and no refetch.
The new incarnation is named after all that the log then holds, so the further gaps in that stretch need none of their own.

**Progress waits for that commit.** Every message of the stream has the time at which Postgres sent it, and the source passes that on (`SourceEvent::Clock`). If the leader has not heard the clock for over a minute of the time since the last commit,
it holds the position still and commits an anchor at once. So writes to unsynced tables cannot bring reused positions into the old incarnation. A database that only refuses commits is heard all along, and its position moves on.

**A leader that was restored too needs only 2 s.** Its monotonic clock lacks the time that was undone, so Postgres's clock jumps ahead of it. The leader asks for the time once, which bounds the difference between the two from above.
Each message bounds it from below, since a delay only makes a reading seem older. So a pause, a backlog or a slow network never looks like a jump, and a drift is followed. A jump ends the incarnation as a gap does.

It still misses the positions that Postgres reuses before its clock is put right. It misses a restore of under a minute if the leader changes first, or if the hypervisor moves the monotonic clock on too. Nor does it help if Postgres crashes before a leader has come.
The minute itself cannot shrink safely. A leader that is paused, held back or being replaced leaves the same gap, and each false alarm makes every client reconnect just when the cluster is in trouble.

**No fix exists while an offset is a bare position and a handle is settled before the commits that it covers.** Take a snapshot of every machine, with its RAM, at some moment. In one future Postgres commits A, and a client receives it at position P
under a handle that already existed. In the other, the snapshot is restored, Postgres commits B at P, and another client receives that under the same handle. The two clients now send the same request to servers
in the same state, and one must be refused while the other need not be. The servers can be right only by refusing both, which is to refuse every resume.

**Tried: a new incarnation for every new leader.** It needs no clock, and it made the expected failure pass, since that has an ingester that was paused. But it does nothing for the case above, where the leader is restored too.
It makes every client reconnect at every failover and every restart, and a client that keeps its first handle then refetches: `a_client_may_keep_its_first_handle_through_kills` and two tests of `ingest` failed. So we took it out.

**Weighed, and not built: a hash of the last commit in the offset,** so that the two requests differ. A long poll's offset is opaque and could carry it, and a CDN only keys on it.
But over SSE, Electric's client makes its offset from `global_last_seen_lsn` and nothing else, so the hash would have to be in that number.

- While the number is [an LSN at which the client's rows are exact](../../docs/protocol.md), it must lie between the last commit and the next. On a busy database that leaves about a hundred values. There are more futures than that, so two of them share a number, and the argument above applies to those two.
- Electric's client reads the number as a string or a `BigInt`, so by its source it would take a longer one. But the number would no longer be an LSN, which the stable protocol promises and which the checker compares with Postgres's.
- Either way a node needs the hash at any retained position. At 25,000 commits a second that is an index of two billion commits a day, and a read of the store for each reconnect.

So no exact fix exists within the protocol. It would have to give up either SSE or the meaning of `lsn`.

## Cost

After a minute with no leader and no commit to a synced table, clients reconnect for a new handle. So they do if Postgres's clock jumps over 2 s ahead, or if the leader's machine is suspended for that long and keeps the slot.

## Tests

- `ingest`: `a_restore_with_memory_is_noticed_by_the_time_that_it_undid` and `a_gap_in_the_commits_times_ends_the_incarnation_under_a_leader_and_for_the_next`.
- `ingest`: `known_issue_a_restore_with_memory_is_missed_if_only_a_client_remembers_what_it_undid`, in which the clock stands still, is expected to fail.
- `ingest`: `a_restore_with_memory_is_noticed_for_positions_that_are_reused_before_the_next_commit`, `a_restore_of_a_few_seconds_is_noticed_by_the_jump_of_the_clock`,
  `neither_a_pause_nor_a_clock_that_drifts_or_comes_back_is_a_jump` and `the_position_moves_on_in_a_source_that_refuses_commits`.
- `postgres`: `the_stream_tells_the_time_before_a_commit_and_while_idle`.
- `ingest`: `the_gaps_of_one_long_outage_end_one_incarnation` and `a_busy_subscriber_that_is_behind_its_origin_has_no_gaps`.

## Second reading

The proof holds for what it claims, since the two requests and the servers' states are equal. It does not cover an offset that says more than a position, which is weighed above.

## Third reading

It broke the gap in three ways, each shown by a test.

- **A long outage made everybody refetch.** A quiet database has a gap between any two commits while nobody leads. Each began an incarnation, and 256 of them pushed out the one that clients held. This is mended.
- **A busy subscriber had false gaps.** Its commits have the publisher's times and kept the leader from committing anchors. If it was over a minute behind, each rare commit of its own began an incarnation. The leader now commits every 30 s regardless.
- **Progress has no time.** Writes to unsynced tables move the position on before the commit that shows the gap, and the old incarnation includes those positions. This is mended.
  Ending it at the last commit instead would have made every client refetch after an idle minute without a leader.

By reading alone: a fill ends at a commit, so none outlasts a gap unnoticed, and a leader that dies after beginning the incarnation leaves its row to the next.
A clock that jumps ahead and comes back hides gaps until it has caught up, or the leader changes. A successor that missed the last unsaved progress ends the incarnation too early, which costs those clients a refetch.

The argument against a hash holds for SSE. These other ways were weighed, and none is exact:

| idea | why it fails |
|---|---|
| Refuse an offset that is not a commit or a batch's end in this history. | Both futures start from one WAL position, so two first commits of equal size get the same LSN. Batches also end elsewhere after any change of leader. |
| Put a check value in the offset's second part. | An SSE client always sends `_0` there. |
| Give each response a handle or cursor of its own. | The proof needs only one client. Its stream is open at the snapshot, and in both futures the server writes a commit at P to it. Whether the client got A or B, it comes back with the same request, and no server can know which it got. |
| Begin an incarnation every few seconds. | The one in force at the snapshot goes on in both futures. It only shortens the window, and makes everybody reconnect. |
| Let a client that is ahead of the WAL end the incarnation for all. | It must come before the WAL has caught up, and any client could then make the rest refetch. |

It suggested that long polls and channels could be made exact without an index of all commits, if the offset named the client's own last transaction. [That fails too](#a-check-value-for-long-polls).

## Fourth reading

It read the two mends, ran nothing, and broke neither. `settled` is read before the incarnation's row commits, so every history that has the name agrees up to there. It is not saved, so each leader that takes over inside a backlog may begin one more incarnation.
The commit every 30 s leaves half of the minute for a slow one. A subscriber whose publisher's clock is over a minute ahead hides gaps of that length, like a clock that jumps ahead.

## Other evidence

With real processes and a library that moves Postgres's clock, a jump of 3 s began one incarnation on a busy database and one on an idle one, and nobody refetched. A pause of the node for 4 s began none.

What is left is a restore after which every clock goes on from the snapshot, until the client's position has been reused. Then all that the servers hold is the same in both futures, so the evidence must come from outside.

| evidence | why it does not do |
|---|---|
| A node's wall clock against Postgres's. | A node that was restored has the same stale time. One that was not remembers the commits, unless it was cut off throughout. Clocks that merely differ would end incarnations for ever. |
| The time in a client's `cursor`, or a new one in its offset. | A time from the undone future looks wrong only until the restored clock has caught up with it. That is just when its position, too, stops being beyond the end of the log, which already gets a 409. |
| Ending the incarnation further back once the clock does jump. | Nothing says how long before the jump the restore was, so every client would refetch at any jump. Those that had resumed would have been wrong until then. |

## A check value for long polls

**Tried: a proxy that adds a check value to each offset and cursor,** in front of a real node, with Electric's client 1.5.28 and ten commits a second. With long polls, all 118 requests brought the value back.
With SSE, none of 7 reconnections did. Each had a bare `<lsn>_0`, and the cursor from when its stream had opened. So the value can reach only long polls, and the protocol must go on accepting bare offsets from anybody.

Checking it is the larger problem, and that part was only reasoned through.

| the value names | what fails |
|---|---|
| The client's own last transaction. | A client whose first sync was in the undone future has none, and only reading its whole shape again could check it. For the others, a node that takes a client over must read the history since that transaction, which may be hours old or past retention. |
| The log's last commit at the offset. | This is exact. It needs the index of two billion commits a day, on a node that may have started after them. Channels would need it in each checkpoint, and our package in each offset that it makes up. |
| The same, checked only against the commits that a node has in memory, or one commit of each second. | It is sound, and would catch most long polls. It misses a client that comes late or to a new node, or one whose offset is within a second after the snapshot. |

The last of these is built, as below. The one before it would also catch clients of a node that has just started, but it cannot close the bug either, since SSE keeps it.

## The check value that was built

A serve node keeps the position and the time of about one commit in each 100 ms, and at most 65,536 of them (`check_values.rs` in `sv-serve`). A position's check value is a hash of the last of those.
Whether a commit is kept depends only on it and on the commit before, so nodes agree wherever they began, and through any change of leader. A node that does not remember that far back gives no value, and checks none.
A client that brings another value than the node's gets a 409, `restored`. The value can only order a refetch, so it cannot make an answer wrong.

**It is not in the offset.** `refetchUnfinished` compares PGlite's saved offset with `<lsn>_0`, so it would refetch at every start. An earlier build would answer such an offset with a 400.

- A long poll has it in `electric-cursor`, which is still a number of 63 bits. A client can keep its cursor while its offset moves on, so the cursor also has a hash of the handle and offset that it is for.
- A channel has it in each checkpoint, and the package sends it back in `open`. Earlier builds and packages ignore both fields.

**It still misses** [some SSE clients](#the-check-value-for-event-streams), a client that has saved only its handle and offset, and one that has had no long poll or checkpoint at its offset. It misses a node that does not remember the position, an offset within 100 ms of the first commit after the snapshot,
and one value in 32,768.

**Cost.** A node keeps up to 1 MiB more, and a checkpoint is 14 bytes longer. A long poll takes four more hashes, which was not timed. Nodes that have just started give other cursors than the rest, so a cache merges fewer of their long polls until two commits have come.

**Tests.** Two in `check_values.rs` of `sv-serve` compare two futures of a snapshot, and nodes of one history. Two in `protocol/check_values.rs` change the value that a long poll and a channel bring. No test restores a machine's memory.

## Reading of the clock

It only read the code and ran the existing tests, and found no false jump. A reading that waited in a queue or in a paused process only seems earlier, and the campaign moves only the nodes' wall clocks, which this does not use.
So no campaign covers a jump of Postgres's own clock, at which every client reconnects, and one with a provisional subset refetches.

A jump counts from the highest that the clock has ever stood against the leader's count. So a clock that has been put back, or has run slower than the leader's, hides a jump of that much more until the leader changes. So does a slow answer to the first question.

## Reading of the check value

It looked for two healthy nodes that differ at one position, and found none. So the check value stays.

**Run.** A cluster had two ingesters and four serve nodes, one of them of the build before. The load had prepared, streamed and split transactions, ones that net to nothing, truncations and migrations.
Leaders were killed, paused and wiped, serve nodes and NATS were restarted, and Postgres was restarted and crashed. Meanwhile new and old cursors were sent to nodes at random.
In two runs none of 32,800 got a 409, and with one bit changed 22,600 of them did. The rest met a node that had no value. No long poll was given the URL that it had come with.
In the second run none of 1,600 resumes of channels was refused. In the first 23 were, while the probe dropped the new handle of a first checkpoint. The tests with Electric's client, TanStack DB, PGlite, the package and nginx's cache passed.
The two tests in `protocol` fail without the comparison.

**Only read.** A promotion keeps the positions and times of the commits that it keeps. A lost log, or a node that starts afresh, empties the list. A forged cursor changes no state, and its 409 has a URL of its own.
A cursor from another place is taken for this one's once in 2³² times, and then costs one refetch. The value relies on every leader making the same log, as the store does.

## The check value for event streams

An SSE client brings no value for its offset, but it does bring the cursor from when its stream opened. That cursor now has the value of the position at which it opened, and that position too. A node checks it there.
So a stream that was opened, or opened again, in the future that the restore undid gets a 409. The older the snapshot, the more streams that is.

**It still misses** a stream that has been open since before the snapshot, which is the client of the proof above. The node must also remember the position at which the stream opened, so at most the last 65,536 commits that it kept.
To end every stream each minute would narrow the first, and make every SSE client reconnect that often. To put the value in the handle would reach saved offsets, but the handle would then change with each commit, and clients and caches take it for the stream's name.

**Cost.** An event stream's cursor is a number of up to 128 bits. Those of long polls are as before. An earlier build ignores a cursor that long.

**Test.** `an_event_stream_that_opened_in_another_history_is_told_to_refetch`, in `protocol/check_values.rs`.

**Second reading.** It was only read, and no false 409 was found. A node has no value for a position that it has not reached or has forgotten, and then checks nothing. A cursor that a client has rounded, or kept for another handle, no longer matches its own hash, and is ignored.
Caches do not store event streams.

# A restore with RAM is missed if only a client remembers what it undid

This bug is partly fixed, and still open.

## How it showed

[The page on the log](../../docs/log.md#what-it-cannot-notice) admits it. A client that saw the undone commits resumes, and keeps their rows.

## Cause

The client brings a handle and a position. Both were issued in a history that nothing on the servers remembers.

## Fix

**The usual case is fixed.** A leader commits an anchor every 10 s, and a restore takes the commits of some stretch of time out of the log. Once Postgres's clock is right, the next commit is therefore long after the one before it.
A leader that meets a gap of over a minute ends the incarnation before it (`Timekeeper` in `ingest/src/incarnations.rs`). The gap is in the log, so this works whether the ingester was paused, stopped, cut off or restored too, and no node's clock is involved.
If nothing was undone, no client is past that end, so a wrong clock costs a new handle and no refetch.

It still misses a restore that goes back less than a minute, and the positions that Postgres reuses before its clock is put right. Nor does it help if Postgres crashes before a leader has come.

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

So no exact fix exists within the protocol. One that gives up either SSE or the meaning of `lsn` is left to try.

## Cost

After a minute with no leader and no commit to a synced table, clients reconnect for a new handle. So they do if Postgres's clock jumps a minute ahead.

## Tests

- `ingest`: `a_restore_with_memory_is_noticed_by_the_time_that_it_undid` and `a_gap_in_the_commits_times_ends_the_incarnation_under_a_leader_and_for_the_next`.
- `ingest`: `known_issue_a_restore_with_memory_is_missed_if_only_a_client_remembers_what_it_undid`, in which the clock stands still, is expected to fail.

## Second reading

The proof holds for what it claims, since the two requests and the servers' states are equal. It does not cover an offset that says more than a position, which is weighed above.

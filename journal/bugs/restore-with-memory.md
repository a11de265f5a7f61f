# A restore with RAM is missed if only a client remembers what it undid

This bug is still open.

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

A new incarnation for every new leader would cover an ingester that was paused, stopped or cut off. It would not cover the case above, and it would make every client reconnect at every failover.

**What is left to try** is to make the two requests differ. The position that clients are shown could carry a few digits of a hash of the last commit's id and time, since Electric's client sends back whatever number it was given.
A node would then need that hash for any retained position, so the store would have to keep an index of every commit. That changes the protocol and the store's format.

## Cost

After a minute with no leader and no commit to a synced table, clients reconnect for a new handle. So they do if Postgres's clock jumps a minute ahead.

## Tests

- `ingest`: `a_restore_with_memory_is_noticed_by_the_time_that_it_undid` and `a_gap_in_the_commits_times_ends_the_incarnation_under_a_leader_and_for_the_next`.
- `ingest`: `known_issue_a_restore_with_memory_is_missed_if_only_a_client_remembers_what_it_undid`, in which the clock stands still, is expected to fail.

## Second reading

The proof holds for what it claims, since the two requests and the servers' states are equal. It does not cover an offset that says more than a position, so the bug has a fix left to try.

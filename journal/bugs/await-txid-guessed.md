# `awaitTxId` succeeded before the commit, or timed out after a restart

## How it showed

A first sync's `snapshot-end` claimed a transaction that was still open, once 128 later ids had been skipped. After a restart it called a committed one running.
Scripts: `engine/await-txid-succeeds-before-the-commit`, `engine/await-txid-times-out-after-a-restart`.

## Cause

The log names only commits to followed tables, and the node guessed about every other id: the last 128 were running, and older ones had ended, as had all from before a table joined.

## Fix

Nothing is guessed. A node asks the leader for a Postgres snapshot with the end of the WAL, and uses it once it has passed that position. A transaction is claimed if it had ended in a snapshot, or if the log has named it.
If the list of skipped ids would pass 512, later commits are not claimed until the next snapshot. A first sync waits briefly for that snapshot. If another such commit comes meanwhile, the rows are read just before it, so that a change names it.
So the error that is left is a timeout when Postgres cannot be asked, and never a false success.

## Cost

The first client of a node, and the first after a table joins or is migrated, waits for one query and for the stream to pass it. That is usually milliseconds, half a second if Postgres has unflushed WAL and is idle, and at most 5 s.
A node asks again at most twice a second, and only while ids are being skipped. The list in a first sync can be 6 KB, where it was 1.7 KB.
A first sync can be behind the head by as long as it has waited. There is a new call between nodes. An older leader refuses it, and first syncs then have no `snapshot-end` until the leader is upgraded.

## Tests

`protocol/snapshots.rs`.

### Tests that changed

`a_skipped_id_runs_until_it_commits_or_many_more_are_skipped` asserted the guess. `a_skipped_id_runs_until_it_commits_or_the_source_says_that_it_has_ended` replaces it.

## Second reading

A snapshot from just before a crash was believed once the new WAL had passed its position, so it claimed ids that Postgres then used again. It must now be passed within one incarnation.
A write after over 512 unsynced transactions was not claimed for half a second. A first sync now waits up to a second for a new snapshot in that case. Both have tests in `serve/snapshots.rs`.
The replaced unit test is stricter than the old one, which asserted the guess.
A third reader found the timeout for such a write that commits during that wait. Its test is `such_a_write_is_left_to_the_stream_if_it_commits_while_the_first_sync_waits`.
A fourth read that mend, and ran no new case. Its test is as strict as the known issue was: a write in the rows must be claimed, and now one that is not in them must not be.

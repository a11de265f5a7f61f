# A NATS replica that had kept lost records led, and the stores started afresh

A model's review of restores and failovers at `e2cbe868` found this. Its script is `history/nats-replica-keeps-lost-records-and-leads`.

## How it showed

A site was restored from backups, but one of three NATS servers kept its newer disk, and later led the stream. Both stores threw away their rows and history, and a client refetched, although two servers had the whole log. No undone row reached a client.

## Cause

[Such a replica](nats-replica-stays-behind.md#what-is-left) has undone records in place of some true ones. A reader rejected those, and then took the leader's word that the true ones were gone.

## Fix

If the leader lacks a batch that cannot have been trimmed, the reader has another replica elected, and asks again (`log/src/holes.rs`). It starts afresh only when two replicas lack the batch, when no other is up, or after eight elections.

## Cost

A hole that every replica has costs an election before a reader starts afresh. Saving pauses during it, and broadcasts do not. A NATS user that may not ask for an election waits about 20 s instead.

## What is left

The bad replica keeps its records until they are trimmed, so that stretch has only two good copies. Emptying that server's directory mends it.

## Tests

`a_reader_gets_from_another_replica_what_the_leader_lacks`, in `jetstream/tests/servers.rs`.

## Second reading

Another model read the change and found nothing. It did not test it on the real system.

## Why what is left is no wrong answer

[Every replayed batch is vetted](nats-replica-stays-behind.md) against the present history, whichever replica supplied it, so an undone record reaches no node. If the true one is missing, the reader asks another replica. If all lack it, the reader starts afresh, and its clients refetch from what Postgres has.

A model checked this as a sceptic at `4bf6f264`, by reading, and by the tests that read through the bad replica as a follower and as the leader. What is lost is redundancy: that stretch has two good copies, or one for a while if a repair is cut short. So the line is now among the needless refetches.

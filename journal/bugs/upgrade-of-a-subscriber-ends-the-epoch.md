# The upgrade of a busy subscriber's cluster made everybody refetch

A model found this in its second reading of [another fix](restored-subscriber-passes-the-proof-of-continuity.md). Its script is `second-reading/subscriber-under-load`, with `UPGRADE`.

## How it showed

Three nodes of `e2cbe868` were stopped and upgraded while their database applied replicated transactions. The new leader began a new epoch, so the stores started empty and every client refetched.

## Cause

The saved log ended with a replicated transaction that had its publisher's time. The new leader put a hash in that time, and its proof of continuity took it for another transaction.

## Fix

The proof also accepts the log's last transaction with the time that Postgres sent, provided that it was saved and not only broadcast.

## Cost

At that one start, the proof is no stronger than it was in `e2cbe868`. Otherwise this adds one chance in 262,144 that a restore goes unnoticed which only the hash would show.

## Tests

`a_log_that_an_earlier_release_ended_with_a_publishers_time_goes_on`, in `subscribers.rs` of `ingest`.

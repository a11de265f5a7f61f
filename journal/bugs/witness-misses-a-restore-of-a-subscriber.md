# A witness missed a restore of a subscriber

A model's review of restores and failovers at `e2cbe868` found this. Its script is `history/witness-misses-a-restore-of-a-subscriber`.

## How it showed

After a restore with RAM, a subscriber applied one of its publisher's transactions at the same position as before, but after other writes. A long poll kept the undone row, and was never told to refetch.

## Cause

A witness is a hash of the last commit's position and time, and that transaction had its publisher's time in both futures.

## Fix

Its time in the log now includes a hash of the commits before it. [The entry on the proof of continuity](restored-subscriber-passes-the-proof-of-continuity.md#fix) has the design, its cost and what is left.

## Tests

`a_replicated_transactions_witness_depends_on_the_commits_before_it`, in `subscribers.rs` of `ingest`.

## Second reading

In [the runs on a real subscriber](restored-subscriber-passes-the-proof-of-continuity.md#second-reading), clients moved between nodes and went back to old offsets across changes of leader. None without subsets was told to refetch.

# A new client waited 3 s for a paused store node

This is fixed. It gave no wrong answer.

## How it showed

With one store node paused, a change may take 3 s. In Kestrel at half its size, one took 3,015 ms, and at its full size 2.8 s.
In the first of those runs, exactly one client was not current for three seconds. The deliveries of over a second were all on one node, and all arrived about 3.2 s after the pause.

## Cause

That client was probably in its first sync. The run kept no trace of it, but the code and a test give the same time.

1. Its read went to the paused node, before its serve node suspected that.
2. The other copy refused the hedge, which it does if it lacks the rows. There is also no hedge when their budget is spent.
3. So the read waited for the pings of a first sync's connection to fail, which takes 3.15 s. The roster had found the node silent after about 1.2 s, but only later reads gained by that.
4. A first sync of one page says `up-to-date` at the position where it began. The changes of those 3 s came next, and Kestrel timed them from their commits.

The campaign does not count the time of a first sync, so it could not have seen this.

## Fix

When a store node goes silent, each read that is under way there is also sent to the other copy, which may fill its groups (`hedge` in `sharded.rs`). That used to happen only after 20 s.

The first call goes on, and the first page to come is used. So a node that is only slow, or cut off from NATS, loses no work, and no read starts again for ever. The other copy's errors are ignored, so this causes no refetch.
It happens once for each call, and not for a node that was silent already when the read began.

## Cost

If a working node is not heard for 1.2 s, the reads that it has just then are made twice, and their new groups may be read from Postgres twice. These reads are outside the budget for hedges.

## What is left

A store node that one serve node cannot reach, but that still announces itself, can hold a first sync for the 3.15 s. A first sync is allowed 10 s.

## Tests

[`silent_nodes.rs`](../../crates/cluster/tests/cluster/silent_nodes.rs), on a paused clock. Without the fix all three fail, and the first takes 3 s where it allows 1.5.
The model network's calls of bulk work to a paused node now take 3 s to fail, as real ones do, where they took 1 s.

With real processes, each of three store nodes was paused in turn, just before 15 first syncs of unread groups. The slowest took 3.15 to 3.17 s without the fix, and 1.0 to 1.2 s with it. Kestrel has not been run again.

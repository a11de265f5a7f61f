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

## Second reading

It found no wrong page and no stall, and changed no code. What was run was on the model cluster, with a paused clock, and those trials were not kept.

- **Pages.** 1,600 reads of every kind were checked, on two to five store nodes that were slow, paused or unheard at random. Half the clusters had rows of 5 MiB. All the reads ended, and all were exact.
- **Load.** With every store node unheard for two seconds in every four, each group was asked for exactly twice, however often that happened. A read of over 20 s asks three times, where it asked twice.
- **A charge can be lost.** The second read may be split between two nodes. If one has answered when the first call fails, its page is dropped and asked for again, and its fill does not count towards `source_bytes_per_user`.
  In the model a node answered three times and two were charged, where without the fix both of two were. It takes a paused node, so no user can cause it. It is one more way into the known issue of reads that are given up.
- **The tests.** All three fail without the fix. No older test makes a bulk call to a paused node, so the model's 3 s changes none of them.

The rest was only read.

- A refusal from the other copy is ignored only while the first call lasts. If that fails, the other copy is asked again and its refusal stands. A fill goes on when its reader gives up, so asking again reads Postgres no more.
- Both reads share one seat, and neither waits for it while it holds it.
- The roster's clock gains at most 0.5 s for each announcement, so one stall of a serve node makes nobody silent. A serve node has at most 544 reads under way, which bounds what is doubled at one moment.

# Updates beside a wide value are late on a busy machine (partly fixed)

## How it showed

`late/wide-values-delay-everybody` makes 2,000 updates a second beside a value of 100 KB that one client selects. It passed at `6a90f99`, and later failed on eight busy cores, with 2.1 s for an edit and 3.0 s for a move.
It also failed on idle cores, with 0.2 s for an edit and 2.0 s for a move.

## Cause

The corrections did not make it dearer. We ran a build of `6a90f99` and one of `3c7e024` with the shared rows, twice each in turn, on six cores with the data in memory and ahead of all other work.
All four runs passed. The engine took 12.9 and 13.0 s of processor time at `6a90f99`, and 13.1 and 12.7 s now.

The load is simply near what one node can take. Postgres sends 200 MB a second, and the script writes about 4 GB. The engine's time goes on copying, compressing and checksumming those bytes, and the store does its part on one thread.
When compilers took two thirds of the same cores, a move took 2.9 and 3.4 s, since it waits for the store, and an edit 0.6 and 1.3 s. On a disk that others were using too, they took 7.2 and 5.9 s.

A second cause made a short stall into a long one. A single process kept 32 MiB of broadcasts, which is 55 ms of this load. A store that stalled for longer had to replay the saved log.
It then waited for the log's disk, and checked and decoded each batch besides applying it. It could not return to the broadcasts while more than about 10 MB were unsaved, and up to 128 MiB may be.
In each run below in which a move was over 0.1 s later than an edit, the log had been replayed, or we had stalled the store.

## Fix

A single process now keeps unread broadcasts as a cluster's node does, up to 512 MiB, but only those of the last second. A huge transaction is still replayed from the disk. The store also makes room for a record of history before it encodes it. No format changed.

We ran the script on six busy cores and a shared disk, with the two builds in turn.

| | before | after |
|---|---|---|
| runs that replayed the log, of 9 | 2 | 0 |
| the slowest move in those 9 | 2.03 s | 0.53 s |
| the slowest edit in those 9 | 0.92 s | 0.53 s |
| the slowest move of each run, with two writes of history held for 0.3 s | 1.14, 0.67, 0.81 and 0.43 s | 0.32, 0.30, 0.30 and 0.40 s |

## Cost

A single process can keep up to 480 MiB more of broadcasts while one of its readers lags, and no more than one second of the log. The highest peak in these runs was 574 MB, against 557 MB before.
The process can grow by more than it keeps. With a stalled store and a backlog of wide values, the second reading below saw a peak of 901 MiB, against 236 MiB before.

## What is still open

The load still writes 600 MB a second. A disk or cores that cannot take that delay everybody, and a store that lags by about a second still replays the log.

The store's history has the unchanged value twice for each update, in the old row and in the new, and LZ4 cannot see that far back. Keeping it once would halve the store's work, and needs a new format of history, which would prevent going back to an earlier build. We built that in `eda1a075`, and undid it. It saves about a third of the writes, and was never shown to end the delay. But after one update of a row of over 48 KiB, an earlier build could not start on the disk.

## Tests

`a_reader_that_stalls_for_a_moment_among_wide_values_does_not_wait_for_the_disk` in the log's tests fails without the fix. A test in `heard.rs` checks the bounds on memory.

`wide_values.rs` in the store's tests is expected to fail: each update adds twice the value's size to the history. The delay itself needs a busy machine and 4 GB of writes, so CI does not show it.

## A second reading

It found no missed or repeated batch and no unbounded memory, and changed no code. It corrected the cost above.

We started release builds on a backlog, with the fix and without (`a2b0756`), once each. The table has the peak of resident memory, in MiB. To stall the store, we stopped the thread that writes its disk.

| backlog | store | before | after |
|---|---|---|---|
| a million rows of 430 bytes, 2,500 to a transaction | running | 152 | 160 |
| two million such rows, 4,000 to a transaction | running | 150 | 159 |
| four million narrow rows, 10,000 to a transaction | running | 187 | 194 |
| 8,000 updates beside a value of 100 KB, 8 to a transaction | running | 198 | 214 |
| two million rows of 430 bytes, 4,000 to a transaction | stalled for 4 s | 158 | 357 |
| 10,000 updates beside a value of 100 KB | stalled for 4 s | 226 | 841 |
| the same | stalled six times for 0.9 s | 236 | 901 |

In each run the live clients ended with Postgres's rows, without a refetch. After the stalls, so did a new client. Three seconds after the last run the process still had its 901 MiB, and after the one before it had 208 MiB. We did not find out why they differ.

The test of a million rows passed seven times of seven, with 271 to 298 MiB of its 400, and with up to three runs at once on six cores. Six of the reviewers' scripts that measure memory passed. So did 400 seeds of the simulation, but its nodes all have a network, so it does not reach the new rule.

We only read the following.

- The change decides only when the oldest broadcast is dropped. A follower checks each batch against its own mark as before, however it came.
- The bound counts a batch's decoded size as well as its encoded size.
- Broadcasts are dropped only when another arrives. A heartbeat does that four times a second, but while Postgres is away the process holds on to what it had kept.
- A transaction counts as huge once it has a middle part, which takes about 2 MiB. That part cuts what is kept to 32 MiB, so a store that is stalled just then replays the log, as it did before.

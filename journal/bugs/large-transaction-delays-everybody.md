# A very large transaction delays everybody (open)

## How it showed

Behind 2.5 million rows that concern nobody, other changes took 2 to 4 s (`late/large-transaction-delays-everybody`). On four cores that other work was also using, they took 7 to 17 s.

## Cause

It is ours, and not Postgres's. A client that read a slot of its own beside the engine, and threw the bytes away, was sent the commit within 0.1 s, since Postgres streams the rows while the transaction is open.

The engine sorts them meanwhile. But only at the commit does it merge, decode, compress and broadcast them, and only then do the store and the serve nodes see them. The log has one order, so every later commit waits.
In the slowest run the ingester reached the commit after 14.4 s, and the serve role 0.1 s later. In a profile of that stretch no function has a tenth of the time: copying, comparing keys, LZ4 and the store's index lead.

## Fix

There is none yet.

**Tried: cutting such a transaction loose.** The engine already drops a transaction's rows beyond 16 GiB, and makes the clients of their tables refetch. With that bound at 256 MiB, the ingester passed the commit in 0.4 s, and an edit of another table took 0.7 s.
But every client of the updated table refetched, although none of the rows was theirs, so the script's move never arrived as a change and the script still failed. The store also drops all that table's rows, and reads them from Postgres again.
For a million clients that is far longer than the delay it avoids, so we took it out.

**Tried: doing that work on several cores.** It published the same batches, and changed no format. One thread merged the runs, and others decoded, netted and compressed the parts. A follower that was behind had its next batches decoded ahead.
The store cut each 8 MiB into four slices, and wrote each to a segment of its own. It placed the rows of resident groups afterwards, on one thread. The tests of ingest, the log, the store and streamed transactions passed.

Each figure is one run on eight cores. Compilers used the idle time of those, and the rest of the machine was full. The test's memory is that of `large::a_million_rows_pass_in_bounded_memory_and_nobody_sees_half`, whose limit is 400 MiB.

| | an edit of another table | a move | the test's memory, MiB |
|---|--:|--:|---|
| before, on a slightly earlier build | 6.8 s | 7.9 s | |
| before, at `3c7e024` | | | 352 |
| without it, on a later build, with the compilers kept off those cores | 4.4 | 6.1 | |
| decoding, compressing and storing on several cores | 5.9, 4.8 | 5.9, 4.9 | 401 |
| netting and freeing too, in larger parts | 3.7 | 4.3 | 506, 590 |
| the same on two or three fixed threads, with less in hand | not run | | 397, 416, 438 |

We took it out. It was still late, and it broke the bound on memory. Most of the extra was memory that the allocator had yet to give back: with `MIMALLOC_PURGE_DELAY=0`, the build that took 590 MiB took 347.
The engine can set that only by an `unsafe` call, and it slows everything else. No stage was busy for half of the time in the last run, so idle cores would do better.
But the work came to about 5 µs a row, or 13 s of processor time for this transaction. Eight cores could thus reach 2 s only if nothing else used them.

That later build took 0.6 s for the edit and 0.7 s for the move behind 250,000 rows, beside the script's 5,000 commits a second.

**What is left to try** is to broadcast and store the sorted runs before the commit, and then let the commit name them. That changes the formats of the log and of the store's history, and every ingester would have to cut the same runs, which Postgres does not ensure.
Making the present path faster would only move the size at which it is late.

## Tests

Expected to fail: [`late/large-transaction-delays-everybody`](../../tests/known-issues/late/large-transaction-delays-everybody.mjs).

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

**What is left to try** is to broadcast and store the sorted runs before the commit, and then let the commit name them. That changes the formats of the log and of the store's history, and every ingester would have to cut the same runs, which Postgres does not ensure.
Making the present path faster would only move the size at which it is late.

## Tests

Expected to fail: [`late/large-transaction-delays-everybody`](../../tests/known-issues/late/large-transaction-delays-everybody.mjs).

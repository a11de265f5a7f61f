# Netting a transaction

**The problem.** Everything downstream assumes one change per primary key. Applied in order, a deferred swap (1→2, then 2→1) loses a row. A
million-row transaction must fit in bounded memory, and a new leader must be able to continue from the middle of it.

**Options.** Only the last was built, since the others are wrong rather than slow.

- *The first old row and the last new row of each key.* In the swap, key 2 gains a row before it loses its own.
- *A hash map in order of arrival, spilled by partition.* The order would depend on the memory setting, and two ingesters must agree on it.
- **Match rows by content, and sort by key.** Taking away a row that the transaction put there cancels out, and any other was there before.
  Sorted runs spill and merge to the same order as a sort in memory. A lone change skips all of it.

Matching by content has a trap: a migration in the middle of a transaction changes how one row prints. Dropped columns are
left out of the comparison. A rewrite of a table that the transaction has already written makes a new generation of it, and its clients refetch.

`cargo bench -p sv-ingest`: a million updates of 200-byte rows from a source that costs nothing, to a real disk and one reader, on one
thread. One run, with a load average of about 100 on 32 cores.

| rows to a transaction | time | peak heap, with the log's buffers |
|--:|--:|--:|
| 1 | 1.6 s | 35 MiB |
| 30 | 1.6 s | 32 MiB |
| 1,000,000 | 3.3 s | 64 MiB |

That is 620,000 transactions/s, over ten times what a walsender gives, so nothing here was tuned. Later commits do wait behind a
huge transaction, for as long as it takes to stream and merge.

**Fills** use the same idea as appends: nothing waits on a timer, and whatever queued up during one read goes into the next. In a test on
paused time, 500 fills that arrive over 100 ms take at most 9 reads of 50 ms. Only a move's watermark hurries the next batch. First syncs
come by the hundred each second, and can spare 10 ms.

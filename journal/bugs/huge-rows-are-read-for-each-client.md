# Huge rows are read again for each client (open)

## How it showed

`tried/sizes.mjs m20` makes five commits of rows of 20 to 80 MB, under 9 queries with 36 clients. Some have the 20 MB value in a subquery or in a window's order.
In a cluster on two cores, three queries had not caught up after 130 s. One query alone takes 1 to 3 s. No state was wrong.

## Cause

It is slow, and it ends. We ran it with the nodes' counters, and every client was exact after 115 s.

- The rows do not fit in the buffer, so their subscriptions catch up from the store. Each row fills a page, and the store sends all its columns, even for a query that needs only its key.
- Clients hardly share those pages: 254 pages took 244 cohorts and 498 reads. A cohort waits only 50 ms for a similar one, unless its clients are over 16 MiB of WAL behind. These values compress to almost nothing there, although a page takes seconds.
- In the first half minute the cores were too busy to answer pings in time, and 160 of 932 calls between nodes failed. Their reads began again. None failed after that, in this run or in two others.
- The hedges made no calls, since there was only one store node.

One client did begin again for ever, but by its own choice. The script's SSE client hangs up after 0.5 to 6.5 s, even inside a transaction, and took longer than that to parse the window's row.
The run of 115 s had a client that reads to the next `up-to-date` first, and parses each event once. With the original, all the others had caught up after about 160 s.

## What was tried

We let a request join a running cohort that has the same subscription and offset, if earlier pages had left both clients behind. The script then ran beside the build without it, on two cores each, with the patient SSE client.

| | pages | cohorts | every client exact after |
|---|---|---|---|
| without | 301 | 290 | 157 s |
| with | 324 | 281 | 135 s |

Two other runs without it took 115 s and 153 s, so that is no gain that we could show. Few requests have such a twin at the moment that they ask.
A client that joins can also need one more page, since the cohort's ends at an earlier position. We did not keep the change.

The larger saving is for the store to send only the columns that a plan needs, which changes what a read is. That was not tried.

## Tests

Four clients that asked a fifth of a second apart took 20 reads, and one took 5. [Lenses](../lenses.md) later needed equal requests to share an answer, so `clients_at_one_offset_share_their_slow_pages`, in the serve crate's `outages.rs`, now passes. The script was not run again.

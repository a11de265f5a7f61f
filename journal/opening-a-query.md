# Opening a query

## The problem

People navigate, so a screen opens and closes queries all the time. Each took a request and then a frame, with its token verified and its shape admitted twice. Each first sync also encoded and compressed rows that another had just been sent.

## Figures

They are the CPU time of one process with every role, in a release build without LTO, with eight clients on loopback and tokens signed by HS256. The table has 40 teams of 1,000 rows of 180 bytes, and each answer's rows were counted.
The machine had three or four times as much work as cores, and each figure is from one run. The last column also has other changes to the engine and the store. In the profile, verifying tokens had been only 3% of an opening.
The aims were 0.15 ms for an opening and 0.5 ms for the first sync, and neither is met.

| ms for each | before | one frame (`7453d15c`) | and shared runs and known tokens (`80867769`) |
|---|--:|--:|--:|
| Opening and closing a new query of one warm row | 1.35 | 0.77 | 0.62 |
| The same query again, whose subscription has lingered | 0.68 | 0.36 | 0.27 |
| A warm first sync of 1,000 rows with gzip | 5.2 | 4.9 | 2.1 |

A later measurement had 16 cores to itself, 800 users on their own channels, and eight requests at a time. Each query looks up one row by its id. The figures in brackets are from a second run on busy cores, so the gain is within the noise.

| | before [the changes for screens](screens.md) | after |
|---|--:|--:|
| A new query, ms | 0.32 (0.36) | 0.28 (0.39) |
| The same again, ms | 0.16 (0.15) | 0.12 (0.13) |
| 1,000 rows, ms | 1.17 (1.34) | 0.82 (1.18) |
| Growth of the process for each lingering subscription, KB | 1.4 (1.3) | 1.2 (1.4) |

Parsing and planning are 27% of a new query.

## One frame

A channel takes a shape with the offset `-1`, and sends its rows in the same write as the checkpoint that it joins. The read has a task of its own, since a channel is not polled while its client does not read, and would keep turns and memory that others wait for.
A result of over 64 KiB is refused, and is then read again for HTTP. The client remembers which kinds of query were too large. Its core knows nothing of this: any failure on the channel just asks HTTP. The tests that count first syncs now count `page` frames too.

What is left has no hot spot. A third of a repeated opening is the kernel, mostly switching threads, since a read passes from the session through two tasks to the engine, the store and back.

## Shared rows

In the profile of 1,000 rows, deflate was about a sixth, and encoding and copying about as much again. The cache of compressed transactions helped only in part, since it holds 4 MiB, and a page's last piece differs for each client.

| option | verdict |
|---|---|
| Keep the text of each group and version | The protocol sees no groups, and every change would have to reach the cache. Rejected on paper. |
| Keep pieces of 64 KiB | Users with different teams would never be cut at the same places. Rejected on paper. |
| **Cut runs by the hashes of their rows, and find each by its rows' bytes** | Nothing can be stale, and an edge can do it. The rows are still read and tested for each client. |

## What was not kept

`47464df9` parsed each text once. It put a lock in the core, and the profile gave parsing a tenth of a new query at most, so it was taken out untimed. A whole plan cannot be kept by its text, since values are folded into it.

Tokens are remembered for the node, and not for each connection, so an idle connection is no larger. A closed query's subscription already lingers for a minute. The client's `keep` stays zero, since a store would show the rows of closed queries.

## Second reading

A model that wrote none of this read it.

- **Runs were cut by the bytes of whole rows,** hidden columns included. So whether a response was chunked gave a hidden column's length, and a row with a long one was refused on a channel. Pages now drop those columns first. The end of a full page still depends on them, as it always has, and `SECURITY.md` now says so.
- **Counting `page` frames keeps the tests as strict as they were,** but `access.test.ts` and `restores.test.ts` had been left out, and could not have seen a refetch on a WebSocket. They count them now, and pass.

These guesses were wrong:

- *A `KeptText`'s address is reused.* Its entry is removed before its bytes are freed, and whoever looks one up holds those bytes.
- *Two dialects or lists of columns share a run.* No dialect changes a first sync's rows, and `Plan::format` covers all else that is written.
- *A remembered token outlives its expiry or its key.* The expiry is read at every use, and each reading of the JWKS forgets all tokens. The cache holds the old keys, so their address cannot be reused.

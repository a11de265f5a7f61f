# Subsets

**The problem.** TanStack DB's on-demand and progressive modes got a 400, and so did [39 of Electric's own tests](clients.md#electrics-own-tests). Electric answers each subset with a query on Postgres,
which would break our rule that the source's load does not depend on the number of clients. So a subset is read from the store, as a first sync with one more filter.
That left two decisions: at which position to read, and how to find the rows.

## The position

The obvious reply is the newest rows with the newest offset. It is wrong, because the client adopts the offset of whichever reply comes last, and its stream then skips changes to the rows that it already had.
[The documentation](design/subsets.md#which-position-a-subset-is-read-at) gives the five rules that replace it.

Each alternative is still built, as a stand-in in `subset-rules.mjs`, and `make test` shows the real TanStack DB ending with wrong rows under it.

| alternative | how it loses |
|---|---|
| Always answer with the newest rows and offset | A row is edited while a request has the stream paused. The edit is never delivered. |
| Read at the client's offset, and at the newest position if it has none | Two first requests are read on either side of an edit, and the later reply arrives last. |
| Return an offset from ten seconds ago, without a 409 first | One first request is held up for longer than that. With the 409, the client repeats it with the offset that it has by then. |
| Answer a provisional offset with the newest one | The stream skips the changes that it had yet to replay. |
| Send a true `database_lsn`, so that the client drops duplicates | An older reply overwrites a newer row, and the change that would repair it is dropped. |
| Answer a stale handle with 409, as the stream does | The client takes the new handle and keeps the old shape's rows. |

The rules cost a new client one more round trip, and a replay of ten seconds of its shape's changes. They cost a node no state: all that it needs is in the handle and the offset.

**The right offset was not enough.** Each subset restarts the client's stream. A client that asks from one offset five times in half a second blames a cache, and silently starts again from the present, which loses changes.
Rule 1 returns the same position every time, so a screen with five queries could trigger that. Each reply now spells its offset differently.

## Finding the rows

There are two places to look. The shape's own groups cost Postgres nothing once they are resident, but an on-demand shape is often a whole table. The subset's own filter, planned as if it were a shape,
reads only what it finds, but asks Postgres once for each key.

The first version (`57d165e`) used the subset's own filter where Postgres had an index for it, and otherwise scanned the shape into a heap. So every page of a list scanned the table, and a new key was read from Postgres
even when the store had the whole table. The present one (`59b83d0`) seeks in the shape's groups with the ordered read that windows use, and prefers them as soon as the store says that they are resident.

Both ran the benchmark once on a shared machine, with a table of only 50,000 rows so that the first could finish. [The results](results/subsets.md) have every run.

| | a scan into a heap (at `6c16b74`) | a seek |
|---|--:|--:|
| A page of 20, median | 159 ms | 0.8 ms |
| The very first page, which loads the table | 65 ms | 118 ms |
| 10,000 requests of all kinds once the table is resident, a second | 312 | 3,728 |
| Reads of Postgres for those | 2,169 | 0 |
| Peak memory | 197 MiB | 112 MiB |

The first version therefore failed the benchmark, which allows no read for resident rows. The seek's price is about 100 bytes for each row and order, which is why a shape of over 1.5 million rows
gets no order whose only use is to spare Postgres some small reads.

A client chooses a subset's filter, so it must not be able to use up a table's 64 arrangements. Subsets may bring a table to 16 with keys of any kind, and to 32 with keys of one column. After that they search the shape's own rows.

**What is still slow.** The first page of a list over a whole table reads that table from Postgres, which took 3.1 to 3.2 s for a million rows. Each new order then takes about a second to sort.
Filling an ordered arrangement one range at a time would avoid both, and has not been built. A filter that no index helps is tested on all of the shape's rows for each request.

## Electric's own tests

`client.test.ts` and `integration.test.ts` of Electric's commit `dc07a1e6c` ran twice, unmodified, from a copy outside this repository. The engine was one process with the code of `59b83d0`, on Postgres 18, with
`--insecure --allow-shape-deletion --page-bytes 8000 --cache-max-age 1s`. The machine was heavily loaded. The first file passed 104 and 105 of 113 tests, where [the earlier build](clients.md#electrics-own-tests) passed 70 and 66.
The second passed 25 and 24 of 35, as before. All 45 tests that mention a subset or a snapshot request passed both times.

These failed at least once. Most exist twice, for long polls and for SSE.

| test | | what it assumes |
|---|--:|---|
| should continually sync a shape/table | 2 | A new stream replays the shape's history. In one run it failed earlier, when a 105 ms sleep measured 98 ms. |
| should resync from scratch on a shape rotation | 2 | A new stream replays the shape's history. |
| should ignore updates/deletes for unseen keys until insert observed | 2 | The same. All six passed when the helper that counts the history was replaced by a pause of 400 ms. |
| should support forceDisconnectAndRefresh() to force a sync | 2 | A first sync ends at `0_0`. |
| should revalidate etags | 1 | The same. |
| should wait properly for updates on an empty shape/table | 2 | A first sync takes two requests. |
| should notify subscribers when the value changes | 2 | Two rows with random keys arrive in the order of their insertion. |
| should parse incoming data | 2 | An array of a domain stays strings. |
| should handle invalid requests by terminating stream | 2 | A syntax error has Postgres's wording. |
| should continue from same offset when recovering from error with onError retry | 2 | The client retries within 500 ms. |
| should return correct caching headers | 1 | The cache lifetimes are Electric's. |
| should chunk a large log with reasonably sized chunks | 1 | A transaction is split between responses. |

## The demo uses windows

The demo's endless list could have been `useLiveInfiniteQuery` over subsets. But such a client follows every change to its whole shape, keeps every page that it has loaded, and asks for all the rows again when one of them moves.
The demo keeps two windows instead, which run in opposite directions from one task, and replaces both as the reader scrolls. Because they share a channel, no task is ever in both or in neither.

# Electric's subsets behind a flag

At `2b732361`, ten of the eleven known wrong answers were in Electric's libraries, or in our package's guesses about them. [Our own client](own-client.md) removed the package's. This entry is about those that
need no package: four with subsets, two in `pglite-sync`, and an array that was split wrongly.

## Subsets

Electric's client lets a subset's reply move its stream's offset, and applies responses that it has aborted. [Five rules](subsets.md) on the server close most of the races that follow. Each that is left
comes down to two histories of the client that send the same requests, so a node cannot answer both rightly: [one](bugs/first-subsets-miss-a-change.md), [two](bugs/response-reaches-a-paused-stream.md),
[three](bugs/provisional-mark-dropped-early.md), [four](bugs/progressive-duplicate-key.md).

| option | verdict |
|---|---|
| More rules | Those entries record the attempts. Each narrowed a race, and cost a round trip or a refetch. |
| A warning | The default stays wrong. |
| Delete subsets | It leaves no way to upgrade for an app that uses them, and the engine's part is what a narrowed query will need. |
| **Refuse them unless the operator gives `--electric-subsets`** | Chosen, in `44c5656e`. The default is exact, and going on takes one flag. The code is frozen. |

The flag is one test, after a request has been authorized and parsed. The rest of the machinery stays on without it, such as the marks on handles. A client that loaded subsets before the flag was
removed still has those marks, and must be treated as before.

**Can a wrong answer be reached without the flag?** Each of the four needs rows that came in a subset's reply. `log=changes_only` and `offset=now` alone give a stream with one loop of requests and one source of offsets.
The remaining worry was the refusal itself: an on-demand collection still receives its stream's changes, and could pass those few rows off as a query's result. It does not. In TanStack DB 0.9.2 the live query
goes to `error` with our message, and stays there through changes, killed nodes and a refetch. `ecosystem.mjs` pins that, and a protocol test tries every form of subset from every kind of offset.

**A wrong guess:** we expected progressive mode to recover once its full sync had ended, and first wrote the test that way. Its query stays failed too. So the changelog names both modes.

The expected failures for these races are kept, and were for a while named `risk_`. The one for a refetch that overtakes a reply ran on the old package's scripted node, and went with it, until [it was restored](eased-tests.md).
Tests, the benchmark and the fault campaign that ask for subsets pass the flag, and are otherwise unchanged. The ecosystem tests now run without it.

## `pglite-sync`

It saves its stream's offset apart from the rows that came with it. [Both fixes that we built in the node](bugs/pglite-after-a-cut-response.md) made a rightly configured PGlite lose rows. We considered refusing it, since its requests
differ from those of newer clients. But they differ only as those of any older Electric client do, and it is exact until it is closed or cut off at a bad moment. So it is unsupported and not refused.
Its lifted positions stay, and `ecosystem.mjs` still runs it. Its three known-issue scripts are deleted, and [the adapters' entry](adapters.md#where-the-old-scenarios-went) says where their scenarios went.

## Arrays with another separator

Electric's client splits any column with `dims` at its commas, so two boxes arrived as seven fragments. Postgres separates an array's items by the element's `typdelim`: `;` for `box`, `:` for PostGIS's types, and anything for a type of one's own.

| option | verdict |
|---|---|
| A list of names in the schema header | It misses a type of one's own, and an array of a domain over `box[]`. |
| A `delimiter` field in the catalog and the header | A change to a saved format, and Electric's client would ignore it. |
| **`describe_type` does not look inside such an array** | Chosen, in `d5c50258`: one condition in SQL. The column is `_box`, with no `dims`, which Electric's client leaves as text. Our client splits the three known ones. |

A saved catalog needs no migration. The ingester describes every table again when it connects, and one that differs leaves and joins again. On a data directory that `2b732361` had written, the table with a `box[]` got a 409,
and another with an `int[]` did not.

# Electric's subsets

**Subsets [have been removed](../subsets-removed.md).** This page describes them as they were at `4bf6f264`.

Electric's client can follow a shape's changes, and load rows only when a screen needs them: "the tasks of project 7", or "the next 20 by rank". Each such request is for a **subset**, which Electric calls a *subset snapshot*.
TanStack DB's on-demand and progressive modes are built on subsets, as are `requestSnapshot` and `fetchSnapshot`.

**Subsets are off by default, and get a 400,** because that client can then show wrong rows. Use [our client or its TanStack DB adapter](../../docs/adapters.md#tanstack-db), with a query for each screen, or a [window](../../docs/queries.md#windows). If you cannot move yet, start every serve node with `--electric-subsets`.
The code for subsets is frozen.

## What the flag risks

These are races inside Electric's client, and no node can tell that one has happened. Each needs the reply to a subset, so none can happen without the flag, even with `log=changes_only` or `offset=now`.

| what goes wrong | when |
|---|---|
| [The client misses a change for good.](../bugs/response-reaches-a-paused-stream.md#what-is-open) | Its stream applies a response between its requests for two subsets that are both open. That takes a `fetch` that answers after an abort, a listener that awaits something, or a client as old as 1.5.25. A node [repairs this](#a-response-that-arrives-during-the-pause), unless the client has never had a 409 for the shape or uses an event stream, the second subset is read ahead, or the response outlasts its pause. A `fetchClient` of yours must pass on `init.signal`, and call `init.signal?.throwIfAborted()` after its last `await`. |
| [The client misses a change for good.](../bugs/first-subsets-miss-a-change.md) | Another stream of the same shape in the page puts their shared `expired_handle` back, while both a first request and another's reply are delayed. That takes a second 409 for one handle that is over `--subset-rewind` late, or a stream that blames a cache. |
| [The client keeps rows from before a refetch.](../bugs/provisional-mark-dropped-early.md#reading-of-the-hash) | The refetch comes while a reply is on its way, and the stream was paused and resumed during a listener. |
| [A progressive query fails with a duplicate key.](../bugs/progressive-duplicate-key.md) | Two subsets overlap, a row changes between them, and one was sent before the first page of the first sync had come, or while the stream was catching up after the last. |

The tests whose names begin with `known_issue_`, in `start.rs` and `provisional.rs`, show all but the third, which is in `electric-subsets.test.ts`. [The rules have lesser limits too](#what-the-rules-do-not-give).

## How they are answered

sharedview answers a subset from its *store*, which is its own copy of the rows in use, as they were just after one commit. That commit's LSN is the subset's *position*. Postgres is read only for rows that the store does not have yet, and then once for all clients.

| | a subset | a [window](../../docs/queries.md#windows) |
|---|---|---|
| Who chooses the filter and the order | The client, within its shape | Whoever defines the shape |
| How it is kept current | The client receives **every** change to the whole shape, and applies them itself. | The client receives only the changes to its first rows. |
| When a row drops out of the first 50 | The client must ask for more. | The engine sends the next row. |
| Use it for | Queries that the client composes, on a shape that changes slowly enough to follow | Feeds and lists, on a shape of any size or rate |

## With TanStack DB

```js
const tasks = createCollection(electricCollectionOptions({
  syncMode: 'on-demand',
  getKey: (task) => task.id,
  autoIndex: 'eager',
  defaultIndexType: BTreeIndex,
  shapeOptions: {
    url: 'https://sync.example.com/v1/shapes/my_tasks',
    headers: { Authorization: `Bearer ${token}` },
    params: { replica: 'full' },
    onError: () => ({}),
  },
}))

const { data, fetchNextPage } = useLiveInfiniteQuery(
  (q) => q.from({ task: tasks }).orderBy(({ task }) => task.rank, 'desc'),
  { pageSize: 50 },
)
```

- **`replica: 'full'` is optional.** By default an update carries only the columns that changed, which is no use to a client that has never loaded the row. So once a client has loaded a subset, it is sent each update as an `insert` of the whole row.
  With `replica: 'full'` updates stay updates, which matters if your `awaitMatch` looks at the operation.
- **Retry a reply that is cut short.** The client retries a request that fails, but not a subset whose body ends early, as when a node dies while sending it. [This `fetchClient`](../../docs/from-electric.md#what-is-not-supported) makes it do so.
- **A list that changes can load the whole shape.** When a row of an ordered query is deleted or changes its place, TanStack DB (0.9.2) asks again for every row that matches the query, with no limit.
  The result is right, but for a large list that changes often, use windows, as [the demo](../../examples/boards/web/Column.tsx) does.

## The request and the reply

A request repeats the shape, with the client's `log`, `offset` and `handle`, and adds any of these. A POST has them in a JSON body, without the prefix, and can be longer than a URL.

| parameter | |
|---|---|
| `subset__where` | A filter in [the same language](../../docs/queries.md) as a shape's, without subqueries. |
| `subset__params` | The values of its `$1`, `$2` and so on, as JSON: `{"1":"7"}`. They are separate from the shape's. A JSON number keeps all its digits. |
| `subset__order_by` | Columns, each with an optional `COLLATE`, `ASC` or `DESC`, and `NULLS FIRST` or `LAST`. The primary key breaks ties. [Ordering text](../../docs/queries.md#ordering-text) may need a library. |
| `subset__limit`, `subset__offset` | Either needs an order. The rows that an offset skips are still read, so page by a filter on the order's columns, as TanStack DB does. |

```
GET /v1/shape?table=tasks&log=changes_only&handle=H&offset=O&subset__where=rank<$1&subset__params={"1":"700"}&subset__order_by=rank DESC&subset__limit=20

{"metadata":{"xmin":"771","xmax":"771","xip_list":[],"database_lsn":"0","snapshot_mark":52077,"position":"29176583"},
 "data":[{"key":…,"value":…,"headers":{"operation":"insert",…}},…]}
```

`data` is exactly the shape's rows that match the subset at `position`. The reply is one JSON object however large it is, and is streamed in bounded memory. A mistake in a subset gets a 400
with the error under `subset`. A window has no subsets.

## A subset can only narrow its shape

The shape comes from your proxy or your file of [named shapes](../../docs/permissions.md), and the subset comes from a client that you do not trust. So the two are never joined into one SQL text.

- The subset's filter is tested only on rows that the shape has admitted. Not even an error, such as a division by zero, can reveal another row.
- It can name only the columns that the shape returns, and those in `queryable_columns`. Any other column gets the same error as one that does not exist.
- A part that is given both in the URL and in the body is refused, so a client cannot override a limit that your proxy has added.
- The rows that a subset makes the engine read from Postgres by keys of the client's choice count towards that user's [`source_bytes_per_user`](../../docs/permissions.md#limits).

`crates/sharedview/tests/protocol/attacks/subsets.rs` attacks these.

## Which position a subset is read at

You need this section only if you write a client or change the engine.

With `log=changes_only`, Electric's client pauses its stream, adds the reply's rows to its own, and **goes on from the reply's offset**. It can have several requests open, and keeps the offset
of whichever reply comes last. If that offset were later than the position of any rows that it holds, those rows would miss changes for good. Five rules prevent that.

| | rule | what goes wrong without it |
|---|---|---|
| 1 | If the client has an offset, the subset is read at that position, and the reply leaves the client there. | The stream skips the changes that were committed while it was paused. |
| 2 | A client that has no offset yet is given a *start* for its stream by [two 409s](#a-clients-first-subsets), before any of its subsets is read. The subset is then read at the end of Postgres's log, and the reply has the start as its offset. Until the stream has answered, later subsets get the same offset. | Two first requests are read at different positions, and the rows of the earlier one miss the changes in between. With the rule, the stream replays those changes. |
| 3 | Rows can be read ahead of the offset: under rule 2, or when the store has only just begun to keep the table by the subset's key. The reply then makes the offset *provisional*, by [ending the handle in `.ahead`](#replies-with-no-handle). The stream's next response goes on to the end of Postgres's log, so that it passes every reply, and is a 409 if Postgres has restarted since the handle was issued. | The client is up to date with rows from two positions, or keeps rows that a restore has undone. |
| 4 | `database_lsn` is always `"0"`, which stops the client from dropping changes that it takes for duplicates. `xmin`, `xmax` and `xip_list` say which transactions the rows include, for [`awaitTxId`](../../docs/from-electric.md). | An older reply that arrives late overwrites a row, and the client drops the change that would repair it. |
| 5 | A stale handle never gets a 409. The reply has the same handle, and the stream is then told to refetch. | The client adopts the new handle, and keeps its old rows. |

With `log=full`, as in progressive mode, the client does not adopt the reply's offset, but the subset is still read at the client's offset, so that it agrees with the first sync and with other subsets. If its own key is newer than that, it is found among the shape's rows. It gets a 400 if their group is too large and the next key is not old enough. With `offset=-1` it is read at the newest position.

`subset-rules.mjs` forces each race with the real TanStack DB. It must end with Postgres's rows against the engine, and with wrong rows against a stand-in that lacks the rule.

### Replies with no handle

Electric's client keeps its own handle or offset if a reply's `electric-handle` or `electric-offset` is empty. The engine relies on that only for a client that sends `expired_handle`, which must do the same. A proxy must pass those empty headers on.

A reply that was read at the client's offset has an empty handle, so it cannot remove the mark of a reply that it overtakes. Its offset gets a 409 with any other handle. Every reply that does have a handle marks it. That includes the first, which [changes the handle](#with-tanstack-db), one that is asked [while changes are due](#a-response-that-arrives-during-the-pause), and all replies to a client that sends no `expired_handle`.

### A response that arrives during the pause

The client pauses its stream by aborting its request, but applies a response that comes all the same. Two subsets can then be asked from different offsets, and the reply with the later offset can come last.

- A marked handle also has the position of its reply's offset, as in `.from123.ahead`. If a subset's offset is later than that, the stream goes on from the earlier one, and repeats that response's changes.
- That needs a first reply with a handle. So a stream whose replies [may have none](#replies-with-no-handle) is first sent an empty response, whose handle ends in `.due`, and gets its changes when it asks with that. A subset that is asked with that handle is provisional. An event stream is sent no such response.
- The client does not abort a page that it has fetched ahead. So with `log=changes_only`, a page that is not the last has `electric-snapshot: true`, which stops version 1.5.28 from fetching ahead. Version 1.5.25 ignores that header.

That does not cover a second reply that has a handle, a response that outlasts the pause in which it was aborted, or an event stream. See [what the flag risks](#what-the-flag-risks).

### A client's first subsets

A node cannot tell which requests come from one client. But when a request that has a handle gets a 409, Electric's client names that handle as `expired_handle` in all its later requests. The engine uses that to learn whether the client may have begun to read.

| the request has | the answer |
|---|---|
| no handle | A 409 whose handle *offers* a start, and records the request's `expired_handle`. |
| an offer, and the same `expired_handle` | A 409 whose handle *confirms* that start. The client's `expired_handle` is now the offer. |
| an offer, and another `expired_handle` | A 409 whose handle says that the offer was *late*. |
| a confirmed start | The rows, with that start. |
| a late handle | The rows, with an empty handle and offset. The client keeps the start that another reply gives it. If none does, its stream is told to refetch once. |

So every start that the client can adopt was chosen before its first rows were read, however long any request or reply takes, and however far apart the nodes are.
These first subsets ask Postgres where its log ends, so they get a 503 while it is down.

A client that does not send `expired_handle` gets its rows with the handle `no-start`. Its stream is then told to refetch once, and it reads its subsets again at the position that this 409 names.
A client of your own can avoid all of this by asking for `offset=now` without a subset first.

### What the rules do not give

- **A client with subsets is not at one position until its stream has answered them.** Its first subsets are read at different positions, and so is one for which the store begins a new key. At the stream's next `up-to-date` its rows are exact.
- **Two streams of the same shape in one page share their `expired_handle`.** A 409 of one can make the other's offers late, which costs that one a refetch. A request that has an `expired_handle` is offered a start from `--subset-rewind` (10 s) ago, in case that parameter [has gone back](#what-the-flag-risks).
- **A client with a provisional offset refetches if Postgres restarts or is promoted,** even if nothing was lost. It may hold rows from a later reply than the one whose offset it kept, so the engine cannot prove that all its rows survived. An offset is provisional only until the client's stream next answers. What counts is a restart since the stream last answered. A subset that is read at the offset does not make it provisional, unless [the reply has a handle](#replies-with-no-handle).

## What it costs

The stream's first request from a provisional offset asks Postgres where its log ends, and gets a 503 while that is down. All such requests share at most 100 small queries a second.

With `log=changes_only` and an `expired_handle`, each delivery by long poll takes two requests, and so one more round trip. So does each page of a catch-up, which the node reads twice. Event streams pay that only while they catch up. It also has these effects:

- `forceDisconnectAndRefresh()` waits for one response, so it returns before any changes that are due. Wait for `up-to-date` or a transaction's id instead. TanStack DB calls it before a subset, whose rows may then lack those changes until the stream goes on.
- A subset that is asked between the two requests makes the offset provisional. The stream's next response then has the whole backlog, and needs a long enough gap between subsets.

The engine finds a subset's rows in one of two ways, and the rows are the same in both.

- **In the shape's own rows,** if the shape is small or the store already has it. The store seeks by the subset's order, or by an indexed column that its filter narrows. Postgres is not read.
  Each order takes about 100 bytes of memory for each row, within `--sort-bytes`.
- **By the subset's own filter,** if the shape is large and Postgres has an index for that filter. Postgres is read once for each key, such as a project, and the store keeps those rows current from then on.
  The time that this takes could show how many rows other users have. So if the shape uses a token's claims, it is done only where the shape scans its table anyway.

The second way stays in use for a very large shape, even once the store has it: one of over 1.5 million rows, or one that is found by over 256 keys. A key that nobody has asked for then costs Postgres one read.

A subset that has no indexed filter, such as the first page of a list, makes the store read the whole shape from Postgres, once. A filter that no index helps is tested on every row of the shape, each time.

These figures are for one process and a shape that is a whole table of a million rows, with 8 clients and about 120 writes a second. They are the range of three runs, on a machine
that was shared with other work. Every answer was checked against the table at its position. `cargo bench -p sharedview --bench subsets` repeats them.

| requests | median | 99th percentile | reads of Postgres |
|---|--:|--:|--:|
| 500 for a primary key that nobody has asked for | 5.2–5.5 ms | 25–34 ms | 330–367 |
| The same 500 again | 0.7–0.8 ms | 4.7–5.2 ms | 0 |
| 500 for a project of 50 rows that nobody has asked for | 7.9–9.2 ms | 25–32 ms | 314–323 |
| The same 500 again | 1.1–1.4 ms | 2.4–6.1 ms | 0 |
| The first for a page of 20 by rank, which loads the table | 3.1–3.2 s | | 1 |
| 500 other pages | 1.3–1.5 ms | 5.9–6.3 ms | 0 |
| With the table loaded, the first of each kind, for which the store sorts it in new orders | 1.0–1.2 s | 1.2–1.3 s | 0 |
| **Then 10,000 new ones: by key, by project, and pages** | **1.7–1.8 ms** | **9.7–10.6 ms** | **0** |

There are fewer reads than requests in the first and third rows because keys that are asked for together are read together. The process's memory peaked at 667 to 692 MiB.

[The journal](../subsets.md) says what else was tried, and has [every run](../results/subsets.md).

## `pglite-sync`

`@electric-sql/pglite-sync` 0.6.3 loses changes by bugs of its own, with any server, and no server can tell that it has. Use [our PGlite store](../../docs/adapters.md#pglite) instead.

| when | what `pglite-sync` does | the result |
|---|---|---|
| A response is cut short | It stops for good. With an `onError` that retries, it starts again from `offset=-1`, and ignores the rows that it is sent. | It never gets the changes in between, but gets later ones. |
| Two of its transactions wait for the database, and it is closed between them | Each saves the offset that the stream has when it runs, so the first saves the second's. | It resumes without the second's changes. |
| It is closed between the pages of a refetch | It has saved the offset of pages that were only in memory. | It resumes without those rows. |
| A refetch comes while one of its transactions waits | It empties the table, and then writes that transaction's old changes. | It keeps old rows, or fails to write the new ones. |

The engine does not refuse it. If you must keep it for now, give it no `onError`, and this `fetchClient`, which cures the first case only:

```js
async function fetchClient(...request) {
  const response = await fetch(...request)
  return new Response(await response.arrayBuffer(), response)
}
```

## `awaitTxId`

TanStack DB's `awaitTxId` waits until the changes of a given transaction have reached the client. Get the id inside the transaction that writes, with `SELECT pg_current_xact_id()::xid::text`, and return `{ txid }` from the collection's handler.

Every change carries the id of its transaction. So does a row that entered or left the shape because of a subquery. As with Electric, a live client never hears of a transaction that changed none of its rows and columns, so leave `txid` out for such a write.

If a write committed before a client's first sync or refetch, it is already among the rows, and the `snapshot-end` message confirms it. Electric gets that message's transaction ids from a Postgres snapshot.
sharedview combines the commits that it has received with a Postgres snapshot from a little earlier, so it never confirms a transaction that is still open or whose changes the rows lack.
A node asks for such a snapshot at its first sync, after a table has joined or been migrated, and whenever many transactions have gone by that it has not seen commit.

If over 500 transactions that changed no synced table get their ids just before a write, it cannot be listed until the next such snapshot. A first sync that is being answered then stops just short of that write, and its changes name it.

**`awaitTxId` can time out** if the engine is unreachable for 5 seconds, if Postgres could not be asked, or if the node is over a second behind it. The client's rows are right, so do not report that as a failed write.

## Positions after a restore

A restore, or a move to another server, can put the end of the log before a position that a client has seen. `pglite-sync` saves the last `lsn` that it applied, and applies nothing below it, even after a refetch.
So the handle in such a 409 ends in `.lift` and a number. If the client starts again as `pglite-sync` does, with `log=full`, an `expired_handle` and no `cache-buster`, its handle keeps that ending.
Every `lsn`, `global_last_seen_lsn` and offset on its stream is then that number plus an eighth of the true position, until the true position is greater. They still increase, and `<global_last_seen_lsn>_0` is still a valid offset.
A later refetch keeps the number if it is still enough. Every other client is sent true positions.

## Electric's own tests

We ran the two main test files of Electric's TypeScript client against sharedview, unmodified and with subsets on, twice. Of their 148 tests, 129 passed in each run. **All 45 that ask for a subset passed in both runs.**
In all, 21 tests failed in one run or both. Each of them assumes something about Electric's server, or about timing:

| tests | what they assume |
|--:|---|
| 6 | A new client is sent the shape's whole history, and not its current rows. A helper that they share waits for a write by counting that history. They passed when we replaced the helper with a pause. |
| 5 | A first sync takes two requests, or ends at the offset `0_0`. |
| 2 | A first sync has its rows in the order in which they were inserted. |
| 2 | An array of a domain type arrives as an array of strings. |
| 2 | A syntax error has Postgres's wording. |
| 2 | The client retries within 500 ms. In fact it waits for a random time of up to a second. |
| 1 | Responses have Electric's cache lifetimes. |
| 1 | A transaction of 35 KB is split between responses. |

[The journal](../subsets.md#electrics-own-tests) names each test, and says how we ran them. We ran Electric's tests of caches, React hooks and `MultiShapeStream` only
against [an earlier build](../clients.md#electrics-own-tests). None of those asks for a subset.

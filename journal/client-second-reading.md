# A second reading of the client

A reader who had written none of [the client](own-client.md) or [its adapters](adapters.md) wrote down how each mechanism might break, and tried it. The reader was a model.
A program written from the design's names alone, against the packed package, worked at once over both transports. No guess found a wrong row in the five rules. The faults were all at their edges: in what a listener may do, in who the user is, and in who owns a store.

## Guesses that were right

Each has a test that failed before its fix.

| guess | what happened | fix |
|---|---|---|
| A proxy that knows its user by a cookie, and a first sync under way at `refresh()` | The response brought the former user's rows *and* ticket, so nothing disagreed. The rows were live for half a ticket's lifetime. | `refresh()` begins every proxied query again that is not a member. |
| The same, with a renewal under way | `refresh()` shared that request, and took its ticket for the new user's. | An answer from before a `refresh()` is dropped. |
| A client is closed, and the next opens its store without waiting | The old one's last write came after the new one's `load`. The new one then never saved, and PGlite kept the former user's rows. | [The later client takes over](#who-owns-a-store). |
| A client is closed under React or TanStack DB | No listener was told, so both went on showing the rows as live. | `onClose`. Calling the queries' own listeners would surprise an app that expects silence after `close()`. |
| A listener closes a query and opens it again | The new one was ready at once, and then the queued close emptied it. `await ready` gave no rows. | A queued close is skipped if the query is in use again. |
| A listener replaces a query that has failed | The new one's `ready` rejected with the old error. | It does not report an error from before it was opened. |
| A denied query, and a new token that came for a checkpoint or a request | It was not retried, since only the renewal's timer compared tokens. | Any new token counts, at most once in 10 s. Without that bound, two denied queries and tokens with a nonce would retry each other for ever. |
| A body that neither ends nor heeds the abort | The query was loading for good. An old script had shown that Node 20 does this. | The read is raced against the abort. My first version left a timer running, which the stories' check at their end caught. |
| A restore with memory that undoes over 1 GiB of log | The node answers 400 for such an offset, and the query failed for good. This was read in the node's code, and tested against the model. | A refused offset is a refetch. |
| A node that can send only heartbeats | Queries stayed `live`. | They are `behind`. Idle channels on a real node got no heartbeat in 22 s, so this does not flicker. |
| A store that fails for long | The waiting delta kept a record of every row that had come and gone. | It keeps none. It still has one for each query that has. |
| A patient query opens or closes during a refetch | The timer was not set again. | It is. |
| A new primary key under which another row has the same key | PGlite kept the former row. | It is deleted by the former key. |
| An enum called `bool` | `maybe` was parsed as `false`. | The node calls it `user.bool`. |
| A wrapper of `WebSocket` without `OPEN` | No frame was sent after the first. | The client has the constant. |
| A table of 400 columns | Node's `fetch` refuses a header of over 16 KiB, and the error said only "fetch failed". | It now gives the cause. Such a table still needs `columns`, or `--max-http-header-size`. |

## Guesses that were wrong

- **Shared rows would go stale across a migration.** Six clients followed six overlapping queries, two of them windows, with cut pages, cut sockets, slow stores and reopenings. The migrations added, dropped, swapped and retyped columns, changed the primary key, truncated, and added and renamed labels.
  Three runs judged 27,000 states through 114 migrations, and none was wrong. An earlier run did report thousands. My `ORDER BY … id` had ties once `id` was no longer the key, so Postgres's own order was arbitrary.
- **Some value would be misread.** Arrays of domains, composites, ranges and `bytea`, `attndims` of zero, a byte order mark, columns called `constructor` or in Japanese, and a `numeric` key that changes from 1.0 to 1.00 were all right. A number in `json` is rounded as `JSON.parse` does, which is documented.
- **A client with only a cursor would wait for ever after a restore to a shorter log.** The node notices.
- **A saved query with no ticket yet would be a malformed frame.** It gets a 401. But a proxy that hangs then holds up the other saved queries for 10 s. I wrote a fix and dropped it, since a proxy that takes 3 s to start would then cost a whole refetch.
- **A process would not exit after `close()`.** It did within 0.1 s, with requests under way.

## Who owns a store

| way | verdict |
|---|---|
| The first to write keeps it, as before | It is the closing client that writes first. |
| `load` takes a lock, or writes an owner's number | Every store would have to do it, and merely reading a store would shut its client out. |
| A new client waits for those that are closing | It works only within one page, and a store that hangs would stop all others. |
| **If its first write fails, a client reads the store again, and replaces what is there** | Chosen. It needs nothing new of a store. A client that has written once never does it, so two cannot take turns. |

Of 40 random changes of user on one PGlite, four checks were wrong without it, and none with it. A store whose `load` never ends still stops its client, since a time limit would give up on a large one.

## Sort keys

Every client of a window gets [sort keys](../docs/protocol.md#sort-keys), and Electric's ignores them. These are for a first sync of 50 rows, from release builds of `2b732361` and `e876bb35`, on three cores of a busy machine.
The time is the node's processor time, as the median of three runs of 1,500 uncompressed requests, or of 300 in the last line. The runs differ by up to a factor of two, and the builds differ in more than the keys.

| order | bytes before | after | with gzip before | after | µs before | after |
|---|--:|--:|--:|--:|--:|--:|
| a timestamp | 15,149 | 17,042 | 2,926 | 3,488 | 153 | 220 |
| 37 bytes of text, in `"C"` | 15,150 | 19,090 | 2,980 | 5,008 | 127 | 133 |
| the same in `sharedview.unicode` | 15,150 | 22,090 | 2,980 | 6,659 | 140 | 287 |
| 990 bytes in that collation | 55,950 | 192,440 | 1,973 | 6,454 | 200 | 3,000 |

So a usual order costs up to 3 µs a row, and a long text about 60 ns a byte. A change's key is made once for all clients. The engine refuses to order a text of over 1 MiB, and five of that size held up a node's other requests for 73 ms at most, against 7 ms before.

**They stay on for everybody.** A parameter that asked for them would have to pass through every app's proxy, and a window with both kinds of client would be two subscriptions. That is worse than 3 µs a row.

**They reveal no hidden column.** A window must return the columns of its order and its primary key, and a key is made of only those. Its beginning is a digest of the returned columns and the order, without the filter. An enum's key does show its label's rank.

**A collation without exact keys must still be refused.** The client promises Postgres's order, cannot compare such text, and the node does not keep the rows that it would need to send ranks. The refusal comes with the first row, so an empty window is live until then.

Nothing had pinned the keys' bytes, though stores keep them and a new release of the collation's library could change them. A test now does.

## Restores

`test/live/restores.test.ts` takes members on both transports, a joining query, a query between pages, a bare cursor and two stores through a plain restore, and through two that only the clients remember.
The store from before the snapshot must not refetch. With `cursor_check` left out, the members and the later store keep the undone row, and the test fails.

## The old package's scripts

The first entry says that each was carried over, but most went to the model of the engine. So the seven that still have a meaning were checked again. Five were run with their own workloads against real nodes:

| scenario | result |
|---|---|
| 60 queries closed as their rows arrive | Checkpoints went on. |
| 1,001 queries | Only the last was refused. |
| A row of 1.6 MB at 1 Mbit/s | It came in 10 s over POST, and in 16 s over a WebSocket. |
| A move to a node that is 0.6 s behind | No checkpoint went back. |
| A transaction of 600 MB of JSON | It came whole in 8 to 9 s, over each transport. |

The other two, another user's token and a shape that is left behind, already had live tests. Two had not been carried over as strictly: the huge transaction had no test on a channel, and no test had a read that ignores its abort. Both now have one.

[The independent checker](promises.md) drove the old package, with a few of its queries. With this client in its place, and nearly all of two users' queries, `mixed` with seed 1 and 100 background commits a second passed.
It judged 1,394 checkpoints and every state that a listener saw, through nine faults that included two promotions and a restore.

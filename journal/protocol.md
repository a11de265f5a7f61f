# The protocol

**Problem.** Electric's clients were written for a server that keeps a log for each shape. We keep nothing for a client, and any node must be able
to answer any request. What goes in a handle and an offset, and where may a response end? What the clients need was found by reading them and by
running them against a scripted server. Most of these choices were forced by that, so there are few numbers here.

## Handles

| option | |
|---|---|
| A hash of the query | A client will not accept a handle that has just been given a 409, and after a few retries it stops for good. |
| A table of handles, shared by the nodes | State, and a round trip on every long poll. |
| The identity itself, with a random salt after a 409 | Works, but each client that has ever refetched then has URLs of its own, and no cache can collapse them. |
| **The identity itself, with a salt that counts up** | Clients with the same past have the same URLs, and a chain of cached answers cannot go round in a circle. |

The handle also carries the position at which its version began. A node that is behind waits for that before it judges, or it would answer a new
handle with a 409 for the old one, and a node that is ahead would send it back. The table's id is there only for `DELETE` by handle.

An unknown handle gets a 409, not a 400: the likeliest sender is an app that has just moved from Electric, with a saved offset.

## Offsets

SSE clients write `<lsn>_0` themselves, so nothing else can be put in a resuming offset. A page's offset is free, and holds the store's cursor, the query's
hash and a checksum. They are not signed: that would need a key shared by all nodes, and a forged cursor only skips rows of the forger's own query.

## Where a response ends

- **The offset is a header, and the body may not be known yet.** When a chunk ends inside a large transaction we do know that transaction's position. So the
  header promises exactly that, and the body drops whatever follows it in the last chunk. The other ways were to buffer the transaction, which is unbounded, or to
  end inside it, which `Shape` shows half applied.
- **`last` needs a look ahead**, and the chunk that finishes a transaction may be empty. A change's JSON is therefore shared only up to the middle of its headers,
  and each client's framer closes it when it sees what comes next.
- **Every live response says `up-to-date`,** even to a client that is still behind. `Shape` shows its rows after any live response, and TanStack only at
  `up-to-date`. Without it, a TanStack client whose last chunk was not marked current would sit on it until the next heartbeat.
- **A first sync of one page says `up-to-date`,** which saves a round trip. The price is that it can be cached for only a second, and some of Electric's tests,
  which count requests or expect its lifetimes, fail ([the list](design/subsets.md#electrics-own-tests)).

## Compression

A first sync of 5,000 rows, 200 times over, twice, on a busy machine: 1,537 KB and 6.1 ms of the engine's CPU each as it is, 216 KB and 8.5 ms with gzip at level 1.
The rows were repetitive, so real ratios will be worse. That is worth it once for each client. It is not for live responses, where every client would compress
the same few hundred bytes again, and on SSE would keep a compressor while idle. (That was wrong: see [storms](storms.md).)

## Stalled readers

A timer on blocked writes is not enough. The kernel takes megabytes before a write blocks, so a stalled client on a quiet shape would stay for hours.
`TCP_NOTSENT_LOWAT` caps that at 128 KiB, and `TCP_USER_TIMEOUT` has the kernel end a connection whose window stays shut for a lease. A client with a 2 KiB buffer,
sent ten changes a second, was cut off that way with a 3 s lease. The timer remains for other systems.

On HTTP/2 one stream can stall while its socket flows. The first version made each body in a second task, which gave up after a lease. That freed the feed, but
hyper never polled the body again, so the stream and its buffers stayed. Now the stream's own task is dropped, which resets it (82b26c1).

## What went wrong

- The listener first polled the node's health four times a second, to let clients go when it was cut off. For up to 250 ms after a node became healthy, that ended
  every stream as it opened. The test of idle clients found it. The serve role already fails every feed when it is cut off, so the fix was to delete it (4943290).
- `Access-Control-Expose-Headers: *` is shorter, but is taken literally behind a proxy that allows cookies. The headers are now named.
- Empty pages of a first sync were at first skipped inside one request. On a long scan that could outlast a load balancer's timeout, and then start again for ever.

## Not done

Positions are global, so two clients of an idle shape that arrived at different times poll different URLs, and a cache cannot collapse them until the shape next
changes. An idle poll could round its offset down to the roundest number that is still exact, and they would soon meet. But then a client could be taken to a
node that is behind the `global_last_seen_lsn` that it has seen. It was not built.

# A new path from a view to a socket: the parts and their interfaces

This entry fixes the interfaces, so that the parts can be built side by side. It was written from the code of `4bf6f264` and from measurements of that build, before any part existed. Each part has an entry of its own, with what it gained.

## The problem

The unit of all work is the query. Each of the 1.9 million queries of Kestrel's `machine --mix screens` is parsed, planned, called for by an edge, routed, given a tail in two processes, caught up alone, and made again as a spare. One thread drives them all.

A tenth of that load was run in phases, on 16 cores of a busy Xeon VM, twice. The floors are from a model that kept only the lenses, frames and socket writes.

| engine CPU for each | `4bf6f264` | goal | floor | cores at full size |
|---|--:|--:|--:|--:|
| opened query | 2.5–3.0 ms | 0.25 ms | 0.1 ms | 19–23 |
| delivery | 123–163 µs | 45 µs | 18 µs | 12–16 |
| connection that resumes | 18–21 ms | 2 ms | 0.9 ms | 9–11 |

The same engine took the whole rate of commits and deliveries on 0.8 serve core when each user had one subscription. So the views, the routing and the moves are not the cost, and they stay.

## The shape

```
 edge, or the I/O threads of a serve node          a worker: one thread, with a whole engine
┌──────────────────────────────────────┐          ┌────────────────────────────────────────────┐
│ sockets, TLS, HTTP, WebSocket frames │  link    │ handles and offsets, channels, framing     │
│ tokens, named shapes, users' quotas  │ ───────► │ narrowed queries ◄── scopes ◄── engine     │
│ placement, failover                  │ ◄─────── │        │                          ▲        │
└──────────────────────────────────────┘  bytes   └────────┼──────────────────────────┼────────┘
                                                           ▼                          │
                                  one for the process:  row cache ◄────────────────  log
```

A **scope** is a named shape with one user's values and no narrowing. It is an ordinary subscription of plain rows. A **lens** is what a client adds to it: a filter, and then rows, a window, an aggregate or related rows.

## The four interfaces

### 1. Rows: the row cache is a `Store`

A lens reads rows with the store's own three questions, `Want::Rows`, `Want::Ordered` and `Want::Changes`, each at a position and with a filter that may leave rows out. The cache answers at once if it has the groups, and passes the read on if it does not.

| option | why not |
|---|---|
| A visitor over cached rows, which returns `Lacking` on a miss | A lens would be right only for groups that fit in the cache, so a second way would be needed for the rest. Every caller would need a loop that starts again. It saves a vector of items, about 30 ns a row by estimate. |
| **The `Store` trait** | Chosen. A lens is exact for a scope of any size, and the cache affects only speed. The cache and the lens can be built and tested apart. |

### 2. Scopes: two questions to the engine

The engine answers two more questions about a subscription, at a position: which groups hold its rows, and which of some rows it admits. Both go the way of a first sync, so they load and hold the views, spend the engine's budget, and fail as a first sync does.

### 3. Lenses: a feed pulls its scope's events through one

A narrowed query is a `Subscription` like any other to the protocols, with its own plan, handle and order of events. Its `Feed` reads the scope's tail, and passes each chunk through the lens. So every rule on handles, lapses of access and quotas is the code that it was.

| option | why not |
|---|---|
| Lenses in the engine, as light subscriptions | Each query would keep its `Shared`, its tail and its catch-up, which are 4.2 KB and most of a resume's cost. |
| The worker pushes each scope's events through its lenses, into tails | It would wake no task for a change that no lens wants. But it needs a tail for each query, about 800 bytes, and a second, pulling path for a lens that must wait for a read. |
| A new channel that has one slot for each scope | It is the smallest, but rewrites admission, which has had most of the leaks. The slots can be merged later if memory says so. |
| **Each feed pulls** | Chosen. There is one path for live changes and catch-ups. A blocked client costs no lens any work, and a late worker joins batches by itself. |

**A lens may give up.** If its filter fails on a row, or its scope has too many groups, its query goes on from the same place as a subscription of its own. Both ways give the same stream, so the client cannot tell. That keeps the rare rules in one place, the engine.

**A large transaction is not read for each lens.** If a transaction fills several of a scope's pages, the lens reads its result just before that transaction and at it, and sends the difference. A grant of 500,000 rows then costs a window two reads of 50.

### 4. The link: the edge authorizes, and the worker answers

The manual of `4bf6f264` gives the shapes, the keys of tokens and the quotas to edges, and not to the serve nodes behind them. So the request is divided after authorization:

- The side with the socket turns a URL and a token into a shape, the holder of its handles, a user and an expiry. It keeps the user's permits.
- The worker does all that needs the log, and returns finished bytes. The same division runs between threads in one process.
- With some writes, the worker sends a *mark*, from which any worker can go on. It is opaque to the edge. If a node is lost and the last write had a mark, the edge asks another node to go on from it. Otherwise the edge ends the connection, and the client resumes by itself. So no place inside a transaction crosses the link.

| option | why not |
|---|---|
| Serve nodes authorize | Deployments that follow the manual have no keys there, and anonymous floods would reach the workers. |
| Event streams and long polls keep the edge's tails | An edge would keep two ways to serve, and 3,000 lines that mirror the log's commits and catalogs. In the fleet, 400,000 subscriptions with 3.75 clients each are spread over 144 edges, so an edge shares almost nothing. |
| **Every protocol goes over the link** | Chosen. The edge's tails, calls and mirror of the log are deleted. |

## Limits

[`sv-limits`](../crates/limits/src/lib.rs) has the account of memory and the budget of work that all new code uses.

- **Caches poll for their share of the excess.** A callback from the account into each cache would need a lock order among all of them.
- **A user's first work in a round is free, and the rest queues.** A queue for all work would put a one-row change behind a storm. A free turn for each job would let one user with 1,000 queries take 1,000 turns.
- **Collections that charge themselves were not built.** `Charged` weighs a whole value after each change, which is enough for the few kinds of state that the new code has.

## The parts

All of them have run as one path since `a417de2c`. Each entry says what its part gained by itself, and what is left: [lenses](lenses.md), [the row cache](row-cache.md), [thin edges](thin-edges.md), [whole workers](whole-workers.md) and [templates](templates.md).

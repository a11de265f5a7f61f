# The serve role in detail

This entry continues [the architecture](../../docs/architecture.md), which defines its words.

## Subqueries

The engine never stores a subquery's whole result, because that would be a copy for each user. A serve node stores one view for each *key* that a subquery looks up, and answers the subquery by following references from view to view:

```
projects(user 7) = ⋃ projects_of_team[t]  for t in teams_of_user[7]
                     ▲ stored once per team     ▲ three values
```

If a team has 50,000 projects and 40,000 members, the node stores those projects once. Each member adds only a short list of teams.

The engine walks these references in both directions. It walks forwards, from a user to teams to projects, to find the views that it must load for a new subscription. It walks backwards to *route* a changed row: from the
task's project to the teams that had that project, and on to those teams' subscriptions. Routing may find too many subscriptions. That is safe, because the decision that follows is exact.

**The decision.** For the transaction at position P, the engine considers two sets of rows: those that the transaction changed, and those in the groups of the values that flipped. It
evaluates the filter twice for each row. It tests the old row against the views as they were just before P, and the new row against the views at P. The two answers say whether the row
entered the result, left it or stayed in it.

Under negation, a flip can affect rows outside the flipped value's own group. For example, one NULL in the result of a `NOT IN` subquery removes every row. The same can happen with an empty result. The engine then considers all of the
subscription's rows. A value of several columns, such as `(1, 5)`, also affects rows with `(1, NULL)`, which are in no group, so it does the same unless [no such row can move](../../crates/query/src/null_sides.rs). `NOT EXISTS` is never unknown, so its values affect only their own groups.

## Keys

Every lookup in the engine is by an equal key. A condition that is not an equality gets a [key that is derived from the column](../../crates/model/src/key_spec.rs), much as Postgres uses
an index on an expression. The derived keys are an array's elements, the leaves of a jsonb value, a text's prefix, and the [bucket](../../crates/model/src/grid.rs) that a number falls in. One row
can therefore be in several groups. A lookup may find too many rows, which is safe because the whole filter is tested afterwards.

The planner [makes two choices](../../crates/query/src/paths.rs) for a query. Its *access path* finds the rows of a subscription, and is chosen from what Postgres has an index for. Its *routes* find the subscriptions of a changed row, and can use
any condition that has a key.

## One evaluation, done once for everybody

The engine treats a plan's subscriptions as one more relation, whose columns are their constants. To deliver changes, it joins the changed rows against that relation. So the work for a batch
of the log is done once for each *plan*, and the engine visits a subscription only when a row has been routed to it.

```
changes to views ──► rows of the values that flipped ─┐   read once for the batch, a page at a time
                                                      ├─► route each row ─► decide ─► events
changed rows ─────────────────────────────────────────┘
```

- **A flip whose group is empty visits no subscription.** Each node remembers [which groups it has found empty](../../crates/engine/src/empty_groups.rs). Once those are many, it gets from the store
  [a directory](../../crates/engine/src/caches/directories.rs) of the keys that have rows, and giving a team a project that has no tasks then costs no read. For the same reason, a first sync under 50,000 projects reads only the projects that have tasks.
- **Only the readers of a changed view wait for a move.** While the engine reads a move's rows, it puts a [barrier](../../crates/engine/src/live/barriers.rs) on the view that changed. A subscription looks
  for barriers only when it has something to deliver. Subscriptions that do not read that view carry on.
- **Every join starts from its smaller side.** Suppose that a query also has `assignee_id = $1`. If a user joins a team of 50,000 projects, the engine reads that user's own tasks. If the team is given one
  project, the engine reads that project's tasks. It finds out which side is cheaper by [trying both](../../crates/engine/src/budget.rs), with a budget that doubles each time.
  If most of those tasks belong to no subscriber, the node [keeps its subscribers' own tasks in memory](../../crates/engine/src/caches/own_rows.rs), indexed by project, and a flip is a lookup.
- **A row is decided once for a whole team.** If the filter is nothing but its subqueries, and none of the values on the way has just flipped, routing has proved that each subscription has the row. They all share one list of events.
- **A large transaction takes the same path, in parts.** The engine filters each part as it arrives. It keeps the rows that concern somebody, and releases them at the commit.
- **Clients that are behind catch up together.** A [cohort](../../crates/engine/src/cohort.rs) takes the same steps with the same code, but its changed rows come
  from the store's history instead of the log. Resumes and failovers work this way. A client that is far behind can wait 0.15 s for others to share its next page, or 2 s behind a slow cohort of its plan.
- **A stream has exactly one order:** by position, then by the group through which the subscription reaches the row, then by primary key. The same handle and offset
  therefore give the same messages on any node, whether they are delivered live or by catching up. A feed can switch between those two even in the middle of a transaction.

The engine's state is in two parts. One [writer](../../crates/engine/src/writer.rs) owns all that does not depend on the subscriber, such as the views and the plans. It also reads and routes each move, once. Workers own the subscriptions, and only read the rest.
The writer and the workers take turns, and on a busy node the workers all run at once, on threads of their own. ([Each worker is now a whole engine.](../whole-workers.md)) The thresholds at which the engine changes its ways are in [one table](../../crates/engine/src/tuning/mod.rs), and none of them can change a stream.

**Overload.** A node that cannot keep up [stops taking in the log](../../crates/serve/src/intake.rs), and delivers its backlog in order. It puts live changes before resumes, and refuses more new queries as [its lag](../../crates/serve/src/lag.rs) grows.

A few slow subscriptions cannot hold up the log for long, because live delivery has two bounds: it may hold at most `--buffer-bytes` of rows, with [more room for a large transaction](../../crates/engine/src/large_transactions.rs), and may wait for the store for at most `--lease`. Past either, the subscriptions that are
waiting fall back to catching up. That needs only one page of memory, and goes as fast as the clients read. So do subscriptions that [hold up the rest of their plan](../../crates/engine/src/live/stalls.rs), as when they wait for a locked table.

**Outages.** A client that is disconnected takes its work to another node, so a node disconnects clients only if another node might serve them better.
A node that [stops receiving the log](../../crates/serve/src/hearing.rs) first asks whether the stores or the ingesters still receive it. A node whose reads of the store fail asks whether it is the only one that cannot reach the store.

## Windows

A [window](../../docs/queries.md#windows) is a shape with one more condition: the row must sort before the fence. After each transaction the fence moves so that the window again has its `LIMIT` of rows, and the client is told which rows crossed it. That is still a
pure function of the query and the log, so a window resumes on any node like any other shape.

Plain rows and windows are the engine's two [operators](../../crates/engine/src/operator/mod.rs), and a window is [one more stage](../../crates/engine/src/window/mod.rs) after the decision. For each window, a node remembers the fence and [caches a few rows on both sides of it](../../crates/engine/src/margins/margin.rs), so that it can usually say which row enters or leaves without a read.
If the cache runs out, the node asks the store for [the first rows in that order](../../crates/store/src/replica/ordered/mod.rs), at the transaction's position. The cache affects only speed, and all windows on a node share one bound on its size. Where many windows read the same view, a changed row
is [not even routed](../../crates/engine/src/live/fence_index.rs) to those whose fences it is far beyond.

If a window's filter is only a subquery, the node also keeps [the first rows of each large or popular view](../../crates/engine/src/summaries/mod.rs), with their recent versions. A window is then a merge of a few such lists,
so opening it, joining a team and resuming read none of that team's groups.

When a transaction changes much of many windows, those that have the same rows [copy one window's result](../../crates/engine/src/live/twins.rs). Others share their events if they gain and lose the same rows.

## Related rows

[Related rows](../../docs/queries.md#related-rows) are [a last stage](../../crates/engine/src/related/mod.rs) of the engine. It follows the stream of a query's own rows, and counts how many of them refer to each key, such as an assignee's id. The related table's rows for a key are kept in a view, once for the node.
When a key gains its first parent or loses its last, or when a view that was read changes, the stage looks the rows up before and after the transaction, tests the related shape's filter on them, and sends the difference.
It looks up only the rows that the change concerns. For that it keeps [the first rows](../../crates/engine/src/related/first_rows.rs) of a large group with a limit, and [which rows asked a subquery what](../../crates/engine/src/related/dependents.rs).
Those and the counts are a cache. Any node works them out again from the query's rows at the client's position.

## Channels

A [channel](../../docs/protocol.md#channels) [merges the feeds](../../crates/serve/src/channel/mod.rs) of several shapes for one client. It finds the lowest position that all of those feeds have completed, sends each shape's changes up to there, and then sends a checkpoint.
So a screen never shows a task without its project. A channel stores nothing, and each shape's stream is the same as it would be without one.

## Edges

This section and the next describe `4bf6f264`. [Thin edges](../thin-edges.md) have since replaced them.

Feeds never look into the engine. They read [tails and a few published positions](../../crates/serve/src/tail_writer.rs), and leave [requests](../../crates/serve/src/requests.rs) in a queue. An [edge](../../docs/deployment.md#edges) is that half of a serve node in a process of its own.
To the serve node, an edge is one more reader of each tail. Since any node computes the same stream, the edge can have another node continue a tail without its clients noticing.

## How edges fail over

An edge takes each distinct query once from one serve node, however many of its clients have that query. All live changes from a node come on one connection, on which a row crosses once even if it concerns thousands of queries. Pages of first syncs and of missed changes have other connections, so they delay no live change.

The node is chosen by a hash of the token's claims that the shape uses. A shape without claims is placed by its `params`, and one with neither by its text. So a user's shapes share their subqueries' results if they have the same values.

A query that has been open for two seconds also gets a *spare*: a second serve node keeps it live, and sends nothing. A node that is overloaded loses its spares. With `--no-spares` the serve nodes need less CPU and memory, but after a failure they must plan and load every query of the lost node, and [changes are late meanwhile](../spares.md).

Every serve node also sends each edge the LSN, id and time of each commit, without its rows. An edge therefore checks handles, offsets and [witnesses](log.md#witnesses) itself, and knows when a node is behind the others.

| when | the edge |
|---|---|
| A serve node is killed. | Has each of its queries' spares go on from where the query had come to. |
| It is frozen or unreachable. | Does the same after 1.2 s. |
| It is 1.2 s behind another node, is overloaded, or gets SIGTERM. | Moves each query as soon as another node is ready to continue it. A node that is stopping waits up to 30 s for that. |
| A serve node joins or returns. | Waits 3 s, and then moves that node's share to it, each query once it is ready there. |
| No serve node is left. | Keeps its clients for 6 s, or for as long as the store nodes hear no log either. Then it disconnects them, and fails its health check. |
| The edge is slow or frozen. | Delays no other. The serve node keeps no queue for it, and drops it after 10 s. The edge then takes its queries again, and its clients stay connected. |
| The edge dies. | Its clients reconnect to another, and find their queries still live on the same serve nodes. |

[Operations](../../docs/operations.md) lists the metrics.

## Collations

To evaluate `title < 'm'` or `ORDER BY title`, the engine must sort text exactly as Postgres does. Postgres leaves that to libc or ICU, whose order changes between releases. So a node [loads a library from its own machine](../../crates/collation/src/lib.rs), and uses it
only if it reports the same version as Postgres's and sorts a sample of strings in the same order. Otherwise the query is [refused, with the alternatives](../../docs/queries.md#ordering-text).

Postgres can change its libraries only by restarting, so a node [repeats this test once for each incarnation](../../crates/serve/src/collations.rs). A handle includes the orders that its query uses. If one of them changes, only the clients that depend on it refetch.

## The bounds of a node

| | limit | beyond it |
|---|---|---|
| Connections | The hard limit on open files, less 1,024, and less up to 2,048 more on a node with a store (`--max-connections`) | 503 |
| Different queries | 1,000,000 (`--max-subscriptions`) | 503 for new ones |
| Memory for the results of subqueries | 2 GiB (`--view-bytes`) | 503 for new queries |
| Memory for recent changes | 128 MiB (`--buffer-bytes`), or three times that while the node is over 1 s behind, and 128 MiB more for those not yet delivered. Each is up to 1 GiB until 10 s after [a large transaction](../../docs/configuration.md), and so for as long as those keep coming. | The node takes the log more slowly, or the few clients that are behind catch up from the store. |
| Memory for the results of filters on long arrays | 32 MiB, or about 64 MiB if the filters have long constants | They are worked out again. |
| Memory for first syncs | 256 MiB (`--first-sync-bytes`), and as much again for rows that are larger than a page | Requests wait, and after 5 s get a 503. |
| Rows of over 4 MiB that a serve node is filtering for first syncs | 256 MiB, or one page | Reads wait, and after 10 s their requests get a 503. |
| Rows of over 4 MiB that a store node is sending to other nodes | 256 MiB, or one page, for each priority | Replies wait. |
| Reads of a serve node that have rows of over 4 MiB from some store nodes, and wait for others | 8 for each priority, or fewer if those rows are over 32 MiB | Other such reads drop the rows, wait, and ask for them again. |
| Disk for rows | 8 GiB (`--held-bytes`) | The least recently read are dropped, and are read from Postgres again when needed. |
| CPU for evaluating queries | Up to four cores for each serve process (`--workers`) | Changes are late, new queries get a 503, and the health check says that the node is overloaded. |
| Queries that [scan a table](../../docs/operations.md#scans) | No fixed number. Each may be tested against every change to its table, and in a test, 2,000 of them could not keep up with 10,000 changes a second. | Once they are a second behind, most of them get a 503, until the node has time for them again. Other queries go on. |

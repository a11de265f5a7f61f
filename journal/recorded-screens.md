# Recording narrowed queries and channels

**The problem.** Narrowed queries were about to be derived from one subscription for each named shape, and channels were to move to the serve node. [The recorded streams](recorded-streams.md) had no narrowed query, aggregate, related rows, `now()` or channel. Six planted bugs in those parts all survived 40 seeds of them.
The simulation's channels carried only plain shapes, and no token of the fault campaign ever expired.

**The decision.** A second set of 500 workloads is read through the real HTTP layer, by clients that know only the protocol. Each seed runs twice: once in step with the log, which gives the digest, and once at random, which is judged against the first run.
The same clients take part in the ordinary simulation, and the campaign has tokens that last six seconds.

## Where to listen

| option | why not, or why |
|---|---|
| At `sv_serve`, as the first workloads do | `Subscription`, `Feed` and `Channel` are what is to be replaced. Named shapes, sealed handles, growth and an aggregate's messages all lie above it. |
| Real processes and sockets | Positions and ticks would be Postgres's, so no two runs would have the same stream. |
| HTTP/1.1 over a pipe, and a channel's frames, in the simulation | **Chosen.** It needed 47 lines in `sv-http`, which also compile with the release. |

Only `screens/door.rs` names the engine's types, and of `sv_serve` only `Serve`. It does not cover SSE, WebSocket framing or compression, which the campaign does.

## Two runs

The first workloads have one run, in which the writer waits for every first sync, and readers print their events. That cannot work for an aggregate. Its messages name no transaction, and a node folds as many as it likes into one, so only the total at a checkpoint is fixed. Checkpoints skip positions as chance has it.

So the first run commits a transaction only when every query is a member at the last one. It notes, for each query and transaction, the rows or totals, the messages, the handle, and any refusal. It also makes a first sync of each query after one transaction in 23, and grows its window. The digest is of that table.

The second run needs no waiting at all. Two devices for each user open, remove, save, poll, grow and resume queries whenever they like, on one of five clusters, two of which have edges, under faults. Whatever they are told at any position is looked up in the table. That every checkpoint is exact for all its members is then no separate rule.
The first run also checks itself, since a later first sync must equal what the events have made.

Nothing in either run evaluates a query. The ordinary simulation does that: with `--scenario users`, two users' queries go through its evaluator and its rules for refetches, on every timeline.

## What had to be fixed, or left out

- **The time.** The engine commits a tick whenever it likes. All of its commits now have the time of the workload's last one, so only the workload moves `now()`.
- **Handles.** A handle has the positions at which its tables joined the log, and clients made them join in a race. The workload now joins them. My first attempt did so before the first epoch began, and the leader rightly skipped it. The query's hash, its version, its start, its table and its access paths are compared. The epoch, the incarnation and the seal vary.
- **A schema** says `not_null` only in some responses, and the list of relations comes at the end of the first page, wherever that is. Both are compared apart from the rows. A later build's `rule` is left out.
- **A filter that can fail** is in plain queries only, unless it fails just on hidden rows. I expected that the rows beyond its fence which a window tests depend on its tuning, and did not try it.
- **A `min` that has run out of values,** and a refetch for being too far behind, may come at any time. The client syncs again, and the result is compared.
- **Replay.** Three of twelve seeds did not repeat themselves. A user's number, by which the engine shares out its time, was a randomly keyed hash. It is now keyed by the secret. Twenty seeds with users then replayed three times each, in separate processes. But the test that replays seeds on two threads of one process failed while users were in the default scenario, so they have one of their own until the cause is found. The second run of a screens seed still varies in about one seed in ten, such as seed 7, and I did not find why. It is not Tokio's budget, the hash that cuts a page into runs, or the randomness of addresses, each of which I removed. Its verdict does not depend on the schedule, but a failure there may take several tries to see again. Since the [thin edges](thin-edges.md) and [whole workers](whole-workers.md), 24 seeds of screens and 22 of users have given the same trace twice, and the test that replays seeds now has both. The cause was never found.

## What it catches

`make planted BUGS=… ARGS='--scenario screens' CATCHES=3` gives how many seeds each takes. These are rough, since each is from three catches.

| part | planted bug | one seed in |
|---|---|--:|
| narrowing | `narrowing-admits-null` | 1 |
| | `narrowing-tests-hidden-rows` | 1 |
| windows | `window-ties-reversed`, `window-nulls-misplaced` | 1, 1 |
| aggregates | `count-includes-nulls`, `extreme-never-leaves` | 1, 2 |
| related rows | `related-filter-ignored`, `related-row-leaves-early` | 2, 5 |
| `now()` | `permission-never-expires`, `tick-misses-its-first-instant` | 5, 7 |
| channels | `checkpoint-passes-a-member`, `checkpoint-inside-a-transaction`, `shape-joins-ahead`, `resumed-shape-left-behind` | 1 each |

A seed takes about 1.6 s of CPU on a busy machine, and checks about 4,000 members at checkpoints, 170 joins, 120 first syncs and 18 growths.

**It found no wrong answer in `4bf6f264`.** It found one needless refetch. If a window has fewer rows than its limit, and growing it takes a second request, that request gets a 409 with `unknown_handle`, because the offset does not say that rows may be lacking. That takes eight pages, or a spent budget. The offset now says so, and the harness no longer excuses it.

## Tokens that expire

A node reads a token's times by the machine's clock, so the simulation's tokens never expire. In the campaign each user has one more device, whose token lasts six seconds. Half are replaced in time, with a `token` frame, and the others are used until a node refuses them. That device opens its queries on the channel, and opens them again as new clients.

The judge has two new rules. A client may get nothing that was committed more than 1.5 s after its last token expired, and no 401 for a token that is still good. A jump of a node's clock excuses both. A test signs tokens that last an hour too long, and two seconds too short, and the judge finds each.

Every token has an `iat` of long ago, so no stream has a lapse of access. The judge has no rules for the leap that may follow one, and only the protocol's tests cover that.

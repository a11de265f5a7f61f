# Kestrel's load in detail

This entry specifies the load test's data, traffic and gates. [Its README](../../tools/benchmarks/kestrel/README.md) says how to run it.

## Profiles

| profile | subscriptions / clients | rows | commits/s | deliveries/s | changes come from |
|---|---|---|--:|--:|---|
| `smoke` | 400 / 1,500 | 300,000 | 500 | 1,000 | Postgres |
| `machine` | 40,000 / 150,000 | 30 million | 25,000 | 100,000 | Postgres |
| `fleet` | 400,000 / 1,500,000 | 300 million | 25,000 | 1 million | log producer, or Postgres |

`fleet` is the full load. `machine` is a tenth of the fleet's clients, but it still receives all of the fleet's commits, so nine writes in ten concern nobody there. The numbers of clients,
subscriptions and deliveries scale with the profile. The large views, which are the subquery results of 40,000 and 50,000 values below, keep their full size in `machine`. In `smoke` they have a hundredth
of it. The measured run lasts 3 minutes, or 24 s in `smoke`. **The rest of this page gives the fleet's numbers.**

If a profile fits in one process, Kestrel runs the engine as one process. Otherwise it starts three NATS servers, two ingest nodes, two store
nodes, two serve nodes, and enough edges that none has 15,000 sockets after one of them is killed. With `--edges 0`, that many serve nodes take the clients themselves. `make bench` asks for two serve nodes
even in `smoke`, so that failover is measured.

## Data and subscriptions

There are four tables, and every column whose name ends in `id` is indexed:

- `tasks(id, project_id, assignee_id, label_id, title, status, priority, updated_at)`, whose rows are 310 bytes as messages;
- `projects(id, org_id, archived)`;
- `team_projects(team_id, project_id)`;
- `team_members(team_id, user_id)`.

The data is generated from a seed, which is new for each run unless you give `--seed`. Two teams are special. The *giant team* has 40,000 members, and the *large team* has 50,000 projects.

| subscriptions | `tasks` where | what it stresses |
|--:|---|---|
| 195,000 | `project_id IN (SELECT project_id FROM team_projects WHERE team_id IN (SELECT team_id FROM team_members WHERE user_id = $1))` | Nested subqueries. The median result has 1,000 rows. 40,000 of these users are in the giant team. |
| 100,000 | `assignee_id = $1 AND project_id IN (SELECT id FROM projects WHERE org_id = 1 AND NOT archived)` | One subquery of 50,000 values, which is identical for everybody. |
| 100,000 | `assignee_id = $1 AND` the first row's predicate | Every user's subquery is different, but all of them lead to the large team. |
| 5,000 | `label_id = $2 AND assignee_id IN (SELECT user_id FROM team_members WHERE team_id = $1)` | A subquery that returns the giant team's 40,000 members. |

Sizes follow Zipf's law. Ordinary teams have 3 to 500 members, and projects have up to 2,000 tasks (about 90 on average). Assignees and
labels are skewed too. A user is in one to three ordinary teams. A project's tasks have consecutive ids. Most rows have no
subscriber.

Every subscription has at least one client, and the remaining clients are spread over the subscriptions by Zipf's law. Each client has its own TCP
connection. 90% of them use server-sent events (SSE) and 10% long-poll, all with the protocol's default for `replica`.
They ask for gzip and decompress what they get, as real clients do, unless you give `--no-gzip`. Eight instances of the real
`@electric-sql/client` run beside them.

There is no load balancer. The clients do its work themselves, and all clients of one subscription prefer
the same node unless you give `--no-affinity`. The report says which was used.

## Traffic

- **There are 25,000 commits/s, in an open loop.** Each commit is one statement, and is sent when it is due, whether or not earlier ones have finished. Writes are skewed over projects.
  - 0.5% of commits edit 10–50 rows.
  - 1% change a membership, a project's teams or whether a project is archived, and are undone 5 s later. Some of these take a user out of the team of 50,000 projects.
  - Of the rest, 3% are inserts, 3% are deletes, 2% reassign a task, 2% move a task to another project, and the others edit a task.
- **A write that concerns anybody reaches 40 clients on average.** The generator keeps to that mean by choosing between rows with many
  subscribers and rows with few. One write a second reaches the whole giant team.
- **Each second, 800 clients leave and 800 arrive.** Half of the arrivals resume from an earlier offset, after any length of time away. A quarter of the new ones ask for data that
  nobody has read before.
- **1% of clients stop reading** when the run begins. Their sockets have 4 KiB buffers. A quarter of them follow the busiest
  subscriptions.
- **Another 1% leave** when the run begins, and resume at its end. These are in addition to the profile's clients.
- **There are three kinds of storm.** Every 10 s, someone joins or leaves the giant team, and at least 3,000 subscriptions gain or lose rows. Every
  10 s, a project of one task is given to the giant team or taken from it. Every 60 s, the same happens with a project of 100 tasks. A storm that adds rows always adds
  a group that nobody has read, and the next storm of its kind takes that group away again.

A run has four phases:

1. The clients connect while there are no writes, with a few hundred first syncs at a time. With `--cold-start` they all connect at once.
2. Ordinary writes run for 3 s. They are checked, but not timed.
3. The measured run takes place.
4. The same load continues for 8 s, during which a serve node is killed, and for 8 s more with an edge killed. This comes last so that a kill does not disturb the `stalled` gate, which compares memory in the last third of the measured run with that in the middle third.

Postgres is version 18, and the engine connects to it over TCP without TLS (or with TLS, if you give `--tls`). `fsync` and `synchronous_commit` are on, and there is no
Postgres checkpoint during a run. `full_page_writes` is off, because in so short a run most writes would be the first to their page. The
report lists any setting that you change with `--postgres-setting`.

## The rough mix

The load above is `--mix standard`. It never changes, so that builds can be compared, and a test enforces that with a digest. `--mix rough` adds the harder things that an ordinary
week in production brings. You can also name its parts, alone or together. The raised gates are meant for all of them but `maintenance`, which is run apart.

```
make bench PROFILE=machine ARGS='--mix dependencies,batches,filters,windows,channels'
```

`make bench-rough` runs those five parts for 20 s, with 12,000 clients on two edges. The engine's cost follows commits, processes and plans more than clients, so it is nearly the same. It needs 32 cores, and takes up to two minutes once its data is kept.

| part | what it adds |
|---|---|
| `dependencies` | Busy subqueries. 10% of commits change a membership or a project, and half of those change one of the two views of 50,000 values. Nine in ten of the added commits concern projects with no tasks, and a run never uses such a project twice. Each change is undone about 5 s later. Every 10 s, one transaction also gives the large team 2,000 projects that nobody has read, of which 20 have tasks, or takes them away again. |
| `batches` | Large transactions. Every 10 s, one transaction edits 5,000 tasks, which are drawn evenly from the whole table. |
| `filters` | Other kinds of filter. There are 80,000 more subscriptions, each with one client and about 100 rows. They are divided equally among five filters: `org_id = $1 AND assignee_id = $2`, where one organisation has half the rows; `due_at >= $1 AND due_at < $2`; `$1 = ANY(watcher_ids)`; `attributes @> $1`; and `assignee_id = $1 OR EXISTS (SELECT 1 FROM admins WHERE user_id = $1)`, where no subscriber is an admin. Postgres has an index for each. The four new columns exist only in this part and in `windows`, and one write in twenty changes one of them. |
| `windows` | 40,000 more subscriptions, each with one client. All are [windows](../../docs/queries.md#windows) with the first predicate of the table above and `LIMIT 50`. 38,000 of them have `ORDER BY updated_at DESC`, so they change with every write to a task that their user can see. The other 2,000 belong to members of the 50,000-project team and have `ORDER BY due_at`, so each is the first 50 of 4.5 million rows. |
| `channels` | A tenth of the clients of the first 195,000 subscriptions have three more shapes, and follow all four on one [channel](../../docs/protocol.md#channels) over a WebSocket. The three shapes are the user's `projects`, their teams' rows of `team_projects`, and their own rows of `team_members`. Such a client counts as current only when all four shapes have joined the channel and caught up, and that applies after a first sync or a failover too. A transaction counts as delivered when its checkpoint arrives. |
| `maintenance` | A migration and a backfill. A sixth of the way through the run, a nullable column is added to `tasks`. A quarter of the way through, one transaction sets that column in a million tasks, and also edits them. Those tasks exist only in this part. Nobody subscribes to them, and nothing else writes to them. **In this part every shape on `tasks` lists its columns,** because a shape that lists none would gain the new column, and would have to refetch. This part needs Postgres, and cannot be combined with `--faults promote`. |

The added commits replace ordinary edits, so the rate of commits stays the same, and so does the rate of deliveries from edits.

The large transactions of `dependencies` and `batches` scale with the profile as the large views do,
so they have their full size in `machine`. Each counts as a storm for the clients that it concerns, and everybody else is a bystander. A transaction of `batches` moves no rows, so the `source` gate allows it no query to Postgres.

The backfill of `maintenance` scales in the same way. It delays any reader of the slot, so Kestrel runs a *bare reader* beside the engine for comparison. That is a pgoutput client with streaming on and a walsender of its own, which keeps nothing.

- From the backfill's first row until the bare reader has caught up again, the `latency` gate asks that no delivery is more than 1 s behind the bare reader, in place of its p99. The limit of 2 s still holds.
- The bare reader has caught up at the first later commit that it reads within 25 ms. From that commit on, the usual limits apply, even if the engine is still busy with the backfill.
- Storms have their limit of 2 s throughout.
- The `load` gate fails unless the backfill commits within the measured run. Under the `machine` load, Postgres has needed about a minute for it.

The report's `backfill` section gives the delays of both the engine and the bare reader. [`machine` does not pass with this part](../streaming.md#under-kestrels-load).

## Screens

`--mix screens` is the rough mix, less `maintenance`, with people using it. Its rates of navigation and sleep are assumptions, since we found no company that publishes its own.

- **1.2 million users have 1.5 million connections.** Each is a [channel](../../docs/protocol.md#channels) to any node, with TLS, a token and compression. Every TLS handshake is a full one.
- **Each user has one of the rough mix's subscriptions, as a named shape.** For 913,000 of them it is the tasks of their teams.
- **A connection has twelve queries that [narrow](../../docs/queries.md#narrowing-a-named-shape) that shape:** four windows of 50, of which one has each task's project as a [related row](../../docs/queries.md#related-rows); two [counts](../../docs/queries.md#aggregates) by status; two plain shapes; and four that are kept from earlier screens. They filter by project, assignee, id, status and priority. 1% of connections hold 100.
- **One window is always the user's newest tasks,** so there are 1 million deliveries/s, counted for each transaction and connection.
- **75,000 queries are opened each second,** and as many are closed. 2% are on a customer's tasks, which nobody has read. One with too many rows for the channel is synced over HTTP, on a new connection.
- **5,000 clients leave each second, half of them in silence:** their sockets drop every packet. Of the 5,000 that arrive, 80% have been away for a minute, 15% for 15 minutes, and 5% are new. Nobody can have missed more than the run's writes, so in a short run the absences are shorter.

It has the rough mix's `exact`, `latency`, `broadcast`, `storm`, `failover`, `edge_failover` and `patience` [gates](../../tools/benchmarks/kestrel/README.md#gates), except that a client that wakes may be told to refetch a query. It also has these:

| gate | what it limits | limit |
|---|---|--:|
| `revocation` | The slowest delivery of a commit that takes a user out of a team, or a project away from one | 1 s |
| `first_rows` | The p99 from when a query was due to be opened until it has joined its channel | 200 ms, or 1 s on unread data |
| `waking` | The p99 from before a client that was away connects until all its queries are current | 500 ms |
| `gathering` | The time until everybody is current, on an empty cluster | 5 minutes |
| `cores`, `memory` | All roles and NATS, in `machine`. `fleet` has 96 and 192. | 13, and 24 GiB |

Every task and change is checked. Counts and related rows are checked at each checkpoint that changes them, and at the one before. The engine has `--max-subscriptions 4000000`.
The report's `left_out` section says what the mix does not yet do. If you start the nodes yourself, give `--credentials FOLDER`. Kestrel writes their `--shapes`, `--tls-certificate` and `--tls-key` there, and their `--jwt-secret` must equal their `--secret`.

## Gates

Each run is judged twice: under the *raised* limits, which are the target, and under the *first* ones. A mix with any rough part has the rough limits. A gate that was not measured has not passed.

| gate | what it limits | standard | rough | first |
|---|---|--:|--:|--:|
| `latency` | Ordinary changes, those to bystanders included: the p50 | 6 ms | 15 ms | |
| | their p99 in every 10 s. The first limit covers broadcasts too. | 50 ms | 100 ms | 250 ms |
| | the slowest delivery | 2 s | 2 s | 2 s |
| `broadcast` | The p99 of broadcasts in every 10 s | 150 ms | 250 ms | |
| `storm` | The last client of each storm | 250 ms | 1 s | 2 s |
| `first_sync` | The p99 for new clients with up to 2,000 rows, from before they connect until their first up-to-date | 50 ms | 250 ms | 1 s |
| `failover` | From the SIGKILL of a serve node until its last client is current on another, with 0 refetches. Behind edges no client may lose its connection, and the limit is on every delivery that is under way from the kill until the limit has passed. | 1 s | 2 s | 5 s |
| `edge_failover` | From the SIGKILL of an edge until its last client is current on another, with 0 refetches | 1 s | 2 s | |
| `patience` | The clients that never wait 1 s for a delivery, a first sync or a resume. The failover is left out. | 99.9% | 99.9% | |
| `cores` | The user and system time of all roles and NATS, in `machine`. `fleet` has 128, and `smoke` no limit. | 3.5 | 5 | 13 |

The clock starts at the time in the commit record. It stops when the client could show the transaction: at the up-to-date message on SSE, at the end of a long poll's response, or at a channel's checkpoint. The periods of 10 s slide by one second.

**A client that is refused, disconnected or never served counts with its whole wait,** until it leaves or the run ends. So does each change that it was due and never received. Only the changes that it missed while it chose to be away are not timed.
Kestrel's clients retry at once, with a request that is not live. Electric's real client would first wait for up to 1 s.

After the last write, Kestrel waits until the clients are current and quiet, for at most 60 s. The run then gets its verdict, even if nodes have hung or died.

The other gates have one limit for all mixes:

| gate | limit | how it is measured |
|---|---|---|
| `exact` | 0 wrong states, gaps, duplicates, missing deliveries, refetches for healthy clients, or engine processes that die | [See below.](#how-answers-are-checked) |
| `source` | A storm costs ≤ 10 queries to Postgres if its groups have never been read, and 0 if they are resident. No group's rows are read more than twice. Each arrangement may also have one scan of its keys, which is a `SELECT DISTINCT` with no filter. | From Postgres's log of the engine's statements and their keys. New clients cause reads all the time, so Kestrel must decide which reads belong to a storm. It takes the storm's period of 2 s or more, and counts every read that is a scan, or that names what the storm moved, the giant team, a subscribed member or a subscribed label. For the rough mix's 2,000 projects, it counts the reads that name one of those projects, the large team or one of that team's members. |
| `memory` | Each further subscription on resident data takes ≤ 2 KiB, and each idle connection ≤ 20 KiB. The whole engine stays under 12 GiB in `machine`, and under 120 GiB in `fleet`. | The total is the peak of the sum of the processes' resident sizes, including NATS. The cost of a connection is how much a fresh node grows for 3,000 idle streams, not counting the kernel's sockets. The cost of a subscription comes from `cargo bench -p sv-serve`, whose output is passed in with `--inside`. |
| `stalled` | Clients that stop reading do not make memory grow. Memory in the run's last third is within 10% of that in its middle third, and those clients really were disconnected. | From the means of one sample a second, and from `sharedview_evictions_total{reason="stalled"}`. |
| `resume` | The clients that left when the run began resume at its end with 0 refetches | The report also says how long a history the free disk would hold, at the rate at which it filled. |
| `unsubscribe` | Ending a subscription costs the same, within 2×, on a view of 50 values and on one of 50,000 | With `cargo bench -p sv-serve`. |
| `load` | The run achieved at least 95% of everything that was asked for, and the writers kept to their schedule | Commits are counted in Postgres's log, and deliveries at the clients. No write may be confirmed more than 1 s after it was due. |
| `level` | cores, memory, disk and p99 in the run's last fifth are within 10% of its middle fifth | Only [a long run](#long-runs) has it. The report's `fifths` has all five. |

The report gives percentiles for each kind of query. It splits latency at the moment when the walsender had sent the commit, which Kestrel samples every 3 ms, and charges any doubt to the engine.

It also gives CPU, memory and disk for each role, and the CPU of Postgres and of a proxy that you name to `kestrel meter`. `others` is everything else on the machine, and `stolen` is the time that a VM's host took. If those are large, the run's times mean little.

### The generator's own delay

The kernel notes when bytes reach a client's socket. The time from then until the client has checked them is the generator's own delay, as is any time that it takes to ask again or to reconnect. It is included in every figure, and is also reported by itself.
The `generator` gate holds it to a fifth of each limit on time, at the same percentile. If that fails, the run is *void*, unless it also failed `exact`.

A read has the time of its last bytes, so the delay is understated for a client that was sent several pieces while it waited.

On a machine with 16 cores or more, the clients have a third of them to themselves during the run, or a fifth in a rough mix. `--client-cores` changes that.

### Overload

```
make bench PROFILE=machine ARGS='--overload commits --producer target/release/kestrel-producer'
```

The engine and NATS are held to 7 cores, or to `--engine-cores`. Ten seconds into the run, `--overload commits` triples the commits for 20 s, and `--overload cores` leaves the engine 2 cores for 10 s. The log producer is not held to them.
The `overload` gate takes the place of the gates on time and cores. It applies their limits to the 20 s that begin 30 s after the overload ends, and allows no refetch in the whole run. No node is killed.

## Long runs

```
make bench PROFILE=machine ARGS='--mix filters --seconds 1800'
```

A run of 30 minutes or more has the `level` gate, and so has any run with `--retention`. [The journal](../levelling-off.md) has the runs so far. Such a run differs from a short one in four ways:

- The engine's `--retention` and `--replay-age` are a third of the run, so that its disks stop growing before the middle fifth.
- No client stays away for longer than that, less a minute. The clients of the `resume` gate therefore leave 9 minutes before the end of a 30-minute run, and not at its start.
- The engine has `--resume-bytes 256MiB`. A client of the busiest project misses tens of megabytes in that time, and by default it would be [told to refetch](../../docs/guarantees.md#when-starting-again-is-cheaper), which no gate allows.
- Kestrel reads its own replication slot every 30 s, since the WAL would not fit on a disk. That takes some of Postgres's CPU, and Postgres makes checkpoints.

If you start the nodes yourself, give them those three flags.

## How answers are checked

A client cannot keep all that it receives, so it keeps two digests. One covers the rows of its first sync. The other covers every change since, with its operation, its values and
its position. The client also checks the order of changes as they arrive. One client in a hundred also keeps its rows, as an application would, and notes their
digest every 5 s or so. So do the instances of Electric's real client.

In a storm, thousands of clients receive the same bytes. A worker inflates and parses those once, and compares each other client's bytes with them.

After the run, Kestrel's *oracle* works out what each client should have received. It reads the whole of Postgres's log from a slot of its own, and replays it over the generated data,
with the four queries written out by hand (`model/state.rs`, `model/oracle.rs`). It requires the following:

- Each first sync, and each state that a client noted, equals the query evaluated afresh at that position.
- Each client's changes are exactly those of its subscription between its first position and its last.
- A client that stayed to the end has no changes left to receive.

To check the oracle, Postgres itself answers 100 of the queries at the end. To check the checks, `tests/load/checks.rs` damages a correct stream in nine ways, and each is caught.

On a channel, every checkpoint counts as an up-to-date for all four shapes. The client requires that no change before a checkpoint has a later position than the checkpoint, and that no change after it has an earlier or equal one.
The oracle requires that the client received exactly the right changes, each at its true position. Together these prove that all four shapes equalled their queries at every checkpoint. `tests/load/screens.rs` makes the shapes disagree in six ways, to check that.

## Experiments

The options `--subscriptions`, `--clients`, `--rows`, `--commits-per-second`, `--concerned`, `--views` and `--seconds` change the load.
If you use any of them, the report is marked as an experiment.

`--faults` injects failures one after another, 30 s apart, and undoes each after 12 s. For each failure the report gives the slowest
delivery, the number of clients that were cut off and when the last of them was current again, the refetches, and the groups that were read from Postgres again.

```
make bench PROFILE=machine ARGS='--faults all --commits-per-second 5000 --clients 30000 --subscriptions 8000 \
    --rows 6000000 --views 0.2 --store-nodes 3'
```

`all` stands for `kill-serve`, `kill-store`, `pause-store`, `wipe-store`, `kill-jetstream-leader`, `kill-ingest`,
`pause-ingest` and `kill-everything`. There is also `kill-stores`, which `all` does not include. The gates make no allowance for faults, so in such a run read only the report's `faults` table and the `exact` gate.

To see whether many nodes put more load on Postgres, give `--serve-nodes 100` and look at `source.connections` in the report.

`--standby` runs a Postgres standby beside the primary, set up for [a promotion with no refetch](../../docs/postgres.md#promoting-a-standby). The run then shows what it costs to wait for that standby. `--faults promote` does the same,
and also crashes the primary under the full load and promotes the standby. The writers send again whatever the crash cut off. This fault also works with `--nodes`, on many machines. The standby then listens on the port after that of `--postgres-listen`, and the URL that Kestrel prints lists both servers.

## The log producer

The fleet's 300 million rows would take 85 GB in Postgres. `kestrel-producer` (`tools/benchmarks/producer`) stands in for Postgres, and computes the rows instead of storing them. It implements the
engine's interface to its source. It commits Kestrel's writes, answers and counts the engine's reads, and hands its log to the oracle. It runs
the real ingest role, and joins the cluster as an ingest node. It carries every part of the rough mix but `maintenance`. On one machine, give `--producer target/release/kestrel-producer`.

Its reads are instant, and are exact at their watermark, and
it has no standby. So a run with the producer says nothing about Postgres, or about the failover of ingesters. All of the producer's CPU and memory are counted as
the engine's.

## On many machines

You start each process on its host yourself, either by hand or with `tools/deployment/deploy`, as in [the fleet's runs](../results/fleet.md). One process is the coordinator. The others exchange load and results with it, and never commands. That connection
has no authentication, so keep it on a private network.

```
# Start NATS and the store and serve nodes, as in any cluster. Then, on each of their hosts:
kestrel meter --coordinator boss:7000 --process serve=$PID --folder store=/data/store
# One producer, with 8 GiB of memory for the fleet:
kestrel-producer --coordinator boss:7000 --nats nats://n1:4222 --peer-listen 0.0.0.0:7001
# One worker for every 14,000 clients, on any hosts:
kestrel worker --coordinator boss:7000
# The coordinator:
kestrel run --profile fleet --listen 0.0.0.0:7000 --nodes s1:3000,s2:3000,… \
    --remote-workers 109 --remote-meters 40 --remote-producer --json fleet.json
```

- **Real Postgres.** Without `--remote-producer`, the coordinator runs Postgres. Give `--postgres-listen HOST:PORT`, and start the ingest nodes
  with the URL that it prints.
- **The secret** of those nodes goes in `--secret` or `KESTREL_SECRET`.
- **Failover.** To measure it, kill any serve node but the first during the 8 s after the measured run, and leave it
  down. Each client's time is counted from when it lost that node.
- **Other faults of your own.** The JSON's `seconds` lists, for each second, the
  latency, the nodes and hosts that had late deliveries, and the clients that were cut off.
- **Where clients run.** Kestrel puts a client on a different host from its serve node, if there is one. `--clients-beside-nodes` puts it on the same host, which takes the clients'
  network out of the measurement.
- **Clocks.** Each process's clock is calibrated against the coordinator's when it
  joins, and the report gives the largest error. A worker's clock is compared again at the end, and its latencies are corrected for a steady drift. The producer's is not, so run it on the coordinator's host.

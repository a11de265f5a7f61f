# How each promise is checked

This entry names the tests behind [the guarantees](../../docs/guarantees.md), and describes the checker and its faults. [The campaign's README](../../tools/testing/faults/README.md) says how to run them.

## Further promises

The second column of each table names the tests of the promise. Tests without a path are in [`crates/sharedview/tests/end_to_end`](../../crates/sharedview/tests/end_to_end), and `make faults` is [the campaign](../../tools/testing/faults/README.md).
A † marks a test that was written together with the code that it tests, and not independently.

### Clients and the protocol

| promise | check | limits |
|---|---|---|
| Electric's client works unmodified, by long-poll and by server-sent events (SSE). | `electric_client` | Tested with version 1.5.28. Subsets get a 400. |
| `useShape` and eager TanStack DB collections also work unmodified, directly and behind nginx. | `cluster/ecosystem` † | They need [an option](../../docs/from-electric.md). We have not tried the Elixir client. |
| `awaitTxId` resolves only once the write is in the client's rows. | `cluster/ecosystem` † | It [can time out](../../docs/from-electric.md) for a write during a first sync. |
| A [window](../../docs/queries.md#windows) is Postgres's `ORDER BY … LIMIT` at every position, with ties, NULLs and moves that replace all its rows. | `make faults`; Kestrel's `windows` part †; `random` †, `cluster/windows` †, the simulation † | Ties follow the primary key's text if the engine cannot order that key as Postgres does. One commit that replaces 1,000 windows of 1,000 rows on one node [took up to 6 s](../results/performance.md#measurements), which breaks promise 4. |
| Pages by key range give every row once, and `OFFSET` or a bad `limit` gets a 400 that says what to do. | `windows` † | Two live pages [can drift apart](../../docs/queries.md#windows) unless the earlier has an end. |
| A window takes at most 2 KiB whatever its limit, beyond bounded caches, and a change beyond its fence is not evaluated for it. | `cargo bench -p sv-serve` †; the engine's stories † | Of N windows on one view, up to about 2√N are still looked at for each batch. The first window over a reach waits until all of it has been read. |
| A filter gives Postgres's answer, or a 400 that names the problem. | `random`, `bad_input`; `source` †, `crates/query/tests` † | [The page on queries](../../docs/queries.md) lists the rows that make a filter fail here but not in Postgres. |
| A row that makes a filter fail ends only that subscription. | `source` | |
| A column's value arrives as Postgres prints it. | `moves`; `source` † | Values are printed in UTC and in the ISO styles, whatever the database's settings. The `reg…` types, `aclitem` and the types of unknown extensions are refused. |
| The `electric-schema` header says `not_null` only for a column in which no null can follow. | `tests/protocol/messages.rs` † | |
| A client that reports its own handle as expired gets another handle, and keeps its rows. | `tests/protocol/streams.rs` † | |
| A client that accepts gzip gets the same messages, just as promptly. No other client gets gzip. | `make faults`, in which 4 clients in 7 accept gzip; Kestrel | Only `tests/protocol/streams.rs` † checks that a large transaction is compressed once for all clients. |
| All pages of a first sync are at one position, even across writes and restarts. | `moves`, `random` | |
| A transaction of any size passes through in bounded memory, and a client sees all of it or none. | `large` | Tested with a million rows, in under 400 MiB. A client that wants them all gets them in one response. |
| An HTTP cache that is keyed by the whole URL cannot make an answer wrong. | `random`, which resumes from every offset; `cluster/ecosystem` †, behind nginx | The checker itself has not been run through a cache. |
| An idle client's offset keeps advancing, and so does the replication slot. | `moves` | They advance every `--heartbeat`. While the engine is down, only `max_slot_wal_keep_size` bounds the WAL that the slot retains. |
| Bad input gets a 4xx that says what to change, and does not disturb other clients. | `bad_input` | |

### Postgres

| promise | check | limits |
|---|---|---|
| Postgres 15 to 19 are supported. | `crates/postgres/tests` † | Releases before 15.14, 16.10 and 17.6 are refused, and so is 20. These tests run on 15 and 19 unless you ask for more, and take no dump of 19. The end-to-end tests and the campaign run only on 18. |
| A harmless migration causes no refetch, and the engine notices every other migration. | `migrations`, `make faults`; `crates/postgres/tests` † | More migrations cause a refetch [without event triggers](../../docs/postgres.md#without-event-triggers), or [with the triggers switched off](migrations.md#migrations-that-no-trigger-announces). With the triggers off, the campaign tries only migrations that rewrite rows. Only the † tests try ones that are undone or overlapped. |
| Migrations, restores, role settings and new credentials cause no wrong answer, needless refetch or lasting stall, even while writing transactions are open across them. | `make faults`, from [a catalogue](#everyday-operations) | Tested by example. Only † tests cover `lc_monetary` and certificates. |
| The engine's triggers make no command fail. When the engine needs a lock to start following a table, it gives way to your queries. | `crates/postgres/tests` † | No test times the limit of 500 ms on that wait. A partition's `TRUNCATE` fails if its trigger cannot write to the engine's table, as on a full disk, since it would otherwise be lost. So does [an unchecked write](postgres.md#deferrable-primary-keys) to a table with a deferrable key, and a migration whose trigger fails and cannot record that. |
| No wrong answer comes from a commit that is visible in Postgres but not yet streamed, or streamed but not yet visible. | `source`; `crates/postgres/tests` † | Only the † tests cover partitions, generated columns and deferred keys. |
| A transaction that Postgres streams while it is still open gives the same log as if Postgres had sent it whole. | `crates/postgres/tests` † | Tested with aborts, savepoints, prepared transactions, migrations and a reconnect. |
| A value that Postgres cannot stream does not stop the engine. | `tests/protocol/operations.rs` † | [Its table's clients refetch, and in some cases all do.](../../docs/postgres.md#values-that-cause-trouble) |
| If the slot is dropped or the database is restored, every client that saw what was lost gets a 409. | `restarts`, `make faults` | Every snapshot in the campaign is of one moment. The simulation also mixes disks of different ages. A snapshot that includes RAM is only simulated, and imitated in `restarts` † and `tests/protocol/witnesses.rs` †. |
| A restart of Postgres, or of the machines of all ingesters, changes clients' handles but costs no refetch, even if everything else restarts too. | `make faults`; `electric_client` † | A client must store the handle of each 200 response together with its offset. Only `crates/postgres/tests` † covers a Postgres whose WAL the engine cannot read. |
| Rows that are resident in the store are served without a query to Postgres. | `moves`, with the tables locked; Kestrel's `source` gate | The store keeps rows up to `--held-bytes`. [A new signed stream](../../docs/permissions.md#how-far-back-a-client-reads) reads no table, but asks Postgres for its position, and gets a 503 while Postgres is down. |
| One change can move rows into 30,000 subscriptions at the cost of one query to Postgres, or none. | `crates/serve/tests` †; Kestrel's `source` gate | The gate allows 10 queries, and only the `fleet` profile has that many subscriptions in a storm. |
| The load on Postgres does not grow with the number of subscribers or nodes. | Kestrel's `source` gate; `cluster/log` † | It does grow with the groups of rows that are read for the first time. New signed streams share readings of its position, of which there are at most 1,000 a second. After a store node fails, some may be read again: [under the fleet's faults](../results/fleet.md#faults-at-peak) one group was read four times. |
| No change is lost or stalled when the engine narrows the TCP window of the replication stream. | Kestrel's `exact` and `latency` gates; `crates/postgres` † | The campaign's steady load is too light to make the engine narrow it. |
| If the database is misconfigured, the engine tells you the fix. | `bad_input` | |
| The SQL that `doctor` prints is enough, `explain` leaves nothing behind, and `uninstall` removes what the engine made. | `tests/protocol/operations.rs` † | `uninstall` [puts replica identities back](../../docs/postgres.md#replica-identity). |

### Security

| promise | check | limits |
|---|---|---|
| A database role that can read everything, but cannot write, cannot make an answer wrong. | `crates/postgres/tests` † | |
| No text from a client reaches Postgres as SQL, and the system catalogs cannot be synced. | `bad_input` | Tested by example, and not proved. |
| The engine does not start without `--secret` or `--insecure`, and it logs no secret. | `bad_input` | |
| A token gives access only to its own rows, and an offset does not reveal the key of any other row. | `tests/protocol/attacks.rs` † | [Rows that the token could see in the past stay readable](../../docs/permissions.md#how-far-back-a-client-reads), and a token cannot be revoked. |
| Neither an unauthenticated caller nor any single user can use up a node's memory, connections or capacity for first syncs. | `tests/protocol/attacks` † | [The threat model](../../SECURITY.md) has the bounds. It does not cover floods of traffic, or floods of accounts. |
| A client is never told the name of the database role, and a problem that the operator must fix is never a 400. | `make faults`, as `Leak` and `Protocol` | |
| Connections between nodes, and to NATS, can be authenticated and encrypted. | `cluster` † | |

### Failures and resources

| promise | check | limits |
|---|---|---|
| After `kill -9`, clients resume with the same handle. An empty or old data directory gives a 409, and never a gap. | `restarts`; [power cuts](../../tools/testing/faults/README.md) | The power cuts of a single process are imitated on one machine. |
| Any node can be killed, paused, cut off, restarted or added. | `make faults`; `cluster` † | Delays are judged only for [one failure at a time](../../docs/guarantees.md#4-changes-arrive-within-2-seconds). |
| The cluster recovers by itself after losing every NATS server, every store node, both of those together, every ingester, or everything. | `make faults` | Tested at the campaign's load. The first three were also tested [once by hand](../results/fleet.md#faults-at-peak), with 1.5 million clients whose [packets were bundled](../results/fleet.md#what-was-real). |
| A node that has stopped delivering says so within 10 s, with a reason. No node raises a false alarm. | `make faults`, as `FalseHealth`; `health` † | The campaign judges serve nodes unless two store nodes are away, ingesters when Postgres locks them out, and store nodes only for false alarms. The `health` test allows 20 s, so that it passes on a busy machine. If only some subscriptions stall, the check stays 200 and has a warning, which `stalls` in `crates/serve/tests` shows. |
| To a client, an operator's mistake is a 503 with no detail. | `health` †; `make faults` | |
| Clients keep their connections while no node is receiving the log, and for 90 s while the store is away. | `make faults`; `crates/serve/tests` † | The campaign judges event streams, in outages of up to 14 s. That includes outages of the stores and NATS together. |
| An overloaded node answers 503 with `Retry-After`, and a client that has stopped reading is disconnected. | `tests/protocol/connections.rs` †; Kestrel's `stalled` gate | |
| Clients that come back after a long time do not delay those that stayed connected. | `make faults`; `crates/serve/tests` † | In the campaign they come back a few at a time. They come back in large numbers only in [the fleet](../results/fleet.md). |
| If both copies of a shard lose their history, it is read back from the saved log, with no refetch. | `make faults`; `cluster/store` † | Only as far back as the saved log reaches. |
| A new or restarted cluster waits for store nodes that are down, but not for nodes that never existed. | `make faults`, seed 2500; `crates/cluster/tests` † | While it cannot read [the member list](log.md#nats), it waits for `--peer-patience`. |
| A rolling restart makes no request fail. | `cluster/serve` †, behind HAProxy | That test restarts serve nodes, on one build. An upgrade stops all nodes, and has [tests of their own](../../docs/operations.md#upgrading). |
| SIGTERM shuts a node down cleanly. | `make faults`, which allows 60 s | A store node first waits to hand over the shards that only it has. |
| A node that has missed more than the log keeps rebuilds itself. | `cluster/store` † | |
| A store node whose disk is old, empty, corrupt or full gives no wrong answer, and recovers by itself. | `make faults` | The node checks its rows at each start, but finds damage to its history only when it reads the damaged data. |
| Clocks affect only speed, and never an answer. | `make faults` | The campaign moves the wall clocks of engine nodes by up to 30 days either way. |
| A subscription takes at most 2 KiB beyond the data that it shares with others, however large its subqueries' results are. | Kestrel's `memory` gate | |
| Every queue, cache and history has a bound. | `large`; Kestrel's `memory` and `stalled` gates | Tested by example. No test reaches every bound at once. |

**Two things are promised but not checked:** the bound of 16 GiB on a transaction, at its real size, and the container files, which have never been built.

## The checker

During a run, each client records what it sends and receives. Afterwards the checker replays the database's history on a copy of the database, one transaction
at a time, and has Postgres run each query on that copy. The replay must end with the same rows as the original database, or the checker reports that it is itself wrong.

The checker takes one shortcut. While no table that a subquery reads is changing, whether a row matches depends only on that row. So for such a stretch of history, the checker runs each query once over all the row versions in it.
It still checks every state. Some things need more than that:

- **Windows.** Postgres also sorts every row version that passed the filter. At each position the checker keeps the first few of the versions that existed then.
  At intervals it compares the result with Postgres's own `ORDER BY … LIMIT`.
- **Channels.** At each checkpoint, every member is judged as if it had received `up-to-date` at that position.
- **Tables that undergo [everyday operations](#everyday-operations)** are not replayed. Instead, every transaction on them ends by running each query on the original database, and writing the results into the log.
- **Failovers and restores** leave the database with several histories. Everything that a client received between two refetches must fit one of those histories, whatever handles it had.
  A client may not begin in a history if it has already seen a later one, if its node started after that history was abandoned, or if that was over 12 s ago.
- **`now()`** is a table of one row in the replay. The commit that makes it tick can be the engine's own, which the checker's slot does not see. So a tick may come at any position between
  the two commits on the query's tables that surround its second, and never before the client's own clock has reached that second.
- **Changed shapes.** Everything between two refetches must fit one revision that was in force when it began, and may include nothing that was committed after every node had the next.
- **Signed streams** must begin after every transaction that a node had sent in answer to an earlier request.
- **Refetches** need a disturbance that concerns the client, and that can give the 409's reason. Each fault excuses a number of them, such as one for each statement of a migration, and one more on an overloaded machine. Storms and scripts have no number.

[The checker's own tests](../../tools/testing/checker/tests) damage a correct record in many ways, and require the checker to name each kind of damage.

## The campaign

The campaign runs a real cluster under load, injects faults, and gives the clients' records to the checker.

```sh
make faults                                           # one round of 20 faults: 10 to 15 minutes and 8 cores
make faults SEED=7000 ROUNDS=13 ARGS='--faults 45'    # 585 faults
make faults ARGS='--only Everyday --faults 53'       # the whole catalogue of everyday operations
make faults ARGS=--edges                              # clients connect to two edges
make faults ARGS='--only Disk --overlap 1 --subscriptions 200 --commits 300'
```

A round starts Postgres, three NATS servers, two ingest nodes, three store nodes and three serve nodes. It needs Linux, but not root. Its load is as follows:

- There are 2,000 subscriptions, and 400 more arrive during the round. Some queries have `NOT IN`, `OR` and three levels of subqueries. Others filter by ranges, prefixes, arrays and jsonb.
- Some clients stay away for minutes, some read slowly, and some reconnect every few seconds.
- There are at least 2,000 commits a second, and a storm every 4 s. Every 1.5 s, one transaction changes up to 6,000 rows, or up to 3,000 values in a subquery's result.
- With every third seed, the engine's database role owns nothing. With every fifth of the remaining seeds, the role owns the tables and there are no event triggers.
- With every other seed, Postgres streams open transactions from a size of only 64 kB.

These run beside that load:

| | |
|---|---|
| windows | Sixty queries, with ties, NULLs, and text in libc and ICU order. Some moves replace all the rows of a window. Each window has three clients: a steady one, a slow one and one that keeps reconnecting. |
| channels | Forty channels, over WebSockets and over POST, with six or seven shapes each. One shape joins late, and migrations make another refetch. Two channels in five also remove shapes, add them again, and reconnect. |
| permissions | The nodes have a secret. A quarter of the clients' streams are signed, and the others share handles, so that they can be compared. Up to six users follow [named shapes](../../tools/testing/faults/src/access/shapes.toml) with tokens, over HTTP and on channels: narrowed, with related rows, and with `now()`. Twice a second the nodes are asked for what they must refuse, with a bad token, another user's handle or too early an offset. No token expires during a round. |
| wide columns | A table with seven TOASTed columns. For six of them, the first query that selects, filters or orders by the column arrives during the round. |
| streamed transactions | Every 5 s there is a transaction of over 5 MB, with nested savepoints. Most of its rows are rolled back, and one such transaction in four is aborted. |

The campaign then injects faults, up to four at a time, for up to 12 s:

| | |
|---|---|
| processes | It kills, pauses or restarts a node of any role, or Postgres. It kills, pauses or wipes a NATS server. It adds a store node, and then loses it. It kills one of these sets at once: every NATS server; every store node; both of those; both ingesters, with their disks; or every node and NATS server, with or without Postgres. |
| network | It cuts a link both ways or one way, resets it, delays it or loses packets on it. The link is between a node and NATS, between a node and the nodes that call it, between a node and Postgres, or between NATS servers. |
| disks | A store node's disk is old, empty, corrupt or full. An ingester's disk is empty. |
| Postgres | The slot is dropped. Postgres fails over to a replica that is behind. A migration runs, either a harmless one or one that rewrites rows, with the event triggers on or off. |
| promotions | A standby is promoted while the old primary is shut down, has crashed, is frozen or goes on writing, or while the standby is behind. After each round, an engine that runs as a single process is also replaced by its standby four times. |
| storms of migrations | For 5 to 17 s, migrations follow each other with little or no pause. Half of them are [built to leave little trace](../../tools/testing/faults/src/everyday/hostile.sql) in the catalog. Only the clients of the six tables that they touch may refetch. |
| restores | Postgres's disk goes back to a snapshot, on the same timeline. This happens in three ways: to Postgres alone; to the point where JetStream stopped saving, while every node restarts; or together with every other disk, so that only clients remember the lost commits. Postgres's WAL then grows past its old end before the engine connects. |
| shapes | In every other episode the file of shapes is changed, and one serve node gets `SIGHUP`. |
| everyday | One fault in three is [an everyday operation](#everyday-operations). |
| others | A node's clock jumps. A tenth of the clients stop reading. All clients reconnect at once. |

A seed fixes the faults and each writer's statements, but not their timing. A round that fails leaves its record and
every log in `target/faults`. `make test` runs four small rounds. Since its machine may be overloaded, a change counts as late there only after 15 s and a first sync after 60 s, and a node may refuse requests. No fault excuses a 500 or a panic.

The nodes inherit `SHAREDVIEW_*` variables from your environment, so you can try tighter limits. For example, with `SHAREDVIEW_REPLAY_AGE=40s` the saved log is too short to replace
history that the store nodes failed to copy. Only with such a short log does the checker excuse a refetch after both copies of a shard are lost.

The injected faults differ from real ones in three ways:

- Network faults are made by TCP proxies. A lost packet therefore appears as a program would see it, as the delay of a retransmission.
- A fault between NATS servers affects only the routes that were opened towards one of those servers.
- A killed process loses nothing that it had written, even if it had not synced it. Only [a power cut](../../tools/testing/faults/README.md) loses that.

### The awkward round

Each seed ends with a round of the requests and faults behind past bugs. `--only Awkward` runs it alone, and `--without Awkward` leaves it out.

- Beside the usual load there are [queries with one text and different plans](../../tools/testing/faults/src/lookalikes.rs), rows that list 3,000 readers, and clients that begin with three subsets at once, whose requests and replies overtake each other.
- The ingesters also serve clients, so that a leader which is cut off still has some.
- [Its faults](../../tools/testing/faults/src/timetable.rs) are fixed: three rolling restarts of every node; backlogs of 50,000 commits at a restart; a leader that is cut off during a promotion; and migrations that no trigger announces, during an outage or just before a promotion.

### Power cuts

```sh
make faults ARGS=--power-cuts
```

This follows the timetable of [the first test on virtual machines](../results/fleet.md#power-cuts): the same cuts in the same order, over 315 s, with delays excused for at most 15 s after each restart. It then cuts the power of a single process four times. `make test` has a short form.

A machine falls silent without closing its connections. [A preloaded library](../../tools/testing/faults/src/disk.c) has noted what each engine node synced, and the node starts again with only that: every later write is undone, and so is every
file that was created, renamed or removed since its folder was synced. No store may then start empty. A real disk may keep some of those writes, which only the simulation and the store's own tests try. NATS and Postgres are killed too, but keep all that they had written.

### Everyday operations

[The catalogue](../../tools/testing/faults/src/everyday/catalogue.sql) has 53 things that teams do to Postgres. It includes the SQL that Rails, Django, Prisma and Flyway send for migrations,
vacuums, partition maintenance, dumps and restores, changes to the settings and the credentials of the engine's role, and a purge of the saved log. The campaign holds one writing transaction open across
each SQL statement, and four other writers keep transactions open all the time.

Each entry says which clients may be told to refetch, down to the column that they use.
A 400 is allowed only while the query is invalid in Postgres itself, or its table has no primary key. To add an operation, add its SQL to that file.

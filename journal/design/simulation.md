# The simulation in detail

[Its README](../../tools/testing/simulation/README.md) says how to run it.

## The simulation

[`tools/testing/simulation`](../../tools/testing/simulation/src/lib.rs) runs the real ingest, log, store, cluster and serve crates, and the real session of a channel, on one thread. They form a
cluster of three or seven nodes, and more may join it. A third of the seeds add two [edges](../../docs/deployment.md#edges). Only the database, NATS, the connections, the disks and the clock
are simulated.

Each simulated process has its own Tokio runtime, whose clock is paused. The processes take turns of 10 ms, in an order that the seed chooses. So killing a process ends
all its tasks at once, and pausing it stops its timers.

Work takes virtual time. Each process has one core, and [pays a price](../../tools/testing/simulation/src/cpu.rs) for each unit of the engine's work, byte of the log, stored change, call, row read and write to a client.
Work is counted and never timed, so a seed still replays. Whatever is not counted is free, so give new kinds of work a price.

The seed also chooses the nodes' roles, the writes, and 10 or 34 clients with random queries. It sets the engine's limits low enough that a run reaches them, and shrinks [its thresholds](../../crates/engine/src/tuning/mod.rs) afresh at each boot. It then injects
overlapping faults for 4 to 13 seconds:

| | |
|---|---|
| processes | One process or all of them are killed, with or without a loss of power. One is paused, with or without its clock, or its core becomes up to 2,000 times slower. A store node joins or leaves. A zone is lost together with JetStream's leader. Nodes restart with another `--zone` or `--copies`. |
| network | A link between nodes, NATS and the database is cut, one way or both. Messages are lost, delayed and reordered. |
| the saved log | JetStream holds elections, has stale replicas, loses the reply to an append, or loses the whole stream. |
| disks | A disk is empty, old, corrupt or full. |
| database failures | The database crashes and streams commits again, loses the slot, fails over, or stops cleanly. Everything loses power at once. The database refuses to say where it crashed. Its reads and its stream are slow. |
| restores | The database is restored to any earlier moment: alone, with a power cut of every node, together with the saved log and the disks, or with its RAM. In half of the seeds clients bring [witnesses](log.md#witnesses), and a restore may then leave no other trace. |
| schema changes | Tables are truncated and migrated. [Columns are omitted from the log](postgres.md#wide-rows), whether or not a query uses them. In half of the seeds, new indexes and statistics make the planner change its access paths. |

At all times there are also large transactions, rows that swap their primary keys, commits that are streamed before they are visible, and commits that are visible before they are streamed.

One seed in four ends with [a script](../../tools/testing/simulation/src/crowd.rs) for several windows over one key, since random queries on so few rows hardly ever make a node spare its windows a change.

In half of the seeds, the store nodes [cannot read history back from the saved log](../../tools/testing/simulation/src/short_log.rs). Otherwise that repair would hide any bug that loses their history.

Each request goes to any node, and passes [the same checks of its handle and offset](../../crates/serve/src/admission.rs) as it would over HTTP. Clients go away, and come back with old offsets. A seed fails unless all of these hold:

- After **every** transaction, every client's rows equal what [a simple, separate evaluator](../../tools/testing/simulation/src/predicate.rs) gives for its query.
- At every checkpoint of a [channel](../../docs/protocol.md#channels), all its members equal their queries in one and the same state of the database. There are two channels, whose shapes join, leave and refetch.
- Every offset and checkpoint has the right witness, unless the history is gone.
- Every event has the right old row and transaction id, arrives once, and changes something.
- A handle and an offset give the same messages each time, on any node, whether they are delivered live or by catching up. To check that, a run ends by reading every stream again, from two offsets at once.
- Every refetch has one of these causes:
  - a migration that the query can see;
  - the end of an epoch, and each epoch that ended must be explained by a fault that broke the history;
  - a restore that undid the client's position or its incarnation;
  - a promotion of a standby that was not synchronized, if the client's incarnation was named afterwards by the old primary;
  - a promotion of a standby that lacks the client's position, which an earlier primary streamed after it was replaced;
  - a crash that the database would not locate, if the client was ahead of the saved log;
  - a short retention;
  - the loss of a second disk.
- Within 60 s of the last fault, every node and client is current and every shard has two copies. From then on, changes arrive within 2 s.
- Nothing panics, and no valid request is refused for good.

A round of 100 seeds or more also fails if it never took one of [the rare code paths](../../tools/testing/simulation/src/round.rs) that it is meant to reach.

### Keeping it deterministic

On any one commit, a seed replays exactly. A test checks that by comparing digests of the trace. To keep it so, code in a role must:

- take the time from `tokio::time`;
- write `biased;` in every `select!`;
- hash with `FixedState`;
- use `sv_ports::watch` and not Tokio's `watch`, which wakes its waiters in a random order.

### What it does not test

- [The restores that the engine cannot notice](log.md#what-it-cannot-notice), for clients without a witness.
- The Postgres and JetStream crates, Electric's protocol, sockets, tokens, and the code for real disks.
- An engine that runs with no NATS.
- Races between threads.
- Anything that needs more than a few hundred rows.

## Recorded streams

A subscription's stream is a pure function of its query and the log, so no change to the engine may change it. Clients rely on that when they resume across an upgrade.
[`streams.txt`](../../tools/testing/simulation/streams.txt) has a digest of the streams that `2b732361` gave for each of 1,000 workloads, and every build must give the same.

| fixed by [the workload](../../tools/testing/simulation/src/streams/workload/mod.rs) | left to the seed |
|---|---|
| Three tables, with their indexes and statistics, NULLs, arrays, jsonb and a key of two columns | One, two or four nodes, their limits and their speed |
| 30 to 120 transactions, some of which rewrite a whole table, with their positions and ids | The pace of commits, the batches, and the engine's own commits between them |
| Truncations and migrations | Kills, cut links, lost messages and slow reads |
| 8 to 28 queries, with subqueries, negation and windows, and the position of each first sync | When clients read, leave, resume, and read a first sync again |

A digest covers the rows of each first sync in order, each change's position, transaction id, operation and old and new values in order, and each refetch. It leaves out handles, cursors, the encoding, and where pages end.
Subsets and changes of statistics are not recorded. A change to the planner's choice of access paths changes the order, and so the digest.

Seed *n* plays workload *n* mod 1,000, so further seeds try the same workloads under other schedules.

```sh
make streams SEED=1000 SEEDS=500
make streams-diff SEED=117    # builds the release, and prints the first events that differ
make streams-record           # asks the release again. Only a change to the workloads calls for it.
```

The last two need a clone with its history. When the engine's interfaces change, adapt `node.rs`, `front.rs` and `streams/reader.rs`, and leave `streams/workload` and the transcript's text alone.

## Fuzzing

The fuzz tests mutate valid inputs, starting from a seed. They do not use coverage feedback. Each requires that nothing panics, and also what this table says.

| input | crate | what else must hold |
|---|---|---|
| where clauses | `crates/query` | A clause that is accepted gives the same answers as in Postgres. Memory is bounded. |
| handles, offsets and query strings | `crates/http` | Printing a value and parsing it again gives the same value. |
| batches, and the saved log's records | `crates/log` | Each batch that a reader gets still continues the one before. Memory is bounded. |
| frames and announcements between nodes | `crates/cluster` | No forged message is accepted. |
| requests and replies between store nodes | `crates/store` | The node keeps running, and no request changes its answers. |

# Ingest and the log

Only one ingester, the *leader*, reads Postgres's replication slot. Every other node gets the changes from the engine's own *log*, which is a sequence of batches of committed transactions. The leader *broadcasts* each batch to all nodes, and also
*saves* it, so that a node that missed a broadcast can replay it. This page calls any node that follows the log a *reader*. [The architecture](../../docs/architecture.md#words) defines the other terms.

`crates/ingest` turns Postgres's stream into batches. `crates/log` broadcasts and saves them, and repairs gaps. It has
three transports: a directory, for a single process; NATS with JetStream (`crates/jetstream`), for a cluster; and memory, for tests.

## From a commit to a reader

1. The leader reduces each transaction to its net effect, which is one change for each primary key, sorted by table and key. If the transaction is larger than 16 MiB, the leader sorts it on disk.
2. Commits are gathered for a time that [grows with the load](../../crates/ports/src/pace/commits.rs), from nothing up to `--batch-interval`. One [check of the catalog](migrations.md#migrations-that-no-trigger-announces) covers all of them.
   The leader then broadcasts them at once. It splits a transaction across batches only if the transaction is larger than 1 MiB.
3. Meanwhile the leader saves the batch. On a local disk it does so at once, and in JetStream at most every 50 ms.
4. The leader acknowledges to the slot only what has been saved. It moves the slot only to a commit or to progress that Postgres has reported, and so never into a transaction that is partly saved. It also keeps the slot behind the newest transaction, which is called the *anchor*. Postgres therefore streams the anchor again on each new connection, which proves that it still has the same history.
   On an idle database the leader commits a transaction of its own every 10 s, so that the anchor and the slot keep advancing.
5. A reader accepts a broadcast only if it continues from what the reader already has. If there is a gap, the reader asks the leading ingester for the missing batches, and then any JetStream replica.
   A replica may be stale, so only the JetStream leader can tell the reader that those batches are gone for good. If eight readers ask the leading ingester for the same batches within half a second,
   it broadcasts them again for everybody.
6. A replica may even have records that the others lost. So a reader takes a saved batch only if the log's present history includes it, by its [incarnation](#restores) and position. A broadcast of the last 5 s can show that. Otherwise the reader asks the JetStream leader for the last record and its catalog, which count for 5 s too.

## When things fail

When a new epoch begins, every client refetches.

| event | outcome |
|---|---|
| The leader dies | Each standby ingester checks the slot every 100 ms. One of them takes it, and continues from the saved log. |
| The leader is paused, or cut off from NATS | Its keepalives stop. After 2.5–3 s, a standby ingester that is not cut off itself terminates the leader's walsender, which frees the slot. |
| The leader's machine dies, with a NATS server | A standby takes over just as soon, [without waiting for JetStream](#taking-over-during-an-election). |
| The leader cannot keep up | A standby [takes the slot from it](#a-slow-leader). |
| JetStream cannot save | Broadcasts continue, but the slot is not acknowledged. When 128 MiB are unsaved, the leader stops reading from Postgres. |
| The leader cannot read the saved log | A leader on a promoted standby may have replaced it. So it stops broadcasting after 20 s, or after 3 s if it hears nothing from NATS either, until it can read the saved log again. |
| A node starts, or the log returns after 6 s of silence | The node answers 503 until it has applied everything that Postgres had committed by then. |
| JetStream loses its newest records | The leader writes them again, from its memory (which has the last 8 MiB) or from the slot. If neither has them, a new epoch begins. |
| A JetStream replica answers but never catches up, as when the other two have gone back to older copies | No reader takes from it what the present history lacks. After about 20 s the leader cuts the stream down to the two good replicas, and 10 s later adds a new third. That needs NATS 2.15. With an older one, stop that server and empty its directory. |
| JetStream, or the data directory, is emptied | A new epoch begins. |
| A reader misses more than `--replay-age` or `--replay-bytes`, or finds a hole in the saved log | That reader starts afresh from the end of the log. Other readers are not disturbed. |
| Every copy of a shard's history is lost | The store nodes [read it back from the saved log](store.md#between-nodes), as far as that reaches. |
| Postgres is restored, or the slot is lost | If Postgres cannot stream the anchor again, a new epoch begins. If it can, see [Restores](#restores). |
| A Postgres standby is promoted | The leader on the new primary [takes over the saved log](postgres.md#how-it-stays-exact), which stops any leader on the old primary. The epoch continues if the new primary can stream the anchor again. |
| A node meets a newer format than it can read | It logs that it needs an upgrade, and waits. It neither evicts the leader nor begins an epoch. |

### Taking over during an election

JetStream takes 4 to 9 s to elect a leader, and cannot say where the saved log ends until it has. So each standby ingester reads that end twice a second, and the leader keeps the slot 0.8 s behind what it has saved.
If JetStream does not answer within 150 ms, the standby continues from the end that it last read. It proves Postgres's history as usual, and may broadcast until 20 s after that reading, which is no longer than the old leader could have.

The standby waits for JetStream instead if its reading is over 10 s old, if Postgres has restarted or been promoted, or if it hears fewer than half of the nodes that it heard at that reading.

### A slow leader

A standby compares the end of Postgres's WAL with the log. It takes the slot if all of these have held for 5 to 6 s:

- The log is over 2 s late, and is getting no less so.
- The log has advanced twice meanwhile, so one large transaction or lock is not the cause. A new leader would only begin that work again.
- The walsender has been waiting for at least a third of the time, so Postgres is not the cause. The standby can see that if it has the leader's database role, or `pg_read_all_stats`.

Every standby gives the successor 30 s, and twice as long for each earlier handover of this kind, up to 16 minutes. It forgets them after an hour without one. So ingesters that are all too slow change places ever more rarely.

## Bounds

| what | bound | what happens at the bound |
|---|---|---|
| transactions that are still in progress | 16 GiB on disk, in total | [Postgres keeps them instead](../../docs/postgres.md#large-transactions). |
| one transaction | 16 GiB of changes | The clients of the tables that it writes to beyond that size refetch. |
| arrangements (keys by which the engine indexes a table) | 64 for each table | A query that needs another is refused. |
| deleted shapes | 1,024 for each table | All the table's clients refetch, and the list of deleted shapes is cleared. |
| fills that are waiting for a connection to Postgres | 32 MiB of requests for each priority | The client gets a 503. |
| requests to follow a table that the engine does not know yet | 200 a second, and 256 waiting | The client gets a 503. |
| broadcasts that a process keeps in memory | 32 MiB, or up to 512 MiB if one of its readers has yet to reach them. A single process goes beyond 32 MiB only for those that came within a second of the latest, and not for a transaction of over about 2 MiB. | A slower reader replays the saved log. |
| repeated broadcasts that a process keeps in memory | 64 MiB, for 20 s | A slower reader fetches the batches for itself. |
| saved batches that the leader keeps in memory | 8 MiB, or 128 MiB while readers have gaps | Readers that need older ones replay the saved log. |

## Restores

If you restore Postgres from a disk snapshot, it keeps its timeline and the engine's slot, and it reuses LSNs for new transactions. A client that saw the commits which were undone now holds an offset that looks valid, but that names a different state.

Usually the engine detects this directly. If the saved log, a standby ingester, a reader or a store's disk has anything that the restore undid, the epoch ends and every client refetches. But a client may be the only
one left that saw those commits. That happens if the saved log was restored too, or if the restore lost only commits that had been broadcast and not yet saved.

For that case, each client's handle names an *incarnation*. An incarnation is a period in which Postgres never stopped, and in which each leader received the broadcasts of the leader before it. It works as follows:

1. Before each batch, the leader records a *broadcast limit* in Postgres's memory, in an unlogged sequence. This is how far the WAL has come, so no client can be past it. If Postgres is restored, the limit goes back with everything else.
2. A new leader begins a new incarnation if Postgres has stopped since the last one began, or if this leader has received no broadcast. The old incarnation ends at the broadcast limit.
   - A crash of Postgres loses the limit. The leader then reads the headers of the WAL's records to find the first crash, even one that no engine saw, and ends the incarnation there.
   - An ingester notes in a file what it has received. On Linux that file still counts after `kill -9`. It does not count after a reboot, or if it was copied back into place.
   - Any leader also begins one if over a minute lies between two commits, since it commits every 10 s itself, or every 30 s on a busy database. A restore with RAM leaves such a gap once Postgres's clock is right. The old incarnation ends before the gap.
   - So it does if Postgres's clock gains over 2 s at once on the leader's own count of time, as when both are restored. The stream gives that clock with every message. From either sign until the next commit, the leader holds the position still.
3. The leader inserts the incarnation as a row in Postgres, with a random name. The next transaction in the stream adds it to the engine's catalog, so every leader arrives at the same list of incarnations.
4. A client may resume only if its incarnation is in that list, and its offset is not past the end of that incarnation. Otherwise it gets a 409 with the reason `restored`.
   After a mere power cut no client is past the end, so nobody refetches. Nodes apply the same rule to each other's reads, fills and batches.

Each new incarnation makes every client reconnect for [a new handle](../../docs/protocol.md#handles-and-offsets). To avoid needless ones, run two ingesters, and reboot them or replace their `--data-dir` one at a time. The engine keeps the last 256 incarnations.

**If Postgres does not let the engine read its WAL.** Finding a crash needs a second walsender and permission for physical replication, for a moment. If Postgres refuses, the incarnation ends with the last broadcast
that the leader can prove. A client that was ahead of that refetches, even after a mere power cut. A node that was ahead carries on if the new leader
streams the same last transaction as the node had. The epoch ends only if it does not.

### Witnesses

A VM snapshot **that includes RAM** lets Postgres continue without a restart, and so without a new incarnation. If the nodes and the saved log were restored too, no server has any trace of what was undone.
The two futures of the snapshot then share positions and transaction ids, and differ only in their commits' times.

So every offset and checkpoint carries a *witness*, which is a 53-bit hash of the position and time of the last commit at or before it. The client brings it back, and the node compares it with its own:

| the node's witness | outcome |
|---|---|
| is the same | The client resumes. So it does if it brings none. |
| differs | A 409 with the reason `restored`. |
| is older than the last million commits, or than the node | The node asks [the store](store.md#what-is-on-disk) for the commits of that mebibyte of WAL, once for all its clients. The request waits for up to 10 s, and then gets a 503. |
| is in no store's history any more | A 409 with the reason `retention`. |

### What it cannot notice

Each `up-to-date` has an offset with its witness, and Electric's client gets it [as padding](../bugs/event-stream-keeps-a-row-that-a-restore-undid.md). A resume that brings none [refetches](../bugs/bare-offset-keeps-what-a-restore-undid.md).

For such a client, the engine misses a restore if all three of these are true:

1. The snapshot includes Postgres's RAM.
2. Every node and the saved log have forgotten the commits that the restore undid.
3. Postgres crashes before any ingester has connected to it. Or else an ingester continues with no sign of the restore, and Postgres reuses the client's position before its clock shows a gap or a jump.

**If you have such clients, drop the engine's slot after you restore a snapshot that includes RAM.** That begins a new epoch. [The journal](../witness.md#event-streams) shows why no server can do better.

## NATS

The JetStream stream is called `<name>_log`, and its subjects are under `<name>.log`, where `<name>` is the engine's `--name`. It reserves `--replay-bytes` on each server. It has
three replicas as soon as there are three servers.

- **Set `sync_interval: always` on the NATS servers,** so that a power cut loses nothing that they have confirmed.
- **Do not give the stream an age limit of its own.** The leader trims it by age. With a limit in JetStream, a long stop of the engine would empty the stream, and every client would refetch.
- If you create or edit the stream by other means, the leader restores the settings without which it could not save. They are the subject, `limits` retention, discarding old messages, acknowledgements, direct gets, and no limit on a message's size.

A second stream, `<name>_census`, reserves 4 MiB and lists the store nodes. It lets a restarted cluster tell a store node that is down from one that never existed. Each store node adds itself to the list. The others remove it once it has been
silent for `--peer-patience`. If the list is lost, the nodes write it again, and include every node that they are still waiting for. A node that cannot read the list assumes, for the length of `--peer-patience`, that there are more store nodes than it has heard from.

A third, `<name>_nodes`, reserves 2 MiB. Every node has an entry there until it stops cleanly, from which [`sharedview status`](../../docs/operations.md#watching-it) knows what is missing. The engine runs without it.

# Witnesses: noticing a restore that only a client remembers

## The problem

Take a snapshot of Postgres and of every node, with their RAM. In one future Postgres commits A at position P, and a client receives it. Then the snapshot is restored, and Postgres commits B at P.
The client comes back with a handle and a position that are both valid, and keeps A for ever. [Incarnations](continuity.md) cannot show it, since nothing on the servers knows that the first future happened.

[The first attempt](bugs/restore-with-memory.md#the-check-value-that-was-built), which is in `2b732361`, gave clients 16 bits of a hash of one commit in each 100 ms. It was checked only against a node's memory.
So a false value was accepted after a restart, which is just when a restore happens. A shape that joined a channel, a page of a first sync and a saved offset had no value at all.
That entry rejected an exact check as "an index of two billion commits a day". It never worked out the size, which is 2% of the history that the stores keep anyway.

## What was built

A position's *witness* is 53 bits of a hash of the position and time of the last commit at or before it. It landed in `3ad0ae65`.

- **Every commit in the log counts,** even one that netted to nothing. The leader commits every 10 s, so no position is far from one. Leaders already had to agree on those commits, since a follower ends the epoch if they do not.
- **It is in the offset,** as `<lsn>_<witness>` or `<lsn>_p<witness>.<token>`, and in a checkpoint's `check`. A number below 65,536 means that there is none. That covers `<lsn>_0` and every `check` of `2b732361`, so nobody refetches at the upgrade.
- **It is in the ETag too.** Otherwise a browser's copy of a first sync from the undone future would be revalidated, and given the new future's witness.
- **A serve node keeps the last 2²⁰ commits,** which is 42 s at 25,000 a second. For an older position it asks a store for the whole mebibyte of WAL around it. The block is known before it is read, so clients share one read, and the answer is cached.
- **Every store keeps all the times,** in one record for each such block. They are written in the same atomic write as the saved state, so the disk never has a time beyond its mark that a restore could make false.
  A store copies them before it copies history, and salvages them with history. So the rule that a shard is never given up until another node has its history covers them too.
- **A node must also give a witness with every position.** A checkpoint of a long catch-up waits for the store. Sending it without one would have left a hole whenever a store was slow.
- **A channel ends when its node starts afresh from the log.** Before, it admitted its shapes again by their bare positions, and the log that follows may be another future's.

## Cost

The figures are from `cargo test --workspace --lib cost_of -- --ignored --nocapture`, on one core of a shared AMD EPYC. That is the test profile, with `opt-level = 1`, and the machine was busy, so a release should be no slower.
The commits are synthetic: 25,000 a second at random times, with about 500 bytes of WAL each. The whole engine was not timed before and after.

| what | cost | at 25,000 commits a second |
|---|---|---|
| the log | nothing, since batches already had the times | |
| a store's disk | 3.24 bytes a commit | 7 GB for a day of history, beside 367 GB of changes at 170 bytes each |
| a store's CPU, without the LSM tree's background work | 25 ns a commit | 0.0006 cores |
| a store's read of one block, from the page cache | 64 µs, for about 7 KB | |
| a serve node notes a commit | 2.9 ns | 0.0001 cores |
| the witness of the newest position, as for most checkpoints | 15 ns | |
| of a position in the last 100 ms | 72 ns | |
| of any position in the last 40 s | 650 ns, most likely cache misses | |
| a serve node's memory | up to 16 MiB, and 8 MiB of cached blocks | |
| the wire | 11 bytes more in a checkpoint, and 15 in an offset | |

A test has 10,000 clients at different positions in 5 MB of WAL. A node that was up makes no read for them, and one that has just started makes five.
We stopped there. The least that a witness can cost is one lock and one hash, which is what the newest position takes, and a write to a socket takes a hundred times as long.

## Weighed, and not built

| idea | why not |
|---|---|
| Keep the time in each change's record in the history. | A shard has only some of the commits, and the witness needs the last of all. The record's layout is frozen too. |
| Shard the times, with two copies. | It saves 2% of one node's history, and needs a handover of its own. |
| Store each commit's hash, and not its time. | A hash takes 7 bytes, where two differences take 3. |
| Keep one commit in each 100 ms on disk. | A client within 100 ms of the snapshot is missed, which is 2,500 commits. |
| Chain the hashes, so that each covers all commits before it. | A leader could no longer compute a witness from Postgres's log alone. It would help only where two futures have a commit with the same position and microsecond, as a subscriber's can, whose commits have its publisher's times. |
| Accept a witness whose time the stores no longer have. | A client could then outwait the check. Its changes are gone by then too, so the refetch costs nothing. |

## What went wrong on the way

- **The witness first came after a page's token.** A URL that was cut short then lost only digits of the witness, and got a 409 where it had got a 400. It now comes first, so the token's checksum is what is cut.
- **A store that starts exactly at an arrangement's first commit lacks that commit's time.** We first counted that as missing history. A node whose peer was down then waited for it for ever, which an old test of salvage showed. It now looks in the saved log, and waits for nobody.
- **Ascending keys were the first plan.** The disk's interface scans only forwards, so each record would have had to repeat the commit before it, and imports would have had to mend that. With descending keys an import is a union of sets.

## A second reading

A reader who wrote none of it guessed at how it gives a wrong answer or a needless refetch. A script kept every offset that a cluster gave, and asked for each again on every serve node after each fault. It also sent each with one bit of its witness changed, which always got a 409.

| guess | outcome |
|---|---|
| Two leaders log different commits, since Postgres skips an empty transaction unless it streams it. | Wrong. The source drops a streamed one that has nothing left. Tried with a large write to another table, and with one rolled back to a savepoint. |
| Equal times, or times that go back, confuse the index. | Wrong. It is ordered by position. Tried through a replication origin, with 1990, 2100 and one time twice. |
| An idle position loses its commit, across empty blocks or once retention has passed. | Wrong. Tried with `pg_switch_wal()`, and with 12 s of quiet at a retention of 4 s. |
| Times are lost in a handover, a salvage, a change of leader or a crash. | Wrong, for each store emptied in turn, all at once, `kill -9` of everything, and a crash of Postgres. |
| Offsets of `2b732361` are refused after the upgrade. | Wrong, under the same faults. |
| A lifted offset, a cached page or a shape that joins again loses its witness. | We found no way, by reading. |
| **History from before the upgrade waits for every store node.** | **Right.** |
| **A channel does not outlast the store for the promised 90 s.** | **Right.** |

**History from before the upgrade** has no times, and only all nodes together could say so. With one of three stores killed or paused, a page of a first sync from before the upgrade took 5.3 and 5.7 s, where 3 s is allowed. The others then say that they are copying, so a large store would have held such clients up for its whole handover.

Now a node that has the history at a position, but not its times, answers at once, and the position goes out without a witness. It can be sure, since times are copied before history.
That answer is only for a witness that is to be *given*. One that a client has *brought* still waits for every node, since stores stop at different marks, and the one that is down may have given it.
We weighed a short timeout in the serve node instead. It would have cost that wait on every page, and left out witnesses whenever a store was slow.

**A channel whose member waits for a move** repeats its checkpoint at every heartbeat. Once the node had forgotten that position, the channel asked the store for its witness, and was closed 10 s later if the store was away. At 25,000 commits a second that is after 52 s.
A test with a memory of ten commits showed it. The channel now keeps its last checkpoint's witness, for 24 bytes.

## What is left

- A store whose history was salvaged from the very start of the saved log has no time before that log's first commit. A client between the two refetches with `retention`.
- While no store answers, a long poll that has waited for a move for a million commits gets a 503, since its witness cannot be checked.
- The offset of a subset's reply has no witness, until the stream's next response.

## Event streams

Electric's client cannot be made to bring a witness back in SSE mode.

**Proof.** Its next request has three things from the server: the handle and the cursor, which come from the response's headers, and an offset that it makes from the text of the last `global_last_seen_lsn`.
Let a stream be open at the snapshot, and let both futures send it a commit at P. The headers were sent before the snapshot, so they are the same. If `global_last_seen_lsn` is P in decimal, as the protocol says, the offsets are the same too.
So a client that saw A sends the same request as one that saw B, and a server must refuse both or neither. A stream is safe only if it sends no commit that was made after its headers, and then it is a long poll.

**Tried against `@electric-sql/client` 1.5.28,** with a scripted server that sent a change at 200 and then closed the stream:

| where the server put the witness | the client's next offset |
|---|---|
| in the event's `id:` | `200_0`, and no `Last-Event-ID` |
| in `offset`, `cursor` and `handle` headers of the `up-to-date` | `200_0`, with the old cursor and handle |
| in an `offset` field of that message | `200_0` |
| in a second `up-to-date` that has no position | `200_0` |
| in HTTP trailers | `200_0` |
| only in the opening offset, with no position in any `up-to-date` | The opening offset. The client has applied the change, and would get it twice. |
| after the position, as `200_777777777` | None. `BigInt` throws, and nothing catches it, so the process ends. |
| as white space before the position | **It comes back,** since `BigInt` skips white space and the offset is made from the text. |

So one way exists, by giving up the proof's premise. We did not take it then, but [did later](bugs/event-stream-keeps-a-row-that-a-restore-undid.md). `global_last_seen_lsn` is documented as a decimal number, and applications, caches and the libraries of other languages parse and compare it. Breaking them all is worse than the rare restore.
Leading zeros would be safer to parse, but carry only their count. A client that needs the guarantee can use long polls, which are Electric's default.

**What a stream still gets** is the witness of where it opened, in its cursor, as before but exact and with 31 bits. That shows a restore if the stream opened after the snapshot.
The node checks it from memory, and asks the store only if the client's offset is older than its memory too. Streams open at scattered times, so always asking would make a failover of 10,000 clients 10,000 reads.
That is a loss in one case. The sampled check reached back 1.8 hours at any load, and the node's memory now reaches less far above 160 commits a second.

## Tests

- `protocol/witnesses.rs` forks a real Postgres and a real node from copies of their disks, and sets the one sequence that RAM would have kept. A bare offset from the undone future is then served, which shows that nothing else notices.
  A long poll, a catch-up, a page, a joining shape, a resumed channel and a stream's cursor are all refused, before and after a restart, and those from before the snapshot are all served.
- In half of the simulation's seeds, clients bring witnesses, and a restore may leave no other trace. The other half bring none, or a witness would hide bugs in the incarnations. Every seed compares each witness with the database's.
  The planted bug `witness-not-compared` gives a wrong state in one seed in 50. Seeds 0 to 3,599 passed without it, with 113 such restores and 30,000 reads of the store.
- The store's model checks the times after every read, under all its faults. `commit_times.rs` in the tests of `store` and `cluster`, and `witnesses.rs` in those of `serve`, have the cases.
- In a single trial, a data directory, offsets, both kinds of cursor and a `check` from `2b732361` were all served after a clean stop and after `kill -9`.

**Deleted,** with the sampled check: the two unit tests of `serve/src/check_values.rs`, and the three of `protocol/check_values.rs`. The files above have their cases.
**Changed:** five places in `protocol/{messages,streams,lifts,channels}.rs` took an offset to end in `_0`. They now read the position before the underscore. `long_keys.rs` leaves the witness out of the page token that it forges.
The checker's channels now send `cursor_check`, so every test that allows no refetch also finds a false mismatch.

# Proving that the source still continues the log

**The problem.** A restored database can keep its system id, timeline and slot, and reuse positions. Readers drop overlap by
position, so they would skip the new history's commits without a sign. Yet `kill -9` must never cost an epoch.

**What is not enough**, each with a test in `crates/ingest/tests/ingest/continuity.rs`:

| check | what gets past it |
|---|---|
| the source's identity, and the slot at or behind the saved log | a restore of the files |
| the source's end is at or past ours | a restored source that has run on since |
| the newest transaction (the anchor) streams again, with the same id and commit time | a restore to just after the anchor, then a commit where a keepalive had promised none |
| all that, against the saved log | a restore that undid only what was broadcast and not saved |
| all that, against what a standby heard too | the same, when only a reader heard it |

So a leader checks them all, and holds back what it reads until they pass. Comparing the ends first is what keeps it from
waiting for an anchor that will never come. For the last row, each batch names the transaction before it. A reader that
remembers another one refuses the batch, and tells the leader to end the epoch. I first left that case out as too rare. But the loss of one
zone takes the primary and the ingest leader at the same instant, with the replica a few milliseconds behind.

**A process that is alone** has no standby, and its readers die with it, so a review found the last two rows open there. Saving before broadcasting would put an fsync in every change's
path. Beginning an epoch whenever both Postgres and the engine have restarted would make every reboot a refetch. Instead the tip is written to a small file before each broadcast, and never
synced. Such a write took 16 µs at the median, 90 µs at p99.9 and 3.6 ms at worst (3,903 of them from a script, beside a file being synced, on ext4 at a load average of 65–100).
After a power cut it was still open, as was a restore of both source and log, until [handles named a life](#when-only-a-client-remembers).

**An epoch begins at an anchor.** It starts at a transaction that is committed for the purpose, and not at the slot's position.
Then there is no moment without an anchor in which to crash. It is also the fence: a leader that was paused and lost its slot can
never see that transaction arrive, and one that was paused after seeing it loses the compare-and-swap.
The price is that an old slot's backlog is streamed and thrown away before the epoch can begin.

**Evidence.** The seeded test kills, pauses and cuts off three ingesters that cut batches differently, with elections, stale replicas
and up to half of all messages lost. In 1,500 seeds no reader saw a second epoch, or a change other than the model's. It had passed at its
first run, which proves little, so I planted eleven bugs. The tests caught eight. The three that got through (a checkpoint inside a transaction that changes
the catalog, a replica still in the last epoch, and standbys evicting each other during a slow eviction) each have a test now.

## When only a client remembers

**The problem.** All of the above needs a witness on our side. With none, a restore looks exactly like a power cut: the log ends at S, Postgres has run
on past P, and a client asks to go on from P. One must be refused and the other must not. The simulation found wrong rows this way in 4 of its first 2,000 seeds.

**My first guess was wrong.** I had written above that an anchor in each offset would close it. But on SSE Electric's client makes its own offset,
`global_last_seen_lsn` and `_0`, and that number must be the position. Such a client brings back a position, and whatever it was given when the stream *opened*.
So the evidence can only be in the handle, and must hold for positions that do not exist yet.

| option | cost | what is left |
|---|---|---|
| Save before broadcasting | An acknowledged append in every change's path: p50 2.1 ms, p99 8.6 ms, worst 24 ms. With the stream's leader killed, 4.3, 4.4 and 7.5 s. | A restore of the log too. |
| The same, but broadcast anyway during an election | The 2 ms, and five times as many appends. | That, and every election. |
| A fingerprint in the offset | A fingerprint for every retained position, in the store. | Every SSE client. |
| Commit a witness to Postgres after each batch, and then broadcast | A commit in every change's path, and 100 more a second on the source. | Nothing. |
| A new epoch if Postgres and the leader restarted together | Everybody refetches after a power cut. | A snapshot of memory. |
| The handle names Postgres's run, which ends at `pg_last_wal_replay_lsn()` | One query. | That knows only the last recovery. Restore, write, restart once more, and it vouches for the wrong writer. It is NULL after a clean start. |
| **The handle names Postgres's run, and the WAL says where that ended** | A walk over record headers at each leader's start. Nothing for each change. | A snapshot of memory. |

Only the last was built. The appends are `cargo bench -p sv-jetstream --bench append`, in the dev profile: 1,500 of 20 KB, to three servers on one disk that sync each write, at a load
average of 40. The rest is on paper. During an election there is nowhere else that is both durable and shared, short of a quorum of our own among the ingesters.

[A later design](#a-snapshot-of-memory) closed most of that, and replaced how lives are found and named.

**Why it is enough.** A disk can be put back only while Postgres is down, and every stop or recovery leaves a record in the WAL. Between two such records there is one writer.
The walk took 8 ms with nothing to read, 37–47 ms for 34 MB and 0.5 s for 543 MB (dev profile, loopback, load average 42). So it adds about 1% to the time for which the engine was down, at 15 MB/s.

**A life is a function of the log**, like everything else: its name is a hash of its first transaction. Naming it by the postmaster's start time would have needed
that name saved before any broadcast, which puts JetStream back in the path. The record itself will not do either, since two restores of a cold backup share it. It follows that the
frontier must wait at the restart until that transaction comes. Otherwise the saved log could pass the record, and the next leader would never see it.

**The price.** A handle now changes on a 200, once after each restart of Postgres, and the node's subscriptions end so that every client comes for it. That is what keeps any check out of delivery.

**Nodes needed it as much as clients.** With the restore fault widened, each check was taken out in turn:

| without | the simulation, in 1,500 seeds or more |
|---|---|
| the client's check | `WrongState`, seed 43 |
| the end of a life, so that any earlier one is refused | `NeedlessRefetch`, seed 5 |
| dropping held rows that were ahead of a store's saved history | `WrongState`, seed 342. **I had missed this**: it was 3 of the first 1,000 seeds. |
| the reader's life in a read | `Duplicate`, seed 610 |
| a follower's check of each batch | `NoRecovery`, seed 40 |
| the life in fills and between stores | Nothing in 3,000. The stores' side of it rests on the argument alone. |
| the wait at a restart; a reader's report that it is ahead of the log | Nothing. Each has a test in `continuity.rs` that fails without it. |

**Two more seeds failed, and neither was a wrong answer.** Seed 1,867 was `Late` because the simulation took a client at an undone position for current, and began its 2 s
while that client was still waiting on a killed node. Recovery now also needs every client to be in the current life. Seed 6,228 was a real livelock: a load of views outlasted the lease, the views
loaded before it were trimmed, and it began again, for 54 s. A hold is now renewed during a load, which took that seed from 13,430 calls between nodes to 1,713.

**Counts.** Seeds 0 to 9,999 on `db52a21` gave no violation. They had 1,927 restores alone, 1,272 with a power cut, 1,218 with the log, and 1,199 power cuts that lost nothing.
In 478 seeds a client was refused by its handle alone. Seeds 60,000 to 69,999 on `9ea7730` gave no violation either.

## A snapshot of memory

**The problem.** The above left two ways to a wrong answer. Postgres is put back with its memory, so its WAL shows no restart. Or it refuses the walk, and a clock says that it did not restart.
Both were shown on real Postgres first. The first needs no virtual machine, since all that is left of the undone future is a client with the old handle and a later offset: it got a 200.
In the simulation a new fault gave wrong answers in 70 of 1,000 seeds with the rule below taken out, which is now a planted bug.

An engine that starts from its disk cannot tell `kill -9` from such a restore, so it must begin a life either way. The question is where the old one ends.
Too early is a needless refetch after every kill. Only the source can say, since only what is kept there goes back with it. Only the last option was built.

| the old life ends at | why not |
|---|---|
| the last witness that the leader committed, every so often | Whoever was served after it refetches, after every kill and every power cut. |
| the same, plus a lease | A fork inside the lease gets through. |
| the slot's confirmed position | It must stay behind what is saved, which is the wrong side. |
| a witness committed before each broadcast | An fsync in every change's path. |
| **an unlogged sequence, set by the look that each batch already waits for** | It writes no WAL, outlives the leader and a clean stop, and is unset by recovery. |

**So the walk could not go**, as I had hoped. After a crash nothing durable says how far a leader had come, and only the WAL knows the *first* of several crashes. But it is now made only after a crash, and only
saves refetches: that there was one is shown by the sequence. The clock's fallback went, and so did a life's being a hash of the log, which needed every leader to get the same answer from the walk. A life is a row.

**A life for every leader** would be simpler still, and would leave less. But a life costs every client a reconnect, which for 1.5 million is [a cold start](recovery.md). So a leader that heard the last one goes on.
I thought of requiring that it heard *lately*. That would make every long outage of Postgres's network a mass reconnect, and let a clock decide an answer.

**At first every restart of the process began a life**, which was too dear: a client that keeps its first handle would refetch after each deployment, and restarting a cluster's only ingester would be a mass reconnect.
So every ingester now keeps the unsynced file that a single process had, with the boot id and the file's own inode and time of birth in it. If those match, and nothing has set its times, it is as good as memory.
The simulation has no such file, so there every restart is a reboot.

**What I had to add.** A leader that remembers what was undone also reads the restored source, while it proves it. Its looks would vouch for the new history, and it might die before it ends the epoch. So only a
leader in office vouches. And a test of caching failed, since a page of a first sync changed its handle at a restart. It need not, as its position stays the same.

**The cost.** In `pgbench` on Postgres 18, with both statements mixed in one run at a load average of about 20, setting the sequence took the look from 368 to 415 µs with ten tables, and from 884 to 928 with a hundred.
Moving the whole statement into a function, which keeps its plan, more than paid for that: 1,082 µs before and 1,041 after, with a hundred.

### What is left

An engine that keeps its handles when it goes on from some state cannot tell that state from a copy of it. It gives the same handle in both futures, and an SSE client brings back nothing else but a position.

1. *An ingester goes on too.* If it was put back with its memory, no engine could know: nothing that it can read has changed. If it was paused, stopped or cut off, or its directory was rolled back in place, the only defence is a life at every failover and restart.
2. *Postgres crashes before a leader comes.* Then every disk is exactly as after a power cut in which the last leader had read to the end. To tell them apart, an engine must make something durable before each broadcast, or refetch after every power cut.

The simulation keeps out of both: no ingester lives through such a restore, and the slot is dropped at such a crash.

**Counts.** 73,000 seeds gave no violation, 30,000 of them on `abf096f` (from 300,000), with 5,494 draws of the new fault. One real round of 16 restores, outages and crashes, at 300 commits/s, gave none either.

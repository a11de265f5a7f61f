# Power cuts of the rewritten store

**The question.** Do the store, the saved log and the ingester stay exact when machines lose power under load, and their unsynced writes are really gone? [The last such test](results/fleet.md#power-cuts) was of another store, with no zones and no edges. One machine cannot answer it, because a killed process keeps its page cache, and the campaign only imitates the loss.

**The test, fixed beforehand.** Seven machines with 23 cores in all. Each of three zones has one with NATS, an ingester and a store, and one with a serve node and an edge. The seventh has Postgres 18, the writers and the clients, and keeps its power. We cut one machine, one zone, and then all six. No refetch is excused. Delays are excused until 15 s after each restart, as in the last test.

**The answer.** They stayed exact, with no wrong state, gap or refetch in 13 cuts and 10.9 million states. **But all three runs failed the test, for delays.**

## Rehearsals

We rehearsed it in network namespaces, with 100 subscriptions for 35 s, and killed every engine process and NATS server once.

| rehearsal | result |
|---|---|
| 1 and 2 | They never reached the load. Postgres lacked the locale `en_US.UTF-8`, and then `max_slot_wal_keep_size`. |
| 3 | **It failed,** with 7,874 violations. Most were refusals, because the nodes lacked `--electric-subsets`, that locale and ICU. 198 were `Invented`, and 20 were `Late`. |
| 4, with those settings and the fix below | No violation or refetch in 18,392 transactions and 147,842 states. |

The three `Invented` that were printed came 0.3 s after the history had been saved. `faults write` woke its writers as it ended, so clients got commits that the history lacked. It now keeps them paused. We did not trace the other 195 one by one. The campaign does not use that command.

The scripts were then lost and written again. A fifth rehearsal, like the fourth, had no violation or refetch in 25,584 transactions and 202,401 states.

## The runs, planned beforehand

The machines with stores have 2 cores, those with edges 3, and the seventh 8. The load is the campaign's own, with no load balancer. Each run has a fresh database and cluster. Programs start again 3 s after a cut.

1. The test above: the leading ingester's machine, another zone, and all six.
2. The same with other victims, and then all six twice more.
3. Beyond the test: slow disks, so that a cut is more likely to fall inside an `fsync`, and second cuts during the recovery.

To show that writes are really lost, each machine appends to a file without `fsync`, and notes the size of every file ten times a second.

## Results

The build was `71b785f3` without LTO, with NATS 2.15.3, on virtual machines whose traffic goes through tunnels. Each run had 3,847 clients and 2,450 commits a second, which kept the cores about 60% busy. No run was repeated or judged again. We held the machines for 18 core-hours, of which judging took nearly half. [The verdicts](results/power-cuts.txt) are kept, and the whole records are not.

| run | cuts, in order | transactions | states | wrong, or refetches | violations before the first cut | after a cut |
|---|---|--:|--:|--:|---|---|
| 1 | The leader's machine. The next leader's zone. All six. | 368,673 | 3,136,508 | 0 | 156 `Late` | none |
| 2 | An edge's machine. A standby's. The leader's zone. All six, twice. | 614,163 | 5,214,742 | 0 | 73 `Late` | 65 `Late`, after the first cut of all six |
| 3, with 600 disk operations a second | All six, three times in 17 s. The three with stores. One of those, and the other two 6 s later. | 368,678 | 2,528,098 | 0 | 501 `Late`, 291 `Refused` | 56 `Late`, after the third cut of all six |

No store started empty after a cut, no cut began an epoch, and every node was healthy at the end of each run.

**Before the first cut,** thousands of clients sync at once from empty stores. The violations that were printed came within 5 s of their start, and took up to 3.6 s. The refusals were 503s that said that a node or its store was behind the log. The campaign excuses its cold start. This test had no such excuse, and we did not add one afterwards.

**After all six were cut,** edges were healthy 8 to 12 s after the restart, so the 15 s leave little time for every client to resume. In the slowest case, JetStream took 8.2 s to elect the log's leader. Ingesters then reconnected twice over a transaction that was in doubt, which took 1.2 s, and the edges were healthy at 11.7 s. Most clients had resumed by 16 s.
In both runs, the slowest resumes were of subqueries and windows. They took 5 to 8 s, and ended by 19 s. That fits the violations, but the checker printed none of these, so we could not match them one by one. It is within the 60 s that the guarantees allow, and it is not fixed.

**Writes were really lost.** The unsynced file was empty after every cut, except for what the first cap on a disk had saved. Each machine with a store lost 0.7 to 11 MB more:

- The stores lost up to 180 kB at the end of a history file or of the tree's journal in run 1, which is the run whose files we went through.
- NATS lost megabytes of its streams' files, despite `sync_interval: always`. For a replicated stream it syncs its Raft log, and rebuilds the stream from that. After run 3, the three servers agreed on each stream's first and last sequence numbers.
- **Two of our own files were left empty, because nothing synced them:** the store's `format-copy`, and the ingester's `addresses`. The second is written by the same code as `rival`, which keeps a copy of the database from taking a log that it has seen in use. No client noticed. All three are now synced, and `a_nodes_small_files_outlast_a_power_cut` fails without that. The fix has been tried only on the imitated disk.

**What this does not show.** On these disks any `fsync` also saves every creation and rename, and no block is half written. So a missing sync of a directory would pass here, and only the campaign's disk would catch it. The machines answered with resets at once, and did not fall silent. Postgres kept its power. No run was long enough to trim history.

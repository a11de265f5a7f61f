# Power cuts of the rewritten store

**The question.** Do the store, the saved log and the ingester stay exact when machines lose power under load, and their unsynced writes are really gone? [The last such test](results/fleet.md#power-cuts) was of another store, with no zones and no edges. One machine cannot answer it, because a killed process keeps its page cache, and the campaign only imitates the loss.

**The test, fixed beforehand.** Seven machines with 23 cores in all. Each of three zones has one with NATS, an ingester and a store, and one with a serve node and an edge. The seventh has Postgres 18, the writers and the clients, and keeps its power. We cut one machine, one zone, and then all six. No refetch is excused. Delays are excused until 15 s after each restart, as in the last test.

**It has not been run, so the question is open.** We only rehearsed it in network namespaces, with 100 subscriptions for 35 s, and killed every engine process and NATS server once.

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

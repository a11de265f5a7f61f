# Moves that do without the store

## The problem

In Kestrel's rough mix two views of 50,000 projects change in nearly every batch, and half of all subscriptions read one of them. Each flip was read from the store, and usually from Postgres, while all those readers waited.
Nine flips in ten name a project with no tasks. The tenth has about a hundred, of which a node's assignees have one.

## Which groups have rows

A *directory* is a Bloom filter of an arrangement's keys, complete from a stated position. The store makes it from one scan. A serve node asks once it has read 512 empty groups, and adds the keys that it saw in the log while it waited.

| option | |
|---|---|
| A set of keys, or of their hashes | The writer would have to build millions of entries in one step. Not built. |
| **A blocked Bloom filter, 4 bytes a key** | Chosen. A superset is all that is needed, it is used as it arrives, and growth only makes it less sharp. A crowded one is fetched again. |
| Scan when an arrangement begins | Most arrangements are never asked for an empty group, and the scan is a load on Postgres. Not built. |

It is dropped whole when the arrangement's start, the table's schema version, a key column's version or the incarnation changes. No fetch begins inside a large transaction, whose first parts it would miss.

**I expected to delete the old cache of empty groups, and kept it.** The store gives no directory for a derived key, or for a table whose scan takes over 30 s. A directory also never forgets a group that has become empty. In those cases
every first sync under 50,000 projects would ask for all of them again.

## The smaller side of a join

Once a plan's moves have read 1,024 rows for nobody, the writer loads its subscriptions' own groups. They needed no new data structure. An assignee's tasks are a *view* whose values are projects, with whole rows behind each value, so versions,
trimming and the index from a project to its assignees already existed. They are a second `Views`, with two seconds of history. Only the plan's columns are kept, since a migration can change the bytes of the others.

A new subscription's group is not in memory for a moment, and on a busy node there is nearly always one. Reading the store for everybody then would have undone the gain. So the flip is read for those subscriptions alone, behind a barrier
on their own keys. Windows do not get that: one that does not read the changed view may have been spared rows that a cut needs.

**A wrong guess:** I left the choice between reading by value and by own group as it was. A transaction of 2,000 projects is then costed as 200,000 rows, goes by own groups, and is too large for one step. A lookup now costs one unit.

## Where moved rows come from

Kestrel's `machine` profile with the rough mix, 4,000 subscriptions, 12,000 clients, two serve nodes and the log producer. One run of 20 s each, on 14 cores of a busy machine. Both were exact, and neither had a directory.

| p50 / p99, ms | `c4532aff`: the store | `8dfe5672`: the serve process |
|---|--:|--:|
| an assignee in the organisation | 63 / 741 | 24 / 125 |
| an assignee in the large team | 70 / 860 | 23 / 1,057 |
| the five kinds with no subquery | 25–29 / 233–324 | 24–26 / 106–129 |
| a user's teams' projects, which has no own side | 27 / 848 | 25 / 1,036 |
| channels | 27 / 2,245 | 27 / 3,932 |

I put the large team's p99 down to the wrong guess above, but have not confirmed that. A later run, with that mended and with a directory, says nothing about latency, since the log producer fell 8.8 s behind its schedule.
It was exact. On the node that was examined, the two large plans read no row for nobody once their own groups were loaded, and 1,000 subscriptions took an estimated 20 MB.

The store's cache of rows in memory came later, and has not been timed against this. It would still send a hundred rows for each that is delivered, and fill each project from Postgres.

Not built: keeping the groups of plans with no own side, such as every project that a user can see. All their moved rows are delivered, and an earlier trial put it at 3.9 GiB.

## Tests

The engine's random test now answers fetches late, fails them, and gives directories that begin at any position, with dice of their own. A new workload gives every query an own group. `BUG=name` switches a planted bug on in it.
Within 400 seeds it caught five of six. It missed own rows used before their position, so that switch was removed, and that guard had no test until the second reading. The test of all thresholds leaves six of the new ones to the new workload.

## Second reading

A model that wrote none of this read it, and found no bug. The guard on own rows' position now has two tests, for rows that were loaded after a move and for history that was trimmed while it waited. Without the guard,
both deliver a delete with no insert. A third test takes a directory through a restore, a rewritten key and an arrangement that begins again.

| wrong guess | why not |
|---|---|
| Own rows are filed under one key, though the join's column is an array. | A subquery's values are looked up only in plain columns. |
| A barrier on a subscription's own key is taken for a view, and the lookup panics. | Only routing and the barriers see it, and both take constants. |
| A directory that was asked for before a migration arrives after it. | The fetch's id goes with the entry, so the answer is dropped. |
| A key returns when only some of its views have been swept. | The rest are dropped, and all are loaded again. |

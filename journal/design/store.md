# The store

The store spares Postgres from answering clients' reads. A store node follows [the log](log.md), and answers one question for the serve nodes: *what are the rows of these groups at a position, or their changes between
two positions?* A *group* is the rows of a table that have one key, such as the tasks of project 7. Groups are divided by hash among 256 *shards*, and two nodes keep each shard.

The code is in `crates/store`. Start at `replica/mod.rs`.

## What is on disk

```text
format      one line, naming the version of this layout
format-copy the same line, by which damage to `format` is told from another version
history/N   segments: compressed blocks of changes, then an index from group to block
rows/       an LSM tree: the rows of resident groups, the list of those groups, the commits' times, and the saved record
```

**The history** has every change to the node's shards, whether or not anybody has read the group. A change is stored
once, however many arrangements (indexes on its table) it belongs to. With rows of about 190 bytes, an update takes about 170 bytes. The
default of 8 GiB then holds half an hour at 25,000 changes/s, or a day at 500. A change is copied once more for each resident group that it touches, which can make the history up to four times as large.

The node removes the oldest segment when the history reaches its limit of age or of size, whichever comes first. Age counts only the time for which the node has been running. A client's offset becomes too old
only when a change *after* it is removed, so offsets never expire on an idle database.

**The commits' times** are what serve nodes make [witnesses](log.md#witnesses) of. Every node keeps those of all commits, for as far back as its history, and gets them with any history that it copies.
They take about 3 bytes a commit. They count towards the history's size, and if they come to half of its limit, the oldest are removed.

**Resident groups** are the groups whose rows the node has, because somebody has read them. The node *fills* a group once, from another store node if one has it, and
otherwise from Postgres. From then on, the log keeps the rows at the newest position. To answer a read at an earlier
position, the node undoes the later changes, which it finds in the history. If that meant undoing large transactions, and the group had under 1 MiB, it keeps the result for a minute, and up to 8 MiB of such results.

When the resident rows reach their bound, the node evicts the groups that were read longest ago. That bound counts only the bytes
of live rows. Allow the directory as much again for compaction, and 128 MB more for the LSM tree's write-ahead journals.

**Empty groups** are usually the majority, because each value of a subquery names a group, as a project with no tasks does. A resident group that has never had a row takes
one small record on disk, and is read from memory. When there are too many groups, the node first evicts empty groups that were read only once.
So a flood of them does not push out the groups that are in use. A key of 128 bytes or more counts towards the bytes, and its group counts as one more group for each 128 bytes of it.

**Shared rows.** With a key that is derived from an array or a jsonb value, one row can be in thousands of groups. Each group normally has its own copy. Once the copies of a row of 4 KiB or more come to 1 MiB, the
node stores the row once, and gives further groups a reference to it, which counts as 4 KiB. A group that has such a reference is not kept across a restart, and is not copied to a peer in the background. It is filled again when it is next read.

**The saved record** says up to which position the history is complete, and from which position for each shard. The node writes it every
second, after it has synced that history to disk. After a crash, the node replays the rest from the log. It cannot answer a read of rows
until the replay has passed the newest row that had reached the disk.

## What is in memory

**The rows of groups of under 512 KiB,** compressed, up to `--row-cache-bytes`. A group enters this cache when it is filled or read, and those that were read longest ago leave it. Each group remembers its last few changes, so a read at a recent position touches neither the disk nor the history.

The node also writes cached rows to the LSM tree, but only 2,000 a second, with bursts of two minutes' worth. Beyond that, a group that changes is kept only in memory, until it leaves the cache or the node has writes to spare. A node that is stopping spends up to 3 s on writing such groups.
**After a crash they are filled again,** from another store node or from Postgres. Groups that are not cached are always written.

**Directories.** A *directory* is a Bloom filter of the keys that have rows, for one arrangement. Neither serve nodes nor store nodes ask Postgres about a group that it lacks. It takes 4 bytes a key, and all of them up to 128 MiB.

A serve node asks for one after it has read many empty groups. One store node then has Postgres run a `SELECT DISTINCT` of the key's columns, and adds later keys from the log. The other nodes copy the result.
The scan is repeated only if the table is truncated or rewritten, its keys have doubled, or the two nodes that give out its directory have both lost it. It takes one of the connections for scans, never waits for a lock, and is cancelled after 30 s.
There is no directory for a table that takes longer or has over 16 million keys, or for a key that is derived from an array, a range or jsonb. Their empty groups are read from Postgres, once each. A node remembers a refusal for a day.

## What a read costs

- **A page of rows** costs in proportion to the rows that it returns, however many groups the read names. An ordered read may scan four times as many.
- **A read may carry a filter, and name its columns.** The node leaves out what the reader has no use for. If few rows of an ordered page pass, it scans the groups and sorts only those that do.
- **A page of changes** also costs about 0.25 µs for each group that the read names, because any of them may have the next change.
- **The changes of a resident group** are [also written together](../clustered-history.md) in each segment, so reading them costs about what it returns.
- **Any other change that is read from the history** costs one block of 8 KiB, unless the read wants its neighbours too. The node caches decoded blocks, each with an index by key, so groups that share
  a block decode it only once. That cache, the cache of index pages and the Bloom filters each take up to 32 MiB.

Moves, resumes and first syncs each have turns of their own, for quick reads and again for long ones such as sorts. So a live client never queues behind a first sync.
If a group that it needs is part of a less urgent fill, or of a much larger one, it waits 250 ms for that. The node then reads the group a second time, for the move. A resume does the same, unless it wants about 1,000 of that fill's groups or more. A move that wants nearly all of so wide a fill shares it while its rows are coming.

Writes to the LSM tree wait in a queue of up to 16 MiB, and reads see them there. So a slow sync to disk does not delay the reads for a move.

## When things go wrong

A node reports a shard as *complete* when it has all of the shard's history that it should. Two kinds of failed read matter below. If history is *too old*, the client refetches. If it is only *unavailable*, the client waits or tries again.

| event | what the node does |
|---|---|
| It is killed, or loses power. | It resumes from the saved record, and loses no history that the log still has. It reports no shard as complete until it has caught up with its peers. |
| It is cut off from the log. | It goes on answering for the positions that it has. While a peer is ahead of it, it reports no shard as complete, so serve nodes ask it last. |
| It falls behind the log, as with a slow disk. | Once a read has waited 100 ms, it compares its place with its peers'. If it is over 500 ms behind one, it reports no shard as complete until it has caught up, and sends the reads that are waiting on to that peer. It applies its backlog a megabyte at a time. |
| It was away for longer than the log can replay, or a new epoch has begun. | It empties its disk, and starts from the end of the log or from the beginning of the new epoch. It then copies history and resident groups from a peer. Until it has done so, it answers older reads as unavailable, and not as too old. |
| A checksum fails, or a file is missing or is not this node's own, as when it comes from a backup. | It does the same. Each time that it opens its disk, it first reads all of `rows/` to compare it with its checksums. It finds damage to the history only when it reads the damaged data, since there is no background scrub. |
| No peer has a complete copy of a shard. | It [reads what it lacks from the saved log](#between-nodes). History is too old only if the log has dropped it too. |
| A read of its disk fails with `EIO`. | It opens the disk again. If reads still fail 10 s after the first, it takes that for damage. |
| Its disk is full, or is found full at the start. | It stops answering, removes the oldest quarter of its history (but never the last ten minutes), and tries again every second. |
| Its disk stays full or broken. | The other nodes treat it as if it were down: they copy its shards after 5 s, and stop waiting for its history after `--peer-patience`. It keeps what it has, and takes its shards back when its disk works. |
| Its disk fails three times, without 30 s of working in between. | Its shards are copied elsewhere. It takes them back once the disk has worked for 30 s. |
| Its directory has another disk format, or is in use by another process. | It refuses to start, and says why. |
| A group is over the size limit, or a primary key is over 65,000 bytes. | It refuses that group. It remembers the refusal for a minute or until a `TRUNCATE`, so that Postgres is not asked for the group again. |

## Between nodes

**Taking over a shard.** A node that is given a shard follows the log for it from that moment, and copies the earlier history from a peer
in the background. It reports the shard as complete only when the copy is durable. The nodes that have a shard compare their history every second. One of them gives the shard up
only when each of the others has everything that it has.

Each segment of history records the shards under which its changes are indexed, and a node stores a copied change only if no segment has it for those shards. So moving the same shards back and forth, as
rolling restarts do, adds nothing after the first time. A change whose groups are in shards that came at different times is stored once for each of those times.

**If no peer has a complete copy,** as in a new cluster or after both copies were lost, the node reads the saved log. It reads backwards from the end, in stretches that double in length, and
follows new batches meanwhile. So only reads of older positions wait, and the most recent of those wait least. While the saved log cannot be read, clients that need it get a 503, and do not refetch.

**Reading each group from Postgres once.** Before a node reads a group from Postgres, it claims the group and asks the shard's other nodes about it. If one of them has claimed it too, the node waits for that node's rows. It waits for up to
30 s, or 1 s if the read is for a move. It passes over a node that does not answer within 0.5 s. Every 10,000 groups add a second to those last two limits.

Every 100 ms, each node also asks the shard's other nodes which groups have become resident there. It copies those groups until its own space for rows is four fifths full, so that they survive the loss of one node.

The messages between store nodes are in `node/peer.rs`. They [can gain fields](../../CONTRIBUTING.md#stored-formats) from one build to the next.

## Testing

`cargo test -p sv-store` runs a seeded model of two nodes, and compares their answers with a database that keeps every state. The model
cuts transactions at any point, and adds stale snapshots, power cuts, full disks, bit rot and moving shards. Set `SEEDS=1000` to run
more seeds, or `SEED=7` to run one.

`cargo bench -p sv-store` measures one node under the writes of [Kestrel](../../tools/benchmarks/kestrel/README.md). `cargo bench -p sv-cluster`
measures reads of 1 to 100,000 groups, from one store node or from several.

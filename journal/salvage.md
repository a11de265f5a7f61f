# Salvage: the log is a copy too

## The problem

Ten of 70,000 simulation seeds ordered [a needless refetch](faults.md#found-in-the-engine), in three ways:

1. In a new cluster the stores were given their shards a second after the first arrangement began, and a serve node handed out an offset from that second.
2. The census was lost while a store node was down, and the others stopped waiting for it.
3. One disk was emptied, and the other had been too full to save anything.

In the first and the last, no store had the history and the saved log did. In the second the log had gone too, so the epoch was about to end, and the store should have said nothing.

## Options

Only the last was built.

| | why not |
|---|---|
| A store waits for its shards before it follows the log | It mends only a new cluster. A shard that is gained later, or lost twice, is as before. |
| A serve node hands out no offset before every shard has a history | The same, and it needs the stores' positions in every announcement. |
| An empty store starts at the log's oldest record | It would replay up to 2 GiB before its first answer, though a peer nearly always has the history. It does nothing for a shard that is gained later. |
| The log is the last peer that a backfill asks | Chosen. Importing old changes beside the live ones was there already. |

A store turns to the log only if no peer that answers has a complete copy. That is enough, because a copy is complete only after it has asked the log, or a peer that had.
It does not wait for a silent peer first.

**Backwards, in stretches that double.** Most clients are seconds behind, and a few are hours. Each stretch reaches back as far as the log's end is ahead, so the log keeps no state
for a reader, a client waits in proportion to its lag, and an hour is a dozen segments. Between two stretches the store asks its peers again.

**"Nothing is kept" needs a log that ends in the store's own history.** One that is empty, behind, in another epoch or in another life gives an error, and reads get a 503. So the second kind ends
in the new epoch's refetch. Each batch is also checked against the store's lineage, since after a restore the log can hold other changes at the same positions.

## The census

A list that lacked a node used to end the wait for it, so that a newcomer would not wait longer than the others. But a list that was lost and begun again looks the same. Now only a node's own
`--peer-patience` ends its wait, and a store that has to add itself to the list adds every store that it still waits for. If the list is lost and every node that remembers is down too,
nothing can tell that from a new cluster.

## Numbers

One seed in 7,000 shows little, so a throwaway copy of the simulation made each situation common. Its rules were the same. Retention was unlimited and at most one disk was lost, so that neither
could excuse a refetch. Seeds 1,000,000 to 1,001,999, as needless refetches:

| made common | before, `4114f66` | after |
|---|--:|--:|
| all clients arrive in the first 1.5 s, at serve nodes that hear late | 18 | 0 |
| the log and the census are lost, among kills, pauses and an emptied disk | 5 | 0 |
| the same, but only the census is lost | 102 | 0 |
| full disks, kills and an emptied disk, from 0.5 s on | 71 | 0 |

The last column is with the whole log. With the log [withheld](#what-else-it-found) in half of the seeds, the third row has 14 and the others none. In the two that were traced, the census was lost and every
node that remembered it was restarted.

Fresh seeds of the ordinary simulation, each run once. None gave a wrong answer or was late.

| builds | seeds | failures |
|---|--:|---|
| four, from `0c95f7f` to `e7a8567` | 80,000 | none |
| two with the log withheld in half, up to `4c470f9` | 60,000 | One needless refetch, 6,019,759: the restarted store below. |
| `ff03409`, which mends that | 25,000 | none |
| `2b0293b` | 50,000 | One `restored` refetch, 8,043,776: the snapshot below. |

**At full load.** All three stores were wiped at once after 97 s of 25,000 commits/s, and came back 3, 4 and 5 s later. It was [the census's command](census.md#numbers) with three stores and a Kestrel that was changed
to wipe them, on `bd08fd4`, at a load average of 20 to 40. The run was exact and **none of 46,000 clients refetched**, not even the 460 that had been away since its start. The slowest delivery took 7.1 s, where merely killing four costs 5.5 to 6.4.
The first node had the last second of history 0.2 s after it had its shards. Every copy was complete after 57 s, with one node paused for 12 s of that. That pause delayed a delivery by 2.5 s.

Shards that had been gained at different moments each read the log for themselves, so `e7a8567` reads it once for all. Its one run was exact too, with no refetch, but at a load average of 70 its times mean nothing.

## What else it found

- **The log hid bugs.** With salvage, the planted bug that never syncs its history ran for minutes without being caught, since the store made good its loss. In half of the seeds the log
  now keeps nothing for the stores, once every shard has two copies and unless a disk fills. The bug is caught again, at seed 59. Four end-to-end tests of the copies now trim the log first, for the same reason.
- **A restarted store announced that it kept nothing**, until its disk was open or for as long as that was full. So for a moment nobody waited for the last copy. It now announces what it found on its disk.
  A variant with many more restarts and handovers met it neither in 2,000 seeds before the fix nor in 10,000 after, so the evidence is that seed and a test.
- **A snapshot of the source's memory, taken between a life's birth and its leader's first vouch.** After its restore, a client that was served later in that life refetches, though the snapshot had its position.
  Nothing left in the source says so, and [the guarantees](../docs/guarantees.md) allow it, but the simulation's rule did not.
- **A resume that never ended**, in one of the 8,000 seeds above. Both serve nodes had pages of 32 bytes, so extending a view took one round trip for each change, up to 9 s, and it began again whenever the client
  changed nodes. A load's pages now double up to 64 KiB, and that seed passes. A fifth variant, with only such pages, did not meet it again in 2,000 seeds, so a test counts the reads instead: 246 before, under 20 now.

## What is left

A client whose offset is older than the log gets 503s until all of the log has been read, and only then its 409. Both new copies may read the log, if neither gets ahead of the other.
A stretch that has begun is finished before any other shard is copied, and the last is half of the log.

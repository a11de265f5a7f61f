# The census: knowing whom to wait for

## The problem

Announcements tell a node who is up, and nothing of who is down. So a node that had listened for less than
`--peer-patience` doubted every shard ([membership](membership.md)). That guess was wrong in both directions.

- **It waited for nobody.** In [fault seeds 908 and 2500](faults.md#the-second-campaign) both copies of some shards were lost in a
  cluster's first 30 s. Every node was healthy, and clients got 503s for up to 20 s before their 409.
- **It did not wait for somebody.** Placement ignored the doubt, so after a power cut the first store back took all 256 shards.
  It was then asked for groups that it had never held, and read them from the source. When the others came back it began to copy
  their whole history, and did not stop when it gave the shards up again.

A new cluster, and a wiped node that is first back from a power cut, look the same from inside: an empty disk, and nobody else
heard. Something outside the node has to tell them apart.

## Options

Only the last was built.

| | why not |
|---|---|
| Trust a node that has listened since before the offset was handed out | It needs no storage, and would pass both seeds. But it knows nothing after a restart of everything, and does nothing for placement. |
| Each store's disk remembers the roster | The disks that must remember are the ones that were lost, and an old disk remembers an old roster. A new cluster needs a rule of its own. |
| A fact in the source's log | It is ordered, which this does not need, and a store could not join while Postgres is down. |
| A record in the log's own stream | That stream is trimmed by age and size, and has one writer. |
| A second, tiny stream with one value | Chosen. It reuses the log's compare-and-swap, and replaces the doubts that announcements carried. |

A listed node that has not been heard goes on the roster as silent, and may have any shard. The old rules do the rest: its shards
wait 5 s for it, its history waits `--peer-patience`, and a new node at its address replaces it at once. The census is not a lease, so an
election stops nothing. A node that cannot read it, or finds it empty, falls back on the old timer.

**A node adds nobody but itself.** If each wrote down its whole roster, two nodes that gave up on a third a moment apart would
keep listing it again for each other. ([One exception](salvage.md#the-census) came later.) Entries are signed like announcements, or a node with the wrong secret would be expected for ever.

## Three smaller changes

- A copy of history ends when its shards have been given up.
- A node that has opened its disk calls no shard complete until it has reached its peers' place in the log. Before, it was asked
  first while it was still replaying, and the copy that had stood in for it was dropped.
- A copy that reaches back to the first arrangement does not wait for a silent node, since nobody has older history that is of use. This is meant for
  the 29 to 34 s that a new epoch took to recover while a fourth store was lost. That case was not timed again.

## Numbers

Seed 2500 passes on the census alone: no violation in 20 faults at 2,280 commits/s, and the slowest delivery in its first episode took 0.8 s.
Seed 908 passes on `b0a7345`, with 26 faults at 2,241 commits/s. In its first episode the slowest took 1.5 s, where it had taken 20. Each was run once.

All four stores are killed, and come back 3, 4, 5 and 6 s later, twice in each run. One run each, one after the other, on tmpfs, at a load average of 30 to 90:

```sh
kestrel run --profile fleet --producer kestrel-producer --subscriptions 12500 --clients 46000 --rows 9400000 --concerned 0.03125 \
    --store-nodes 4 --real-clients 0 --no-gzip --seed 1 --faults kill-jetstream-leader,kill-stores,kill-stores
```

| | `359659d` | `e97657c` |
|---|--:|--:|
| slowest delivery, s | 10.8, 8.5 | 5.7, 5.5 |
| groups read from the source again | 102, 127 | 0, 0 |
| most reads of one group, in the whole run | 4 | 2 |
| most shards on one node, whose share is about 128 | 256 | 138 |
| copies of history begun | 10 | 0 |

Some shards have no copy running for 5 s, so 5.5 s is close to the least. The second build has other changes too, but none to placement.

**Opening the disk was not the cost**, which was the first guess. It took 0.25 to 0.85 s here. In a profile of another opening, two thirds was
the tree replaying its journal, which it keeps to about 64 MB, and a fifth was indexing the open segment again. Neither grows with the data.
The 27 s and 37 s of [seed 201](faults.md#found-in-the-engine) did not come back, and remain unexplained.

## What is left

Stores that come back more than 5 s apart still take each other's shards, on purpose: by then it is better to serve from the source than to wait.
A store that takes shards while JetStream cannot be written is not listed until it can.

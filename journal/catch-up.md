# Where catch-up rows come from, and how moves are delivered

## The problem

A client may come back from any retained offset, on any node. A move needs rows that no transaction carried. One
transaction may have a million rows. All of it must be exact, and none of it may need a log per subscription.

## The decision

There is one general path, which **pulls** from the store: the changes of the subscription's groups, and the
untouched rows of the groups whose values flipped. It pages, even inside a transaction. The **live** path is a short cut
with a single way out. On anything unusual (a view that is not loaded, a split transaction, a full inbox, a failed read,
an error in the filter) it drops the subscription, and the clients pull. No unusual case has code of its own.

Clients have no queues. Each subscription has a tail of references to its last seconds of events, under one bound
for the node, and a client is a position in it. A stalled client therefore pins nothing. A finished pull is put on the
front of the tail, which is how clients share a catch-up: 1,000 that resume together cost 6 store reads.

## Was the short cut worth having?

`cargo bench -p sharedview --bench storm`: real Postgres, 30,000 subscriptions, 4 threads, no sockets. Each cell is the
range of 12 storms, in three alternating runs, on a machine with three times more work than cores.

| | everyone gains or loses 100 rows | CPU | everyone sees the project, 100 have a row in it | CPU |
|---|--:|--:|--:|--:|
| Pull every move (`638748f`) | 4–6 s | 7–8 s | 1–3 s | 4–5 s |
| Live, one shared read, every subscription told (`1927888`) | 225–453 ms | 304–634 ms | 74–131 ms | 81–144 ms |
| **Live, and a flip routed by its rows** | 178–530 ms | 289–641 ms | **6–17 ms** | **7–43 ms** |

All three made 1 source query for an unread group and none for a held one: that is the store's doing. The last two rows
run the same code for the first storm, so their difference shows the noise.

Routing by rows has a cost that the table does not show. Until the rows arrive, nobody knows whom the flip concerns, so
every subscription for which the value flipped waits at the position before it. That is a millisecond for a held group,
and a source query for an unread one. Subscriptions for which it did not flip go on.

## Options not built

- **A buffer of recent batches on each node**, as first designed, for long-poll clients and for joining routing. Every
  returning client would scan 25,000 changes for each second that it was away. Joining routing *before* pulling
  leaves no gap to fill, and the tail serves long polls.
- **Refusing a huge transaction with a refetch.** It is simpler, but a healthy client would pay for it. Paging turned
  out to be cheap once a row's owner was defined as the first group that holds it, since then a page needs no memory of
  what earlier pages sent. The same rule sends a row once when two disjuncts reach it.
- **A scan narrowed by its own filter.** A query with no key reads its table as one group, shared by all such queries and
  filtered on the serve node. A group for each filter would make the source's load grow with the number of parameters.
  The price is that such a query is refused on a table larger than `--group-bytes`.

## What building it taught

A resume under a 50,000-value view may cross thousands of flips, nearly all of projects where the user has no task. One
read of the user's own group says which values ever mattered, and the rest are passed over without a read.

## Under overload

The first full `machine` run had a quarter of the CPU that it needed, by accident. No answer was wrong, but it did not
slow down gracefully: 90 s after the last write, 18,511 clients were still behind. There were three causes.

- The follower took one batch and then yielded. The more sockets were waiting, the fewer batches it took, and each still
  cost its own write to each client. It now takes its whole backlog first, so that overload merges writes.
- A move's read that failed cut its subscriptions loose, 410,000 times, and each then made several reads of its own to a
  store that was already too slow. The one shared read is now retried for as long as the views can wait.
- Tails were five seconds long, so a client that was merely slow had to pull. They are now fifteen, within the same bytes.

Reading the code for the same kind of fault found three more, none of them seen in a run. Slices of work were counted in
rows, though one filter can cost a thousand times another, so they are now timed. Subscriptions with no key were posted every
change one by one, and are now posted a batch at a time, behind everyone else. And a huge transaction listed a team's
members once for each row, and now does once for each batch.

# Errors that told of hidden related rows

## The problem

[Related rows](related-rows.md) are kept in views that all users share, so a view has every row under its key. One query's views could take 256 MB, and beyond that its client got a 400.
That told more than "these rows are huge". A client can choose its parents so that visible rows bring it to the edge of the limit, and the test showed that one hidden row then changes the answer.

## Every limit

| limit | did it depend on hidden rows? | now |
|---|---|---|
| 256 MB of groups, in a load and in a result | Yes. | Only rows that pass the relation's filter count. |
| 512 MB of history for a catch-up, which ordered a refetch | Yes. | The changes are read a page at a time. |
| 400,000 things watched for subqueries, with the message about 100,000 rows | Yes: each hidden row watches the value that hides it. | The limit is gone. Past a bound, the subquery's whole table is watched. |
| A quarter of a second of costly filters in one step | Yes: the shape's filter is tested on hidden rows. | The work goes on in turns. Only the limit for one row is an error. |
| A client's filter that fails on a visible row beyond the relation's `limit` | Yes. A group of up to 16 rows was tested whole, and a larger one only as far as the limit. So a division by zero told whether a group had 17 rows. | It is never an error. |
| Which of two failing rows is reported | Yes, through the order of a hash table that held both kinds. | The table has only visible rows. |
| `one` with several rows | Yes: it was not checked in a sorted group. | It is always checked. |
| 100,000 rows, 32 relations, a depth of 8, and 64 MiB in a window | No. They count results or the query's text. Aggregates have no limit on their groups. | |
| A client's filter on a hidden row | No. It is not tested there. | |

The first, the third and the fifth have tests of their own, and the test of a catch-up covers the second. The others were found by reading.

## Options

Only the last was built.

| option | verdict |
|---|---|
| Count only visible rows, and keep the others anyway | One query could take all the node's views, and the 400 would only become a 503. |
| Filter the shared view as it loads | What is visible differs between users, and changes when a subquery does. |
| Keep nothing, and read a group before and after each change | Each new comment would read 256 MB twice. |
| Keep some of a query's groups shared, and others filtered | The limit would need the visible size of the shared ones, which the live path does not know. |
| **After any such failure, open again with private copies of the visible rows** | One rule covers every row of the table above. |

A *private* follower reads its groups and their changes from the store, and drops what its filter rejects. Only its failures reach a client, and it has no hidden row to depend on.
So the shared path need not fail in the same cases. It must only never pass where a private follower would fail, which is why it now counts a group's growth too. Before, a group was counted only when it gained its first parent.

A private follower may keep 256 MB, and add as much in one transaction. All of a node's together may have half of `--view-bytes`. The next page of a first sync takes over the copies of the last.

## Cost

A query that fits in the shared views does what it did, and adds up the size of each change once for its party. Its live changes take 1 to 9% more instructions, by Callgrind on a test build with 200 users. We have not found why. Queries without relations are unchanged.
A private one, which used to be refused, makes one read of the store for each change to its groups. It reads them whole again when one of its subqueries may have flipped, and for each page of a catch-up. With hundreds of megabytes that is slow, and it has not been timed at that size.

## What went wrong

- A step added its events before it checked the limits, so a catch-up that opened again sent them twice. The random test caught it in its first seed.
- I assumed that loading a row never shrinks a view. It can, if the log has deleted the row meanwhile.
- A private follower's read outlived a restart of the engine, since followers had never had reads of their own.
- A row on which the filter fails is kept, with a mark. The mark went with the row's first copy, so if the parent left and came back, the row counted as visible and could be sent.
- A flip that made the filter fail on a visible row changed no private group, so the client kept the row and got no error. The random test found neither of these, since its filters never fail.

## What is left

- **The store refuses a group of over `--group-bytes`, which is 2 GiB,** and a fill of over `--held-bytes`. It holds whole groups for everybody, so this is true of any shape's keys. Closing it needs a store that can answer without holding the group.
- A node that has no room for a subquery's views gives a 503. Hidden rows add to those if the subquery is looked up for each row. So does a node with no room for private copies, which a query may need only because of hidden rows.
- If the shape's own filter fails on a row, nobody can say whether the row is hidden, and the query gets a 400 as it would from Postgres. No client writes that filter.
- A transaction that takes a parent out of the result, and adds 256 MB of rows under it, causes a refetch.

## Tests

[`hidden_rows.rs`](../crates/engine/tests/engine/hidden_rows.rs) has tests of these cases, most under a limit of 256 KiB, all of which failed before. One older test expected the 400 for 20,000 hidden rows, and now makes those rows visible.
The threshold `shared_group_kib` lets the random test and the simulation have private followers among a few rows. Like any new threshold, it changes the tunings that their seeds draw. Seeds 0 to 2,999 of the simulation passed, and 547 of them reached it.

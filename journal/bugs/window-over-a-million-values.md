# A window over a very large subquery stopped its node

## How it showed

Eight windows over a million values delayed another table's client by 1.8 to 3.5 s at `6a90f99` (`late/windows-over-a-large-subquery-stop-the-node`).

## Cause

Each read listed and sorted all the groups in one step, under the engine's lock. So did each page of a first sync, and of a catch-up.

That was not all. With it mended, the other client still waited 5.6 s on five cores. The store queued each read's million groups for filling, and later added up their sizes, in one step on a thread of the async runtime. Eight such reads took all of those threads.

## Fix

All three now use one `Listing`, which sorts about 16,000 groups in a turn, and then merges the runs over further turns. A view may change between turns, but not at the position that is listed, and each turn checks that it is still hydrated there.
Windows that share a page share its listing. The store gives up its thread after each part of a large read.

On five cores that other work shared, with less than one idle, the other client then waited at most 1.0, 1.8 and 2.0 s in three runs. Without the fix it waited 8.2 s there. It has not been timed with cores to spare.
The windows' own first syncs took over 70 s on those cores, with the fix or without, since the store fills and sorts a million groups of one row.

## Cost

Merging takes longer than one sort. A view is listed in parts only once it has 100,000 values, so a step can still list that many.
The walk through nested subqueries still lists in one step, and so does a move that follows them, as when a user joins a team. Neither was timed at this size.

## Tests

`large_views.rs` in the engine's tests counts the turns while the view changes, and a test in the store's `fill_queue.rs` counts the groups that one step adds.
The engine's `random` tests were also run with every view split, one group to a turn, and no value tested while it is listed. They found a shared page that outlived its readers' holds, which is now refused as too slow.

## Second reading

The original script passed twice on five busy cores, at 0.7 and 1.5 s, where the build before the fix gave 6.6 s. It stops before any window has finished, so it was also run until all eight had: 0.7 s.
The `random` tests of the engine (1,500 seeds) and against Postgres passed with every view split, two groups to a turn, values listed untested, every cohort's windows opened together, every row given a memo, and no value read by a filter's fixed part.
The store's two yields, and a view that is dropped while it is listed, were only read.

## A guard that opens

When a guard opened for the same eight windows, the other client waited 25 s (`late/guard-over-a-large-subquery-stops-the-node`). `Locator::for_class` put all the groups in one set, before the commit and at it, and could not pause.

It now adds up the sizes of the views first, and does not list the move if they are large. A window with over 32,768 values is cut before its first row, so it reads its rows afresh through `Listing`.
Any other shape with over 262,144 gets a 409 (`too_far_behind`), unless its client has passed that commit. Pausing would not have been enough for those, since each page of the move lists, sorts and filters all its groups again.

The cost is that refetch, at every commit that may move any of such a shape's rows. Below the bounds a move is still listed in one step.

Two tests in `large_views.rs` fail without the bounds. The engine's `random` tests passed with the windows' bound at 0 and at 3, and with bounds of 2 and 3 once their clients were made to refetch. So did 300 seeds of the simulation, with the windows' bound at 0.

A further reading found that the refetch could come too late. A page that begins inside a transaction reads all of a shape's groups unless the move is on its only access path, so it was refused although the transaction's first page was not.
The response had begun by then. By reading, it would have been cut off, and so would every retry, for good. Such a page now lists its groups as before (`a_client_that_is_inside_a_transaction_is_not_refused_for_its_many_groups`).

**Still open:** that listing takes one step (`known_issue_a_page_inside_a_transaction_lists_all_the_groups_in_one_step`). A refetch at the first page would not be enough, since a client can also be left inside a transaction by a tail or by `HeldPages`.

By reading, a shape that is refused at every such commit never becomes current if they come faster than its first sync. Before, each of them stopped the node and read all the shape's rows too, so the refetch is the lesser harm.

Another reader read that mend, and found nothing. It only gives such a page the listing that it had before the bound.

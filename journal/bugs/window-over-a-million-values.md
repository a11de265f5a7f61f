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
A move that reaches all of a subscription's groups, and the walk through nested subqueries, still list in one step.

## Tests

`large_views.rs` in the engine's tests counts the turns while the view changes, and a test in the store's `fill_queue.rs` counts the groups that one step adds.
The engine's `random` tests were also run with every view split, one group to a turn, and no value tested while it is listed. They found a shared page that outlived its readers' holds, which is now refused as too slow.

# An ordered subset missed rows beside a costly subquery

## How it showed

A shape had the filter `a IN (SELECT id FROM p WHERE team = 0 AND note ILIKE '%z%') OR b = 0`, and `p` had 8,000 notes of 10 KB. Ten rows of 1.1 MB had `b = 0`. A subset with `order_by=id` got
a 200 and two of them. With small rows, a subset that took over a second lost a row now and then. It was found by reading, and `subset-copies.mjs` showed it against Postgres.

## Cause

Three shortcuts met. A row that is in several of a shape's groups is sent under the first that the shape reaches, and the store gives an ordered read a copy from each group. An ordered read
[may end among those copies](row-copied-for-each-group.md), and so may a page that has run out of time. Both go on after the last copy, on the ground that the first is the one to be sent.

But once a subquery has been costly, [its other values are listed untested](one-filter-freezes-a-node.md). The first copy could then be from a group that the shape does not reach. It was passed over in favour of a later one, which never came.

## Fix

A subset that is read in an order sends a row at its first copy, whatever the group. Copies are side by side in a page, and the next page begins after them all. Windows already did so.

## Cost

None. The rows and their order are the same, and no format has changed.

## Tests

The first two tests in the engine's `subsets.rs`, one for each way in which a page ends.

## Second reading

The fix broke. It knew a copy by its bytes, but a group that is filled after `ADD COLUMN` or `DROP COLUMN` has other bytes for the same row. An ordered subset then had the row twice, which also shifted
its offset and its limit. `subset-unlike-copies.mjs` got 36 wrong answers of 72 from Postgres and a real node. Copies are now known by their primary key, and it gets none.
`a_subset_has_a_row_once_though_its_copies_differ_in_their_bytes` fails without that.

The script also covers pages that are merged from three stores or cut among large copies, with offsets, limits, ties, NULLs and descending orders, and the first syncs of windows. Windows know a copy by its sort key.
A window's move compares bytes, but only to save work, since it takes each primary key once. That was only read.

## Third reading

Nothing broke. A page that is filtered in parts keeps the store's whole page, so it still sees the row before. No page begins among a row's copies. Two keys that are equal but print differently, such as `1.0` and `1.00`, are never in a table at one position.

We read the other places that compare rows. Views compare only the columns that they keep, and share them only under the same schema versions. A client's update is judged by the columns that it is sent.
Shared rows, a cohort's spreads, a move's repeats and copied history do compare bytes, but a mismatch only costs work or space.

`nested.mjs` compared nested, correlated and negated subqueries with Postgres, with windows, subsets and resumes. Meanwhile columns were added, dropped, omitted and restored, labels were renamed, and keys changed their text.
About 300 random cases gave no wrong answer. Seven did not finish in time on busy cores. In three, the store had been given too little room for the table, and refused it.
The other four had a buffer of 64 KiB and pages smaller than a row, which is [known to be slow](../../docs/known-issues.md). They were right when run again with more time or less load.

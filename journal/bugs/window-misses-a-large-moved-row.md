# A large row moved into only some windows

## How it showed

Thirty members each had a window with `$1 = ANY (members) AND EXISTS (…)`. When the subquery became true, four got the team's row of 320 KB, and the others never did. It has no script, and no earlier build had it.

## Cause

[The bound on an ordered page](row-copied-for-each-group.md) lets the page end among a row's copies, on the ground that readers use only the first. But the moves of many windows share one ordered read, and each
takes the row from its own group.

## Fix

A move finds the other groups of a page's last row from the row itself. The store cuts the copies only if the read says that it may, so a serve node of an earlier build still gets them all.

## Cost

A read has a new optional field, `may_cut_copies`. The ordered pages of an earlier build's serve node are as large as they were.

## Tests

`a_row_moves_into_every_member_s_window_though_the_store_sends_only_its_first_copy` and `a_window_is_right_if_pages_end_among_the_copies_of_a_row` in the engine's tests, and the end of
`an_ordered_page_has_only_some_copies_of_a_large_row_and_says_that_it_is_cut_short` in the store's.

## Second reading

The merge of a sharded read ends at the earliest cut, so only a page's last row can lack copies. On three stores, 31 windows behind one guard followed rows of up to 1.1 MB, several to a page, whose arrays had NULLs,
duplicates, two dimensions or another lower bound. Every state was Postgres's.

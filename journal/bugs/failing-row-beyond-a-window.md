# A failing row beyond a window's end might or might not end it

## How it showed

The guarantees admitted it, and it has no script. A row that sorts after the window's end, and on which the filter divides by zero, gave a 400 on one node and not on another.

## Cause

A window tests some rows beyond its fence, to cache them. How many depends on the node's memory and on its past, and an error in any of them ended the window.

## Fix

A failing row ends a window exactly if fewer than `limit` matching rows sort before it. A read of the first rows stops at such a row if it has enough. A change that fails makes the window forget what it knows from that key on, and read again if it needs more.

## Cost

A window caches nothing beyond a failing row, so it may read the store more often.

## Tests

`a_row_that_fails_the_filter_ends_a_window_exactly_if_it_comes_before_the_window_is_full` in `sv-engine` compares a live client, one that resumes and a new one with that rule, over random transactions and with or without a cache.

## Second reading

I added moves by `IN` and `NOT IN`, both directions and limits from 1 to 4, over 4,000 random histories. The rule held for live, resumed and new clients.
200 of them are kept as `a_failing_row_that_a_subquery_moves_ends_a_window_exactly_if_it_comes_before_the_window_is_full`.

# The row cache had a change twice (fixed)

## How it showed

`every_page_is_the_models_while_threads_race_the_writer` failed once, on a busy machine, with each change of one transaction twice in a page. The row cache was not in any release.

## Cause

A group that is added while the writer applies a batch takes only later changes from the log, and a fill gets that batch's from the store. The writer told the two apart by the group's `since`. The fill moves `since` back, so if it ended before the writer had finished the batch, the writer added the rest of that batch again.

## Fix

The writer compares with the position at which the group was added, which never changes.

## Tests

`a_group_whose_fill_ends_in_the_middle_of_a_batch_has_each_change_once` holds the writer inside a collator until the fill has ended. It failed without the fix. The simulation cannot find this, since its writer applies a batch in one step.

# A query with related rows could skip changes (fixed)

## How it showed

Seed 377 of the simulation's `screens`, at `da360249`, lacked two transactions of a window with `now()` and a relation in a collated order. It was the only failure in 250 seeds. The faulty line is in `4bf6f264` too.

## Cause

A live [follower](../related-rows.md) that paused said that its stream was complete up to its next step. That step can be a change to a related group, which the views have at once, while the query's own rows are still waiting for a move. A trace showed one whose own rows had come to 600,000 claiming 1,599,999. The tail then took the events in between for ones that it had already, and dropped them.

A follower usually pauses only before a step that it can take. By the code, this one had paused in its sorting, and then copied the step from its party, so it still counted as sorting.

## Fix

A follower never claims more than its own rows have reached.

## Tests

That seed fails without the fix and passes with it, at that commit. It depends on the schedule, so it does not guard later commits.

`paused_followers.rs` in the engine's tests builds the schedule by hand, and confirms the guess above. Four members of a team share a step whose sorting takes several turns, while a move waits for its read and a later comment is due. Without the fix, the three that copy the step claim a position beyond the move, and its row is lost. The first attempt had a thread of 20,000 comments and the default tuning, and passed without the fix: that thread was sorted in one turn, so nobody paused. The test lowers `sorting_work` instead.

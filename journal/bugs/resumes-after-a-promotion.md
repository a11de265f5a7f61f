# After a promotion, changes are late while everybody resumes (open)

## How it showed

Seeds 9101 and 9102 of the campaign had changes up to 7 s late after a promotion, with about 4,800 clients. [Their commands and verdicts](../results/faults/60f2f9a.txt) are kept.

## Cause

This is from reading the code. The late clients do not wait behind others: each waits for its own resume. A promotion begins an incarnation, which ends every subscription (`plan_ending`). That closes every plan, and with it the views, the margins of
windows and the list of empty groups. Each client is then planned again, has its views loaded and its window read, and catches up in a cohort at the priority of a resume. [No one step is slow](../promotions.md#the-resumes-that-follow-a-promotion),
and the delay follows the processor time that is free.

## Fix

None has been tried. When the new incarnation continues the old one up to the node's frontier, the views are still right, and could be kept for the plans that come back. That needs a proof that no collation or arrangement has changed with the server,
and a mistake in it would give wrong answers.

## Tests

The two seeds, which are too long for CI.

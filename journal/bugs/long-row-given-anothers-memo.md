# A row with a long array could be given another row's memo

## How it showed

It was found by reading, and a test of the engine with four threads showed it. `shared-memo.mjs` asked a real node for 3,000 subsets in bursts, and did not.

## Cause

A node [remembers what filters have read of rows with long arrays](long-array-read-for-each-of-a-few.md#subqueries). The engine runs on one thread at a time. But a request for a subset counts its shape's groups under the node's read lock,
so several can test a subquery's rows at once.

Two of them could choose the same free place in the cache, for different rows. The one that came second was then handed the first's entry, and could write its own array there.
While that entry lasted, a filter such as `$1 = ANY (members)` would have been answered from the wrong row's members, for every subscription of the plan. That would send a user other users' rows, or keep back their own.

## Fix

A thread that loses the place tests its row without a memo.

## Cost

None.

## Tests

`threads_that_list_groups_at_once_never_judge_one_row_by_the_array_of_another` in the engine's `subsets.rs`. It needs several cores to show the bug.

## Second reading

Nothing broke. The test has no clock, and passed with eight copies on one core. The other caches that requests fill side by side were only read: a row's memo, long texts' sort keys,
encoded events, compressed text, and remembered cursors. Each either compares the whole key or belongs to one value.

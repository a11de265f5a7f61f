# `NOT EXISTS` on two columns read the whole shape for each commit

## How it showed

`engine/two-column-not-exists-rereads-the-shape`. Of 100 commits that each hid one of 50,000 tasks, 5 had arrived after 8 seconds of CPU.

## Cause

The engine treated every negated subquery like `NOT IN`, where a value of several columns can make the condition unknown for rows outside its own group.

## Fix

A term records that it was an `EXISTS`, which is never unknown. Its values then name their groups under a negation too, at any depth. `NOT IN` with several columns still considers all of the subscription's rows (`known_issue_not_in_on_two_columns_reads_all_the_rows`).

## Cost

None. Digests and handles are unchanged.

## Tests

`moves::not_exists_on_two_columns_reads_only_the_rows_that_it_hides` in the engine counts the rows read. The `random` tests check the answers, with NULLs on both sides.

## Second reading

The evaluator and the binding of scalar subqueries were read: a term with no listed column is never unknown, however it is negated, and its index always has an arrangement. The engine's `random` tests, which have `NOT EXISTS` on two columns, passed 1,500 seeds each. Nothing broke.

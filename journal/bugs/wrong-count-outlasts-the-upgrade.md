# A wrong count outlasted the upgrade that was to end it (fixed)

**Found by** a model's review of the fixes to derived queries, before they were released. Its script is `enginecheck/wrong-count-outlasts-the-upgrade`.

## How it showed

Under `($2 = 'admin' OR project IN (SELECT …)) AND tags && '{a,b}'`, `abec9e5b` [counted a project's 100 rows as 200](lens-reads-a-row-twice.md). The fixed build let that client resume, so its count stayed wrong.

The review had both builds answer 5,500 narrowed queries of random shapes on the same data. Wherever the rows or their order differed, it expected a 409 for the old handle. Every miss had an `OR` with only one side that could be true.

## Cause

A claim that is known folds `$2 = 'admin'` to false. The planner leaves out such a side, and gives the `OR` the access paths of the other. The [rule for new versions](../one-choice-of-paths.md#who-must-refetch) looked only at the filter's own conjuncts, and saw neither the subquery nor any `OR` inside that side.

## Fix

The rule takes such an `OR` for the conjuncts of its one side. It and the planner share the test of which sides count. Those clients refetch once.

## Test

`a_side_of_an_or_that_is_false_for_the_user_hides_no_wrong_rows`, in the query crate's `scopes.rs`.

# A scalar subquery with two rows was answered as if it were `IN`

## How it showed

The documents admitted it, and it has no script. With `org = (SELECT org FROM users WHERE email = $1)`, drop the unique index on `email` and write a duplicate. Postgres fails the query. The engine sent the rows of both organisations, for up to a minute, and for good on a stream that was open.

## Cause

The engine accepted the subquery because of the index, and then relied on it. Indexes reach the log only with the statistics.

## Fix

Putting the drop into the log would not be enough, since `DROP INDEX CONCURRENTLY` allows duplicates before any trigger fires. So the engine looks at the rows.
Unless the primary key makes the subquery unique, the plan has one more select, whose result has a value only if two rows give it. If it does, the filter fails with Postgres's message, at that transaction.

In a plain `=`, a row that equals neither of the two values is still just rejected, so that the subquery remains an access path.

## Cost

Such a plan has one more view and tests each row. If the subquery is correlated and is compared with a constant, the second row is looked for only under the keys that pass the comparison, with a view for each. At first that was one view of the whole table, which was refused where scans are. Its clients refetch when they move between an earlier build and this one.

## Tests

`a_subquery_that_is_one_value_fails_once_it_has_a_second_row` in `sv-engine`, and `a_correlated_scalar_subquery_on_a_unique_index_is_not_a_scan` in the planner's `plans.rs`.

## Second reading

I ran fifteen filters over 400 random histories each, with negations, nested subqueries and windows, and compared a live client, one that resumes and a new one. Their rows never differed, and no new client was refused without a duplicate.
While a duplicate exists, a scalar subquery inside another subquery can fail for one of them and not for another, if no row of the result depends on it. Nothing was changed.

A third reader found that the view for each key made the work quadratic: the search for a second row walked all those views for each row of the shape. A first sync took 37 turns for a team of 250, and 1,005 for one of 2,000.
It now looks only in the views that have the value, as `IN` does (`the_search_for_a_second_row_does_not_walk_the_whole_team_for_each_task`). Each such subquery now counts as three of a plan's 32, not two.
A fourth read that mend for a view that is tested twice, a row in two views, and a holder that is not hydrated. Rows are compared by value, so none counts as two. Nothing broke, and no new case was run.

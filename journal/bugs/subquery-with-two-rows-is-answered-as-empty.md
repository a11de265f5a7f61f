# A scalar subquery with two rows gave an empty result

## How it showed

A model's review of the admitted limits at `e2cbe868` showed it. Its script is `admitted/subquery-with-two-rows-is-answered-as-empty`. With `org = (SELECT org FROM users WHERE email = $1)`, the unique index was dropped and a duplicate written. Postgres failed the query. The engine answered with no rows, as long as no row equalled either value.

## Cause

[The earlier fix](scalar-subquery-with-two-rows.md) looks for a second row as part of the filter, and the engine tests only the rows that the subquery's values lead to.

## Fix

An uncorrelated subquery is also checked by itself, at each first sync and at each transaction that changes its views. Live delivery and catch-up share that code, so both stop at the same transaction.

A correlated subquery, or one in a related shape, is still checked for each row that it admits. Whether Postgres fails on any other row depends on its plan, as with a division by zero, and to look for such a row the engine would have to scan the table.

## Cost

Such a query makes one more lookup in memory for each page of a first sync, and for each change to the subquery's rows. It fails while the duplicate exists even if an `OR` or an empty table would have kept Postgres from running the subquery.

## Tests

`an_uncorrelated_subquery_with_a_second_row_fails_even_if_no_row_equals_either` in `sv-engine`.

## What is left

`known_issue_a_correlated_subquery_with_a_second_row_fails_even_if_neither_admits_a_row` shows the correlated case. It needs a unique index to be dropped and a duplicate written. Two fixes were weighed, and neither was built:

- To fail on any duplicate in the subquery's table takes a view of all of it, [which is refused where scans are](scalar-subquery-with-two-rows.md). One user's duplicate would also end every user's query.
- To end the query when its index goes would come too late, since `DROP INDEX CONCURRENTLY` allows duplicates before any trigger fires.

## Second reading

Another model kept 24 such queries open as rows, windows and aggregates, with `=` and `<>`. Exactly those failed that Postgres fails, also where both rows were equal or NULL. A duplicate that lasted only within a large transaction failed none.

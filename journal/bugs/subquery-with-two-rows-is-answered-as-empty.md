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

## Correlated subqueries

An event stream or a channel that was open when its index was dropped went on for good. It is now planned again when a table that such a subquery reads loses a unique key, and is refused if that was its own. Other open queries with such a subquery on that table reconnect once, and keep their rows.

The cost is that such a query now ends even if no duplicate is ever written, as a new one always did. To replace the index, make the new one first.

The test is `an_open_stream_with_a_correlated_scalar_subquery_ends_when_its_key_is_no_longer_unique` in the protocol tests.

## What is left

The drop reaches the log with the statistics, up to a minute later. Until then, a duplicate under a key that admits no row goes unnoticed, which [is a limit](#why-that-is-no-wrong-answer). Two cures for that minute were weighed, and neither was built:

- To fail on any duplicate in the subquery's table takes a view of all of it, [which is refused where scans are](scalar-subquery-with-two-rows.md). One user's duplicate would also end every user's query.
- The check of the catalog could put the table in doubt before the first duplicate. But it does not know which queries there are, so every client of a table would refetch whenever a unique index was dropped.

## Second reading

Another model kept 24 such queries open as rows, windows and aggregates, with `=` and `<>`. Exactly those failed that Postgres fails, also where both rows were equal or NULL. A duplicate that lasted only within a large transaction failed none.

A later reading kept a correlated one open through ten kinds of maintenance, among them both kinds of `REINDEX`, a rename, a swap of the index in one transaction, and the drop of another unique index. None got a refusal or a refetch. The drop of its own index did end it.

## Why that is no wrong answer

The duplicate goes unnoticed only if neither of its rows admits the outer row. The result is then the same whichever of the two is the true one, so it has no row too many or too few under any repair of the data. If either would admit it, the query gets a 400, as every such query does once the drop has reached the log.

A model checked this as a sceptic at `4bf6f264`. Postgres 18 does fail the test's filter, whatever its plan, so the engine gives a result where Postgres gives none. The manual states that as a limit. `a_correlated_subquery_with_a_second_row_is_answered_only_if_either_row_gives_that_answer` tries eight filters with every pair of four values, NULL among them, for a live client and a new one.

# `NOT EXISTS` on two columns read the whole shape for each commit

## How it showed

`engine/two-column-not-exists-rereads-the-shape`. Of 100 commits that each hid one of 50,000 tasks, 5 had arrived after 8 seconds of CPU.

## Cause

The engine treated every negated subquery like `NOT IN`, where a value of several columns can make the condition unknown for rows outside its own group.

## Fix

A term records that it was an `EXISTS`, which is never unknown. Its values then name their groups under a negation too, at any depth. `NOT IN` with several columns was [fixed later](#not-in).

## Cost

None. Digests and handles are unchanged.

## Tests

`moves::not_exists_on_two_columns_reads_only_the_rows_that_it_hides` in the engine counts the rows read. The `random` tests check the answers, with NULLs on both sides.

## Second reading

The evaluator and the binding of scalar subqueries were read: a term with no listed column is never unknown, however it is negated, and its index always has an arrangement. The engine's `random` tests, which have `NOT EXISTS` on two columns, passed 1,500 seeds each. Nothing broke.

## `NOT IN`

**How it showed.** Three commits that each hid one of 2,000 tasks read all of them each time. A correlated `NOT IN` did the same.

**Cause.** The value `(1, 5)` also matters to rows with `(1, NULL)`, `(NULL, 5)` and `(NULL, NULL)`, and no arrangement had rows with a NULL.

**Fix.** Such a term now has an arrangement in which NULL is a key (`KeyForm::OrNull`), in place of its ordinary one. A column that the shape's access paths use cannot be NULL, and stays plain.
A value names its own group and those with NULLs. One of the latter is left out if another value, among the first thousand, keeps its rows unknown. A probe remembers its answer for a left side with a NULL, which it used to find again for each row.

**What it does not cover.** All the shape's rows are still read:

- for a value that has a NULL itself (`known_issue_it_reads_all_the_rows_for_a_value_that_has_a_null`). Finding the rows `(anything, 5)` would take an arrangement for each subset of the columns;
- if Postgres has no index on any of the columns, or its statistics allow a group of over 100,000 rows, unless the shape is a scan. Those groups have all users' rows, and could cost more than the shape;
- for a transaction that names over 4,096 groups, for over four columns that may be NULL, and for a left side that is an expression.

**Cost.** Each new value costs Postgres a fill of up to four small groups, for two columns. The key form is new in the log, so a node of an earlier build stops at the first such arrangement until it is upgraded.
Clients of these queries may refetch once, since the arrangement has no earlier history.

**Tests.** In the engine, `not_in_on_two_columns_does_not_read_all_the_rows` and `it_reads_the_rows_with_a_null_only_when_they_move` count rows, and `every_state_is_right_under_not_in_with_several_columns` checks random answers.
`rows_with_nulls_move_under_not_in_with_several_columns` compares every state with Postgres's.

# `NOT EXISTS` on two columns read the whole shape for each commit

## How it showed

`engine/two-column-not-exists-rereads-the-shape`. Of 100 commits that each hid one of 50,000 tasks, 5 had arrived after 8 seconds of CPU.

## Cause

The engine treated every negated subquery like `NOT IN`, where a value of several columns can make the condition unknown for rows outside its own group.

## Fix

A term records that it was an `EXISTS`, which is never unknown. Its values then name their groups under a negation too, at any depth. `NOT IN` with several columns was later [fixed in part](#not-in).

## Cost

None. Digests and handles are unchanged.

## Tests

`moves::not_exists_on_two_columns_reads_only_the_rows_that_it_hides` in the engine counts the rows read. The `random` tests check the answers, with NULLs on both sides.

## Second reading

The evaluator and the binding of scalar subqueries were read: a term with no listed column is never unknown, however it is negated, and its index always has an arrangement. The engine's `random` tests, which have `NOT EXISTS` on two columns, passed 1,500 seeds each. Nothing broke.

## `NOT IN`

**How it showed.** Three commits that each hid one of 2,000 tasks read all of them each time. A correlated `NOT IN` did the same.

**Cause.** The value `(1, 5)` also matters to rows with `(1, NULL)`, `(NULL, 5)` and `(NULL, NULL)`, and no arrangement has rows with a NULL.

**Fix, in part.** Only the value's own group is read if no row with a NULL can move. A column of the primary key, or one that the shape's access paths use, cannot be NULL.
And `(1, NULL)` stays unknown if another value `(1, x)`, among the subquery's first thousand, was there all along. A probe also remembers its answer for a left side with a NULL, which it used to find again for each row.

**What it does not cover.** All the shape's rows are still read:

- for the first value `(1, x)` to come and the last to go, if the second column may be NULL, and the same the other way round (`known_issue_not_in_on_two_columns_reads_all_the_rows`). `NOT NULL` does not help, since a plan also serves the history from before the constraint;
- for a value that has a NULL itself (`known_issue_it_reads_all_the_rows_for_a_value_that_has_a_null`);
- if Postgres has no index on any of the columns, or its statistics expect a group of over 100,000 rows, unless the shape is a scan. Those groups have all users' rows, and could cost more than the shape;
- for a transaction that changes over 4,096 values, for over four columns that may be NULL, and for a left side that is an expression.

**Cost.** A fill of the value's group, as under `NOT EXISTS`. Formats and handles are unchanged.

**Tests.** In the engine, `not_in_reads_only_a_values_group_if_no_row_with_a_null_can_move` counts rows, and `every_state_is_right_under_not_in_with_several_columns` checks random answers.
`rows_with_nulls_move_under_not_in_with_several_columns` compares every state with Postgres's.

### Second reading

The first fix gave such a term an arrangement of a new kind, in which NULL was a key. It covered the first case above too, but was undone.
[The rules for formats](../../CONTRIBUTING.md#stored-formats) allow a new variant only behind an operator's switch, and this one came into use for a filter that earlier builds accept. So an upgrade failed that filter's clients,
any client could make the earlier nodes stop following the log, and there was no way back. That is worse than lateness. The upgrade tests now follow such a filter, and fail with that arrangement.

Reading also showed that nothing bounded a group of NULLs in a table without statistics, though it has the rows of all users. No such group is read now.
A full fix needs that arrangement behind a switch, and a bound on those groups.

### Third reading

The smaller fix was read, and nothing broke. A term's index has only plain columns, with the listed ones first, and the subscriptions that share flips have the same subqueries. A value that settles a left side with a NULL is present and has not flipped, so it was there before too.
`known_issue_not_in_on_two_columns_reads_all_the_rows` has the same rows, commits and limit as before either fix. The other tests that changed were the first fix's own.

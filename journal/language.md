# The gaps in the filter language

**Problem.** Filters from real applications met a 400 for `CASE`, `= (SELECT …)`, `(at, id) < ($1, $2)`, `CONCAT`, `substring`,
`split_part`, and a `char(n)` matched against a subquery of `varchar`. Some refusals also misled: every reserved word, `ORDER` included,
got "if it is a name, put it in double quotes".

**Rule.** Rewrite into what the planner already knows, and add a node only where evaluation differs. The planner did not change.
There is one new operator, `Case`, and some functions.

| written | bound as |
|---|---|
| `(a, b) < (x, y)` | `a <= x AND (a < x OR b < y)`. The textbook `a < x OR (a = x AND b < y)` has the same NULLs, but no range at the top. |
| `a = (SELECT c …)` | `a IN (SELECT c …) OR (NULL AND NOT EXISTS (…))`, and only the `IN` where NULL counts as false. |
| `(SELECT c FROM t WHERE k) = 'admin'` | `EXISTS (SELECT FROM t WHERE k AND c = 'admin')`, which can be a guard. With a correlation it is a path through `t`. |
| `CASE WHEN c THEN r ELSE e END` as a condition | `((c AND r) OR e) AND CASE …`. The first term has access paths, and the second decides. |
| `nullif(a, b)` | `CASE WHEN a = b THEN NULL ELSE a END` |
| `char(n) IN (SELECT varchar …)` | The view's values take the padded key form. |

## A subquery as one value

Postgres fails if it returns two rows. Finding that out at run time would make every change to the subquery a candidate for every row, and a view
keeps distinct values, so it cannot even see two equal rows. The binder therefore proves that there is at most one: one table, and each column of a
unique key given by a constant, a correlation or another such subquery. The proof looks at the subquery before the outer test is moved into it.
Otherwise `5 = (SELECT id FROM t)` would prove itself.

Unique indexes other than the primary key travel with [the statistics](revisions.md), and not with migrations, so a dropped one is noticed up to a minute late.
That cannot make the engine disagree with an answer of Postgres: while there is at most one row the two agree, and with two rows Postgres has no answer.

## `CASE`

Dropping the arms that a parameter rules out would give a smaller plan. It was rejected on paper: a dropped arm still decides the result's type and
collation, and the plan would stop depending on the columns that it names. So the whole `CASE` stays, and only the implied term leaves such arms out.

## What the tests found

The random differential test gained all of these forms. A round of 60,000 filters on each of Postgres 15 to 18 compared 175,000 filters and 6.9 million
rows, and found no row with a different answer. It found five filters in which only one side raised an error, all with `CASE`: either the implied term
rejected the row before a condition failed, or Postgres folded a `CASE` to NULL and skipped the other operand. `AND`, `OR` and `NULL` already had an
allowance for that, bounded at one row in 500, and `CASE` now shares it. Since that would hide a `CASE` that evaluated too much, a test of its own
requires that guards protect their results.

Sweeps compare rounding and the calendar on 20,000 values each, and the string functions on every text of up to four characters from three.

**Wrong guess.** From memory, `right(t, -2147483648)` overflows in Postgres and keeps the whole text. Postgres 18 returned the empty string.
Such a row now fails by name.

**Left out.** `(a, b) IS NULL`, `LIKE ANY`, regular expressions, casts with a length, `date_part` of seconds, and `<` between a column and a subquery,
which is a join on an inequality.

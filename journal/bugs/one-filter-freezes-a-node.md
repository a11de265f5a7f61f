# One filter could freeze a node, or use up its memory

## How it showed

One subset, or one long list for a named shape's parameter, stopped every delivery on a node or took gigabytes: `query/one-subset-request-freezes-the-node`, `access/one-subset-freezes-the-node`, `access/one-subset-exhausts-memory` and `query/one-request-allocates-gigabytes-while-planning`.

## Cause

Only the size of a filter was bounded, and not its work. `&&` and `@>` were quadratic, `concat` could make a text of any size, and a composite key copied a long constant for each item of a list. The engine charged every row of a plan the same, so a turn could last for minutes.

## Fix

Planning a filter, and testing it on a row, each have an `Allowance` of steps that covers memory too. Every function pays for its arguments before it starts, and those that can take more than linear time pay as they go. The count depends only on the filter and the row.

- An `AND` or an `OR` keeps a share for each later operand, so a cheap condition still rejects a row on which another has failed.
- `&&`, `@>` and `<@` on arrays, and `?|` and `?&` on jsonb, are no longer quadratic, so long lists are still answered.
- The steps are charged to the engine's turn. A first sync that has taken far more than its share moves to a lane of its own.
- One walk through a subquery's rows has a bound too. A walk that only lists groups stops testing at an eighth of it, and lists the remaining values untested. That is safe, because each row of those groups is tested afterwards.
- The part of a filter that has no constants is tested without an allowance (`Select::admits`), so the planner lets it read only 32 values. Further conditions go to the part that has an allowance.

## Cost

A filter beyond [the bounds](../design/queries.md#the-work-of-one-filter) gets a 400. Counting adds a few instructions to each operator, which has not been measured.

The bound on a subquery's rows is about a second, for which the node does nothing else. How many of those rows a node tests depends on its views, so close to that bound two nodes can differ on whether they refuse.
Under a costly subquery, a first sync can read groups that turn out to have no row for it. A subquery that reads over 32 values in conditions without constants keeps those columns in its views.

## Tests

`allowances.rs` in `sv-query`, and the tests of costly filters and of large settings in `cost.rs` in `sv-engine`.

## Tests that changed

The test of `like` passes it an unlimited allowance.
`a_subquery_that_is_costly_on_each_of_many_rows_fails_and_does_not_stop_the_engine` now has all its 3,000 rows behind one value, which a task asks about. With a value for each row, the query is now answered.

## Second reading

I timed about twenty operators on hostile values against their charges. Arrays, jsonb and long numerics took at most 3 ns for a step.
glibc's comparisons took up to 1,400 ns, and those that find a seek's edges were not charged at all. [Both are mended](costly-constants-in-a-collation.md).
The change to the test of `like` leaves it as strict as it was.
The bound on a subquery's rows refused an ordinary filter: `settings->>'role' = 'admin'` over 40,000 rows of 5,500 bytes. Listing untested values mended that.
The same rows were still refused if they were all behind one value and none passed. A view now keeps an outline of each object of over 128 bytes, with which `->` and `->>` on a column read only their field (`outline.rs` in `sv-query`).
That costs a parse when the row is loaded or changed, and the memory of each field's name and 16 bytes. Keeping only the fields that a query names would have saved memory, but would give each user a view of their own if the name is theirs.

`@>`, `?`, `?|`, `?&` and `#>` later came to use the outline too, and read only the outermost fields that they name. `other_operators_read_only_the_fields_that_they_name_too` in `cost.rs` shows that, and a test in `outline.rs` compares their answers with an outline and without.

Still open: a large field, and a column that holds an array, are read whole, so about 200 MB of those behind one value are refused (`known_issue_…` in `cost.rs`). Only a probe that can be interrupted would answer that without stopping the node, and every caller of a probe would have to be able to pause.

A reader only read the outlines. They come from the parser that `->` uses, and are made only of `jsonb` objects. Arrays, numbers as places and NULLs take the old path. No filter reads the added cell as a column, and digests leave the list out.
A second read the outline's `@>`, `?` and `#>` against the same operators on the whole text, and found no difference. No new case was run.

# A lens read a row from each of its scope's groups (fixed)

## How it showed

A model's review of derived queries at `abec9e5b` found it by reading. `4bf6f264` did not have it.

- `derived/count-is-too-high-if-a-row-matches-twice`: a count was 6 for 4, and 2 once every row was deleted. A first sync inserted a key twice. A later checker saw a `max` keep a value that had gone.
- `derived/removed-member-is-still-sent-related-rows`: a task counted as two parents, so its comments were still sent after the user had lost it.

## Cause

The scope was read by an `OR` or an array, under which a row is in several groups. The query's own path was a subquery's values, confined by a list of the client's or of the shape's. The lens read the scope's groups, and dropped the copies only if the *query's* paths could have any.

## Fix

`Reach::has_copies` goes by the groups that are read. Every reader of a `Reach` goes through `sift`, so first syncs, totals, gaps and parents are all covered. [The scope is also planned as its queries are](../one-choice-of-paths.md), which removes the second script's difference of paths altogether. That entry has the cost, and says which clients refetch.

## Tests

`switches.rs` in the serve role's tests draws shapes with rival and overlapping keys. The planted bug `lens-reads-row-twice` brings the cause back, and fails it within 20 seeds.

The test first missed that bug in 150 seeds. A query with a key of its own is derived only if its scope is already open, and the test had opened none.

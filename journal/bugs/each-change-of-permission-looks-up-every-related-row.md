# Each change of permission looked up every related row

## How it showed

A model's review of the related rows found it at `e2cbe868`. Its script is `related/each-change-of-permission-looks-up-every-related-row`.

A list had 20,000 issues, whose comments were hidden once their issue was locked. After 100 locks a second for 10 s, the last comment left 38 s late.

## Cause

A follower was told only that a transaction had changed something that a subquery had read. It then looked all its rows up, before and after.

## Fix

A follower is now told which watch rang, and its party keeps [an index from watches to the rows that asked](../../crates/engine/src/related/dependents.rs). Only those are tested again.
If an eighth of a group asked the same thing, the index has the group instead. In a large group the question is asked again first, and its rows are left alone if the answer is the same.

## Cost

The index takes about 200 bytes for each pair. It shares a new bound, a quarter of `--view-bytes`, with [the first rows of groups](relation-with-a-rare-match-is-scanned-for-each-change.md). Past that bound a party does without it.

A flip used to clear away the watches that were no longer needed. Those now stay until they are worth one lookup of all rows, and so do their views.

## What is left

Every row is still looked up again in these cases:

- One transaction rings over 1,024 watches.
- A change may alter which views a subquery reads, as when the user joins a team.
- The follower is private, because its groups have over 256 MB of hidden rows.

Under `NOT IN`, the rows whose left side is NULL are tested at every change to the subquery.

## Test

In the engine's `related_work.rs`: `a_change_of_permission_looks_up_only_the_groups_that_asked_about_it` and `a_change_of_permission_tests_only_the_rows_of_a_large_group_that_asked_about_it`.
With 5,000 rows, a change took 80,000 to 100,000 units of work. It now takes under 600. Two more tests there cover negation, and a write that leaves a permission as it was.

## Second reading

A second model found no missed change. On a real node, it compared eight clients with Postgres at each checkpoint of about 24,000 random commits, through pauses, cut connections and restarts. The queries had nested and negated subqueries, `now()`, limits and nested relations. Both later tests fail if every flip looks all rows up, and the second also if answers are not compared.

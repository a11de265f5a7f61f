# A long array is read for each of a few subscriptions

## How it showed

In the campaign's `Awkward` round, four rows list 3,000 readers each, and change twice a second. After an outage with a backlog, clients of `$1 = ANY (readers)` were still catching up 7 s after everybody else had recovered.
One request waited 17 s for its first page.

## Cause

A change's candidates shared what is known about its groups, as a `Spread`, only if there were more than 16 of them. Twenty subscriptions that are divided among five nodes are fewer, and so is a cohort of one.
Each subscription then parsed the old and the new array for itself, which took about 4 ms for each change. That one plan took up to half of an engine's time. Its deliveries counted as small ones, since they are of one row, so they also had eight times the share of its own catch-ups.

## Fix

A change to a row of 4 KB or more has a spread however few candidates it has, if only the access paths read the array. Nobody then parses it.

[The round](../results/faults/896fb5a.txt) then had 33 late clients, by up to 2.7 s, on four cores that were 97% busy. None was of that query. Before, on six cores, it had 109, by up to 6.7 s. Neither run was judged by the checker.

**What it did not cover** until [later](#subqueries). If another condition reads the array too, up to 16 subscriptions still parse it each. A spread would keep the parsed items until the change is delivered, and those are not counted towards `--buffer-bytes`.
A subquery whose `OR` reads the array tests it for each subscription as well. The round has one, and its steps took up to 0.2 s.

## Cost

The keys of such a row are listed twice more for each plan.

## Tests

In the engine's `long_arrays.rs`, `a_long_array_is_not_read_for_each_of_a_few_members_either` counts turns. `each_member_is_given_exactly_what_happened_to_the_row` now also has five members of a long row.

## Second reading

It held. The keys of an array's path are always constants, so loading a view cannot give a spread more groups, which could have sent a row twice.
With the threshold taken away, `long_arrays.rs` and ten new seeds of each random end-to-end test passed. The test that changed keeps its former cases, and adds others.

In a subquery with several tests of the array, 100 members take 117 turns for a row of 20,000 items, and 17 for a short one.
The round's other late clients were not traced to a cause, and have no test.

## Subqueries

Only a change's candidates could share what they had read of a row. A subquery's row is in a view for each member, and each parsed it.

A node now recognises a row by its bytes and its plan, if the filter reads an array of 2 KB or more in it (`views/long_rows.rs`). From the third test within a tick, the row has a memo like a spread's, until a tick passes without a test.
That serves subqueries, moved rows, first syncs, and changes that have no spread.
A decision was also charged as if the filter read every column of a wide row, which took turns from its plan. The columns that it does not read now count once.

**Cost.** Each test of such a row hashes it. The cache takes no new row once it has about 500 or 32 MiB, which no flag counts, and none of over 4 MiB. Each member's view still counts its own copy of the array. The round has not been run again.

**Tests.** `a_subquery_with_several_tests_of_a_long_array_does_not_read_it_for_each_member` and `a_filter_that_has_no_spread_does_not_read_it_for_each_member` count turns. `each_member_is_given_exactly_what_happened_to_the_row` has both kinds of filter.

**Second reading.** A memo cannot serve another row or plan: it is found by the row's bytes and the plan's address, keeps the plan alive, and compares each result's constants.
But it copies those constants, and so went on growing after the cache was full: 26 filters of 50 KB on 200 rows took 186 MB. No memo is now used while they all take 64 MiB, and two ticks then empty the cache (`memos_stop_growing_if_subscriptions_have_long_constants`).
The new charge for a decision is right. A filter cannot read a column outside `reads`, the two rows are compared once, and the filter's own steps are still counted. With that charge and no cache, the subquery's test still fails.

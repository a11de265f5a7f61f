# A row was copied once for each group that it is in

## How it showed

One row of 320 KB that listed 40,000 members took a node past 2 GiB, and again at each start (`query/row-with-a-long-array-exhausts-memory`, `store/row-in-many-groups-exhausts-memory`). A resume or a window over
many groups did the same with one wide row (`store/page-copies-a-row-for-each-group`). A row with a long folder and many tags had 4 GB of keys (`query/one-row-has-gigabytes-of-composite-keys`).

A change to such a row also took 26 s to reach 1,000 members (`query/change-to-a-long-array-is-late`). That script now passes too.

## Cause

Nothing bounded the product of a row's size and the number of its groups:

- The writer gathered a copy for each resident group of a whole batch, and then wrote them all.
- A fill counted each copy against the store's size, and one from a peer put each of the peer's copies in every group.
- The merge of history copied the row for each group before it yielded the first.
- An ordered page had to have every copy of its last row.
- Each key of a composite repeated its other parts.
- The serve role counted the whole row for each member with a live subscription, so they all fell behind and each read the row from the store. It also sorted the row's keys for each of them, and with one more condition in
  the filter it routed every member's copy to every member: 2,000 live members took 2.5 GB, and none had the row after 40 s. No script showed this.

## Fix

- A large row that has been copied often is stored once, and further groups refer to it (`replica/shared.rs`). The writer and fills both go through that, and the writer also writes in parts.
- The merge leaves a large change in its block until the group's turn has come.
- An ordered page ends once the copies of a row pass 1 MiB. It then has a cursor, so no reader takes the other groups for empty. Most readers use only the first group's copy, and [a move works out the others](window-misses-a-large-moved-row.md).
- Beside an array's elements, a part of a key may have 256 bytes. A row with a longer value has no such keys, and the planner gives a query with a longer constant a key of fewer parts. So no query is refused.
  Only an earlier build's serve node can still ask for such a group, and the store and the ingester refuse that.
- In the engine, the candidates of such a change share one `Spread`, which has their encoding and the row's groups, and is counted once. They are routed by the access paths alone. A row that was found by an element of
  an array is not searched for that element again, and a view does not keep the array.
- With a second condition on the array, each member still parsed it. The spread now has a `RowMemo` for each side, with the results of the filter's operations on long values, by their constants. For `= ANY`, `<> ALL`, `@>` and `&&` it has the
  array's items in order, so a member with a constant of its own makes a binary search.
- Members who resumed across the row went round once for each page of its copies, and each parsed it. A cohort now gives the copies one spread, and reads on through them (`changed_rows.rs`).

Evicting the groups instead of sharing the row would also have bounded the writer. But every change to the row would then have cost Postgres 40,000 reads of it, and those would have pushed all else out of the store.

## Cost

A group that refers to a shared row is filled again after a restart, and is not copied to a peer in the background. That keeps the disk's format as it was.
A query that combines an array with a constant of over 256 bytes reads a larger group, and its clients refetch once after the upgrade.
A read of many groups still gets the row once for each of them, a page at a time. [Some operators](#other-comparisons) still read the array once for each member.

## Tests

`long_arrays.rs` in `crates/store/tests/store` and in `crates/engine/tests/engine`; `a_large_row_is_copied_for_a_group_only_when_that_group_s_turn_comes` in `history/merge.rs`; `a_long_value_is_not_repeated_for_each_element` in
`model/src/key_spec.rs`; `a_long_value_is_never_in_one_key_with_the_elements_of_an_array` in the planner's tests.

## Tests that changed

The store's reference database finds a row's groups with `keys` and `has_key` in place of `key`, so that it can also answer for an array. Its answers for the other arrangements are the same.
The expected failure for members who resume counted the copies that the store sends. It still sends one for each group, so the test that took its place counts the pages, turns and encodings that those cost.

## Second reading

Random array and jsonb filters, for 22 members each, were compared with Postgres state by state: live, resumed, as windows, in subqueries, across kills and on three stores. They found nothing. Reading found
[a window that missed a large moved row](window-misses-a-large-moved-row.md), which is mended. `members @> ARRAY[$1]` took 20 s to reach 2,000 members; with one element `@>` and `?&` now count as proved by the key, and it takes 0.4 s.
Both tests of the 256-byte rule fail without it. The change to the reference database, and the two planted bugs that moved, are as strict as before.
A second condition on the array took 20 s for 2,000 members, and 1,000 members who resumed across the row took 17 s. Both are mended, as above. With 40,000 elements and two small columns selected, they now take 0.14 s and 0.38 s on five busy cores.
A third reader compared `@>` and `?&` with Postgres on three stores: with one element, a repeated one, a NULL, none, two dimensions and numerics of several scales, and in subqueries. Nothing broke.
A fourth compared answers with a `RowMemo` and without, for six types, equal values in other spellings, NULLs and two dimensions (`row_memos.rs` in `sv-query`). They never differed.
But a memo lives as long as the change's events, and its sorted items, several times the size of the row, were not counted among the tails' bytes. They now are.
A fifth read that count against every kind of value, and found none missing. What is worked out after the row's last event has been charged is not counted, which is at most 32 results for each side of the row. No new case was run.

## Other comparisons

`$1 = ANY (members) AND $1 <= ANY (members)` still parsed the array for each member. So did `= ALL`, `<> ANY`, `<@`, and any of these on a cast of the array.

Each now gets a few items that give the same answer (`narrowing.rs`). An order needs the greatest or the least item, a NULL, and one that the collation cannot order. `<@` needs one more distinct item than its other side has.
The items have room of their own in the memo, where the first members' results could crowd them out. A filter that has no spread [finds the memo by the row's bytes](long-array-read-for-each-of-a-few.md#subqueries).

**Still open.** `||`, `=` and a subscript read the array for each member that gives them a constant of its own, and so do `jsonb`'s operators. So does an order on text in a libc collation, where `a < b < c` need not imply `a < c`.
The `known_issue_` test in `long_arrays.rs` shows the first.

**Tests.** `nor_for_each_member_s_own_constant_under_any_comparison` counts turns, and `row_memos.rs` compares the answers with a memo and without.

**Second reading.** `what_many_clients_share_of_a_filter_gives_each_the_answers_of_postgres` compares orders under `ANY` and `ALL` with Postgres, for text in an ICU collation, `numeric`, `float8`, `char(n)` and `interval`, with NULLs, NaN and equal values in other spellings. Nothing broke. An item that the collation cannot order was only read.

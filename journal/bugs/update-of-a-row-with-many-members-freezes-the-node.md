# An update of a row with many members froze the node

## How it showed

A model's review of live delivery found it at `e2cbe868`. Its script is `live/update-of-a-row-with-many-members-freezes-the-node`.

Three rows each listed 5,000 members, who had windows on `$1 = ANY (member_ids)`. An update of those rows stopped the node for 6.5 s.

## Cause

The cache of groups parsed the old and the new array again for each member's group, on the task that feeds the engine. It also charged each group for both rows, which filled the cache.

## Fix

The keys of both rows are worked out once for a change. If a change's size times the number of its cached groups exceeds one fill, those groups are dropped.

## Cost

Those members' next reads go to the store.

## Test

`a_change_to_a_row_with_many_members_is_not_kept_for_each_of_them`, in `crates/serve/tests/serve/hot_groups.rs`. It shows the bound in bytes, and that members who enter or leave get the right rows. It does not count how often an array is parsed.

## Second reading

A second model changed arrays of up to 300 members on a real node, in descending order and with duplicates and NULLs. Live and new queries matched Postgres. The script's peak memory is still about 500 MB above its control's.

## Since then

[The row cache](../row-cache.md) has replaced that code. All the groups share one copy of the row and of the change, so none is dropped. The tests are `a_change_to_a_row_with_many_members_is_kept_once_for_all_of_them` in `crates/serve/tests/serve/cached_groups.rs`, and `the_groups_of_a_row_with_many_members_share_it_and_its_changes` in `crates/rows/tests/rows/fills.rs`.

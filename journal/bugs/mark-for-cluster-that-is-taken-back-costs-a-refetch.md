# A mark for `CLUSTER` that is taken back costs a refetch (open)

A model's review of the operator's tools at `37179653` noted this. `CLUSTER t USING t_pkey; ALTER TABLE t SET WITHOUT CLUSTER` in one transaction makes that table's clients refetch. No row is wrong.

## Cause

The key's row of `pg_index` is written twice, and ends as it was. That is also the only trace of [an index that was switched off and on](undone-catalog-edit-leaves-wrong-rows.md).

## What we weighed

The check could excuse a table that was rewritten as well. But a bulk load may switch the index off, load, switch it on and then cluster, and its clients would keep wrong rows. We tried no fix.

The trigger of `ALTER TABLE` sees the mark, but not how often the row was written before it. Only a count of the row's dead versions could tell, as for a column's row, and a mistake in that count gives wrong rows.

## Tests

`known_issue_a_mark_for_cluster_that_is_taken_back_costs_no_refetch`, in `undone_edits.rs` of `postgres`, is expected to fail.

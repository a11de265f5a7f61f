# A first `CLUSTER` hid a load with the key's index off

A model found this while it weighed [the refetch for a mark that is taken back](mark-for-cluster-that-is-taken-back-costs-a-refetch.md). A second model showed it with a client, in the script `load-and-first-cluster`.

## How it showed

While the engine was down, a bulk load switched the primary key's index off in `pg_index`, loaded a key twice, deleted the duplicate, switched the index on, and clustered the table on it. Clients lost the row that Postgres had kept.

## Cause

The check [doubted an index](undone-catalog-edit-leaves-wrong-rows.md) whose row was new and said the same as the old. A first `CLUSTER` changes a flag, which seemed to explain the new row. So did any other change of a flag.

## Fix

When a flag has changed, the check counts the row's dead versions, which the slot keeps. If two or more are new besides the one that it knew, the table's clients refetch.
It remembers the places of the older versions nearby, since `REINDEX CONCURRENTLY` leaves some. If Postgres has removed one of those, none is excused.

A refetch at every first `CLUSTER` would have been simpler, but that is plain maintenance, and several tests require it to be free.

## Cost

The check searches a page of `pg_index` when a key's row is new to it, and the whole catalog when a flag has changed. With 500 partitions, one run on a busy machine showed no slower join or check.
If the catalog has over 128 pages, which is some thousands of indexes, it searches [only the row's own pages](rebuild-in-a-large-catalog-makes-clients-refetch.md).
A table's clients can refetch at the first such change after the upgrade, or after the row has moved to another page, if the index was built concurrently and its older versions are still there.

## What is left

An index that is switched off and on and then replaced, between two checks of [one leader](undone-catalog-edit-leaves-wrong-rows.md#an-index-that-is-replaced-during-an-outage), still goes unnoticed, since no visible row leads to its versions.
By reading, new versions also pass for old ones if Postgres removes every older version that the check knew, and gives the same places to the new.

## Tests

`a_first_mark_for_cluster_hides_no_load_with_the_index_off`, in `undone_edits.rs` of `postgres`. It was an expected failure before the fix.

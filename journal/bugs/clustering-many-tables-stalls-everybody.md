# Clustering many tables stalls everybody (open)

A model's review of the operator's tools at `a105ae6d` found this. Its script is [`runbooks/clustering-many-tables-stalls-everybody`](../../tests/known-issues/runbooks/clustering-many-tables-stalls-everybody.mjs).

## How it shows

With 4,400 indexes in the database, a first `CLUSTER` of 100 empty synced tables on their primary keys held up every client for 6 s. With 200 tables it was 24 s, and the node failed its health check. `SET WITHOUT CLUSTER` did the same. At `ccd6d130` no change took over 250 ms.

If `pg_index` has over 128 pages, the table's clients refetch instead. A plain `REINDEX` then causes that too, if it clears the index's `indcheckxmin`.

## Cause

[The fix for a load that a first `CLUSTER` hid](load-and-first-cluster.md) searches all of `pg_index` once for each table whose key's index has other flags, and the stream waits for that check.

Open.

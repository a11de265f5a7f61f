# In a large catalog, a plain `REINDEX` made clients refetch

A model's review of the operator's tools at `a105ae6d` found it. It has no script, and came with [the search for a load behind a first `CLUSTER`](load-and-first-cluster.md).

- **How it showed.** If `pg_index` had over 128 pages, a table's clients refetched after a first `CLUSTER` on its primary key, or a `REINDEX` that cleared the index's `indcheckxmin`.
- **Cause.** Such a catalog is too large to search for the row's dead versions, so any change of a flag counted as a load with the index off.
- **Fix.** The check searches the page where the row was and the one where it is. A version in a third page means that the row has moved twice. Each move leaves a dead index entry, so two of those make the clients refetch.
- **Cost.** Two lookups in an index for each such key. Moves from before the last check count too while the slot keeps their entries, so a needless refetch is still possible there.
- **Test.** `a_large_catalog_tells_a_rebuild_from_a_load_with_the_index_off`, in `undone_edits.rs` of `postgres`. One of its loads is in a page that the row has left.
- **Second reading.** A running engine noticed all of 32 loads in a large catalog: with the row moved at each step or not, with the engine down, and behind `VACUUM` and `VACUUM FULL`. A plain `REINDEX` or `CLUSTER` caused no refetch.

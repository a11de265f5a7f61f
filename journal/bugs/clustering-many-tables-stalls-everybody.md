# Clustering many tables stalled everybody

A model's test of the operator's tools at `a105ae6d` found it, with `runbooks/clustering-many-tables-stalls-everybody`. It came with the search for a bulk load behind a first mark for `CLUSTER`.

- **How it showed.** In a database with 4,400 indexes, a first `CLUSTER` of 100 empty synced tables made every client 6 s late.
- **Cause.** The check of the catalog searched all of `pg_index` for each such table, while the stream waited.
- **Fix.** It collects the tables, and searches once.
- **Cost.** None. A check that meets any such table still takes 60 ms or more in that database.
- **Test.** `a_check_searches_the_indexes_once_for_all_the_tables_that_were_clustered`, in `undone_edits.rs` of `postgres`, counts the searches, and has one table whose index was off.

## Second reading

The code was read and its tests were run, and no fault was found.

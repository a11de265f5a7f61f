# A hash index let a client's time filters scan the table

Found by a model's review of time filters at `e2cbe868`. Script: `clock/hash-index-lets-a-client-scan-the-table`.

**How it showed.** A timestamp's only index was a hash index. One user's 30 filters on it made Postgres scan the table 79 times in 45 s, with `--refuse-scans` on.

**Cause.** The planner took any index that starts with the column to find a range of times.

**Fix.** A column's hints now say when none of the indexes that start with it has `>=`. Such a column counts as unindexed for `now()`: a client's filter gets a 400, an author's shape gets the wide buckets, and `explain` suggests an index.

The review suggested asking whether any index has `>=` for the column. That is also true of a B-tree in which it comes second, and plans on one column forget those operators, so they would have been refused.

**Cost.** One more field in a table's description, which is left out of the log unless it is set.

**Test.** `a_clients_time_filter_needs_an_index_that_finds_a_range`, in [`narrowing.rs`](../../crates/sharedview/tests/protocol/attacks/narrowing.rs), failed without the fix.

**Second reading.** Clients of such a filter stayed right, with no refetch, through an upgrade from `e2cbe868` and the revision of the hints that followed.

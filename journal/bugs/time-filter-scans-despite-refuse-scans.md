# A time filter scanned its table despite `--refuse-scans`

A model's check of the promises at `b8bc4c40` found it, with `time-filter-scans-despite-refuse-scans`. It breaks P10.

- **How it showed.** A shape with a key, which also compared an unindexed column with `now()`, got a 200. Postgres scanned all 50,000 rows for it, and none with a B-tree on that column.
- **Cause.** The policy judged only a plan's access paths, and not its reads of the rows that come due.
- **Fix.** Such a column counts as a scan of the shape's table.
- **Cost.** Under that flag, such a shape gets a 400 until its column has a B-tree, or `--allow-scan` names its table.
- **Not checked.** A relation's own time filter is not judged. The fix has had no second reader.
- **Test.** `a_time_filter_on_an_unindexed_column_is_refused_as_a_scan`, in `protocol/scans.rs`.

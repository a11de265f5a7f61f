# A comment hid a helper's change from an imported shape

Found by a model's review of the operator's tools at `abec9e5b`. Its script is `operator/comment-hides-a-helpers-change-from-an-imported-shape`.

- **How it showed.** A policy's function had `-- Administrators see everything.` on the line before `is_admin()`. Tightening `is_admin()` was never noticed, and users were sent others' new rows. A name with a letter outside ASCII was missed too.
- **Cause.** A regular expression found what a quoted body calls. It read `everything. is_admin(` as a schema and a function.
- **Fix.** A new file [lists the functions that were written out](../design/imported-premises.md), so nothing is searched. A file of `abec9e5b` still leaked after that redesign, since its hashes need the old search. A wider search now adds the functions that the old one misses to what such a file takes as first seen.
- **Cost.** The bodies behind an earlier file are searched twice. A helper that was missed, and was tightened before the upgrade, goes unnoticed until the next import: the file has no record of it.
- **Tests.** `a_migration_that_changes_what_a_helper_does_ends_streams_at_its_commit` and `it_does_so_for_a_file_of_the_last_release_too`, in [`changed_names.rs`](../../crates/sharedview/tests/protocol/shape_tools/changed_names.rs).

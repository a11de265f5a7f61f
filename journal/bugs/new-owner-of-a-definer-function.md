# A new owner of a SECURITY DEFINER function went unnoticed

Found by a model's review of the operator's tools at `abec9e5b`. Its script is `operator/new-owner-of-a-definer-function-goes-unnoticed`.

- **How it showed.** After `ALTER FUNCTION … OWNER TO`, the policies of the table that the function read applied in Postgres. The imported shape went on ignoring them.
- **Cause.** The translation depends on the owner, and the hash was of `pg_get_functiondef`, which has none.
- **Fix.** The [redesign](../design/imported-premises.md) had cured it by the time that the script was run on it. The file records what the owner could read, and under which policies. A file of `abec9e5b` goes by the owner's rights as they were first seen.
- **Tests.** `a_migration_that_changes_what_a_helper_does_ends_streams_at_its_commit` and `it_does_so_for_a_file_of_the_last_release_too`, in [`changed_names.rs`](../../crates/sharedview/tests/protocol/shape_tools/changed_names.rs).

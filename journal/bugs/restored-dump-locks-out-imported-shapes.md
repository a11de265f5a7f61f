# A restored dump locked everybody out of imported shapes

Found by a model's review of the operator's work at `abec9e5b`. Its script is `oncall/restored-dump-locks-out-imported-shapes`.

- **How it showed.** After a dump and a restore, a shape whose policy had `varchar_column IN ('a', 'b')` answered 503 for good.
- **Cause.** The hash was of the text that Postgres prints, which changes once it has been parsed again.
- **Fix.** The text is made canonical first. A file of the last release keeps its old hashes, and so this bug, until it is imported again. [The design](../design/imported-premises.md) has the options and the cost.
- **Test.** `a_file_serves_a_restored_dump_and_another_version_of_postgres`, in [`changed_rights.rs`](../../crates/sharedview/tests/protocol/shape_tools/changed_rights.rs).

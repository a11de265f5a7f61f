# The guard against `pg_upgrade` made a clean restore fail

A model's review of the operator's work at `abec9e5b` found it, with `oncall/guard-makes-a-clean-restore-fail`.

- **How it showed.** Before Postgres 18, a table with a generated column was first synced after a dump. `pg_restore --clean --single-transaction` of that dump then restored nothing.
- **Cause.** The guard was a view in the engine's schema. The dump did not list it, so the function and the schema that it depended on could not be dropped.
- **Fix.** The guard has [a schema of its own](../clean-restores.md), which depends on nothing. Our triggers on a table that is newer than the dump had the same effect, and an event trigger now drops those.
- **Tests.** `a_clean_restore_of_this_builds_dump` and `a_clean_restore_beside_later_tables` in `crates/postgres/tests/source/dumps.rs`.
- **Cost.** The view has a new name, and `prepare_for_pg_upgrade` is now an unconditional step of the manual.
- **Still open.** Without event triggers, our trigger on a newer table fails the restore. The same file has the expected failure.

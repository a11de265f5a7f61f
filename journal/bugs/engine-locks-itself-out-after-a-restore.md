# The engine locked itself out after a restore

A model's review of the operator's tools at `e2cbe868` found it, with `operator/engine-locks-itself-out-after-a-restore`.

- **How it showed.** After a restore with `--no-privileges`, an engine in `pg_read_all_data` never started, and `doctor` failed.
- **Cause.** The role could call the functions only through `PUBLIC`, which the repair revokes. Only `USAGE` on the schema was checked.
- **Fix.** `inventory.sql` checks each right that the doctor grants, and ignores `PUBLIC`'s right to execute. If one is missing, the engine refuses and the doctor prints the grants.
- **Test.** `the_doctors_sql_is_enough_after_a_restore_without_privileges` in `crates/postgres/tests/source/grants.rs`.
- **Cost.** None.

**Second reading.** A second model read the fix, and found no fault.

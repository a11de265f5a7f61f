# An upgrade by logical replication stalled

A model's review of the operator's tools at `e2cbe868` found it, with `operator/upgrade-by-logical-replication-stalls`.

- **How it showed.** A subscription on Postgres 18 stopped at the first update of a synced table with a generated column.
- **Cause.** The dump of the schema carries `REPLICA IDENTITY FULL` and a publication without `publish_generated_columns`. No engine connects to the new server to repair that.
- **Fix.** The dump carries the event triggers too. At `CREATE SUBSCRIPTION` or `ALTER SUBSCRIPTION`, they take such tables out of the publication, and put back their identities if need be.
- **Test.** `a_copy_of_the_schema_on_a_newer_version_can_be_fed_by_a_subscription` in `crates/postgres/tests/source/upgrades.rs`.
- **Cost.** None.

Without event triggers, [nothing of ours runs there](updates-fail-after-pg-upgrade-to-18.md). Dump with `--no-publications`.

**Second reading.** A second model read the fix, and found no fault.

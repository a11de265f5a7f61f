# Restoring a dump from before the upgrade stopped the engine

A model's review of the operator's work at `abec9e5b` found it, with `oncall/restoring-a-dump-from-before-the-upgrade-stops-the-engine`.

- **How it showed.** `pg_restore --clean` of a dump from `4bf6f264` failed at `DROP SCHEMA`. With `--single-transaction` it restored nothing. Without, the engine never served again, `doctor` had no SQL, and `uninstall` refused.
- **Cause.** The restore left the newer release's functions. The schema then had both releases', which fitted neither checksum, so four of our former functions counted as a stranger's. Two others existed twice, and the scripts dropped those by name alone.
- **Fix.** [The schema is closed, and an event trigger drops what an older dump leaves](../clean-restores.md). Former functions are listed in `own_objects.rs`, and overloads are dropped by their arguments. An earlier version's schema whose tables lack their keys, as after a restore that stopped half way, is installed afresh and not upgraded.
- **Tests.** `of_releases` in `crates/postgres/tests/source/dumps.rs` restores the dumps of three releases, in three ways, for each kind of role. `is_mended_after_failures` breaks a restore in six ways, and then has the engine or `uninstall` mend it.
- **Cost.** Schema version 40, and a fifth event trigger. The upgrade causes no refetch.
- **Still open.** Without event triggers, a dump from before version 39 restores with errors unless `uninstall` runs first. The engine mends what that leaves.

# A dump of the schema, loaded on 18, made the application's updates fail

A model's review of the operator's work at `abec9e5b` found it, with `oncall/schema-dump-on-18-makes-the-applications-updates-fail`.

- **How it showed.** A `--schema-only` dump from before Postgres 18 loaded on 18 with no error. A synced table with a generated column then refused updates until an engine connected.
- **Cause.** Only the refresh of [the guard](updates-fail-after-pg-upgrade-to-18.md#the-guard) mended the publication, and such a dump has no refresh. The dump's event triggers are its last objects, so they see none of its commands.
- **Fix.** The guard has an index on an expression, which Postgres evaluates when any restore makes the index. That is before the publications exist, so it makes an event trigger that mends each as it comes. The trigger's function is temporary, so both end with the restore's session. A lasting one would be in the copy's own dumps, whose restore would then make it twice.
- **Test.** `the_application_can_update_any_copy_on_18` in `crates/postgres/tests/source/dumps.rs`, with seven ways to make the copy.
- **Cost.** None on the old server. The function is declared immutable though it writes, and only the guard uses it.
- **Still open.** The guard's owner on the new server must be able to make event triggers, as it can after `--no-owner` as a superuser. Otherwise only a dump with rows is mended.

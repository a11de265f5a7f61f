# A dump without the engine's schema does not restore cleanly

A model's review of the operator's tools at `e2cbe868` found it, with `operator/dump-without-the-engines-schema-does-not-restore`. **It is still open.**

## How it shows

A dump that was made with `--exclude-schema=sharedview`, as the manual advised, restores with errors, and with `--single-transaction` restores nothing. So does one of only the application's schema, once a partitioned table or one with a deferrable key is synced.

## Cause

The event triggers and the publication of `facts` belong to no schema, and the triggers `_truncated` and `_unchecked` belong to the application's tables. So `pg_dump` writes them all, and leaves out what they refer to.

## What was done

The manual no longer advises the flag for backups. It gives two commands that restore such a dump without errors, which `the_documented_commands_restore_a_dump_without_the_engines_schema` in `crates/postgres/tests/source/restores.rs` runs. That is a remedy and not a fix.

## What was considered

We judged these by reading, and built none.

- **Hiding the objects from `pg_dump`,** as internal triggers or as members of an extension, takes a superuser. `pg_restore --clean` of a whole dump would then fail to drop the functions that they call.
- **Triggers that call only built-in functions** cannot write to the engine's tables with the installer's rights. A logical message would do, but any role can forge one.
- **A second schema for `facts` and for the event triggers' entry points** would mend `--exclude-schema`, and **an entry point in each partition's own schema** would mend `--schema`. That can work. But it puts a superuser's functions where the application can drop them, and the checksum, the repair, the upgrade and `uninstall` all assume one schema.

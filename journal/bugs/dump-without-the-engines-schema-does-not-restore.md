# A dump without the engine's schema does not restore cleanly

A model's review of the operator's tools at `e2cbe868` found it, with `operator/dump-without-the-engines-schema-does-not-restore`. **It is still open.**

## How it shows

A dump that was made with `--exclude-schema=sharedview`, as the manual advised, restores with errors, and with `--single-transaction` restores nothing. So does one of only the application's schema, once a partitioned table or one with a deferrable key is synced.

## Cause

The event triggers and the publication of `facts` belong to no schema, and the triggers `_truncated` and `_unchecked` belong to the application's tables. So `pg_dump` writes them all, and leaves out what they refer to.

## What was done

The manual no longer advises the flag for backups. It gives two commands that restore such a dump without errors, which `the_documented_commands_restore_a_dump_without_the_engines_schema` in `crates/postgres/tests/source/restores.rs` runs. That is a remedy and not a fix.

## What was tried

We made each of two layouts by hand on Postgres 18, in a database that the engine had synced, and dumped and restored it. Each breaks something that works today, so neither was built into the engine.

**A second schema for `facts` and the event triggers' functions, with the trigger's function in the partition's own schema.** Both dumps then restore for a superuser. But:

- A backup role that excludes `sharedview` because it may not read it can no longer dump at all: `permission denied for schema`.
- The application's `DROP SCHEMA` fails after it has dropped its tables, since our function is still there.
- The application's role still cannot restore its own schema, since the function belongs to a superuser.
- `--exclude-schema='sharedview*'` fails as before.

**Hiding the objects from `pg_dump`,** as internal triggers and as members of an extension. That takes a superuser, and mends only `--schema`, since a publication cannot be a member. And:

- The table's owner can no longer run `DISABLE TRIGGER ALL`.
- `pg_restore --clean` of a whole dump fails to drop the event triggers' functions.

**No trigger on the partitions.** We gave each partition a second publication, of truncations only, on Postgres 18. Read alone, it sends a partition's `TRUNCATE`. Read together with ours it sends nothing, since the table's root wins. So it would take a second slot, whose changes have no order with the first's.

**No event trigger can be kept out of such a dump by ordinary means.** With one whose function was in the excluded schema, `pg_dump` wrote the trigger, and the restore failed. So `--exclude-schema` can be mended only by the two layouts above, or by giving up the event triggers, which keep the application's updates from failing.

## Proof that no fix exists

An event trigger belongs to no schema, so `pg_dump --exclude-schema` always writes it. Its function does belong to one, and the operator can exclude any. The restore then fails at the trigger.

A model checked this as a sceptic at `4bf6f264`, on Postgres 18. It also put the function in `pg_catalog`, which nobody need exclude. That is worse, since `pg_dump` never writes that schema, and the restore failed with `function f_pg_catalog() does not exist`. Only a member of an extension is left out, and that layout is above, with what it breaks. So the proof holds for an engine that has event triggers and is not an extension. The restore fails loudly, and the dump has all the rows.

## A later look

A review at `abec9e5b` pointed out that the proof does not cover the reported case, since the second schema did make both dumps restore. That layout was still not built. It conflicts with [clean restores](../clean-restores.md): a function of ours in the application's schema would fail `DROP SCHEMA` for every earlier dump, and the last release needs `sharedview.facts` where it is while an upgrade is under way.

Two ideas fit the closed schema, and neither has been tried. A second schema could make stand-ins for `facts` and the triggers' functions during a restore that lacks them, as [the guard's index](schema-dump-on-18-makes-the-applications-updates-fail.md) runs code. And the triggers on the application's tables could call us by name from their `WHEN` clause, with a built-in function as their body, so that they depend on nothing.

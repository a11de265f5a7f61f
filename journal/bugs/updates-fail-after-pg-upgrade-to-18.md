# Updates failed after `pg_upgrade` to 18

A model's review of the operator's tools at `e2cbe868` found it, with `operator/updates-fail-after-pg-upgrade-to-18`.

- **How it showed.** A synced table with a generated column refuses updates until an engine connects. If the engine was upgraded too, and refused the new server, that did not help either.
- **Cause.** Under `REPLICA IDENTITY FULL`, Postgres 18 needs an option of the publication that earlier versions cannot store. An engine that refused to start repaired it only under a schema of its own version.
- **Fix.** It now also calls an earlier release's repair. That left the time before an engine connects, which [a guard](#the-guard) has closed since.
- **Test.** `so_it_is_under_the_schema_of_an_earlier_release` in `crates/postgres/tests/source/upgrades.rs`.
- **Cost.** None.

The event triggers [mend a subscriber](upgrade-by-logical-replication-stalls.md), but no command follows `pg_upgrade` to fire them. One way was to refuse every table with a generated column before 18. That would stop tables that sync today, such as any with a stored `tsvector`, to spare one step of one upgrade.

## What was tried

We made by hand, on Postgres 18, the publication that `pg_upgrade` leaves, and tried to have the database mend it. None of these went into the engine.

- **A `BEFORE UPDATE` trigger for the statement.** The update fails before it fires.
- **An event trigger on `login`.** It works: the next session's update passed. But only Postgres 17 can store one before the upgrade, and only for a superuser. It would run at each of the application's connections for years, and any failure in it locks everybody out of the database.
- **A function that the planner evaluates** can run in time, but [harms every dump of the table](generated-column-makes-the-applications-updates-fail.md#what-was-tried).

## The guard

`pg_upgrade` refuses a database with a column of type `regproc`, and writes that column's name to a file. So before Postgres 18, while a synced table has a generated column, the engine's schema has a materialized view with such a column, named `first_call_prepare_for_pg_upgrade_in_this_schema`. That function takes those tables out of the publication, puts back their identities and drops the view. A table in its place would have stopped the subscribers of a publication `FOR ALL TABLES`.

The view closes a second case that was not planned. A dump with rows refreshes it as the restore's last step, and its query repairs the publication, with or without event triggers.

The guard cannot know the target's version, so it also stops an upgrade to 16 or 17, and should stop a provider's. We have tried no provider. Without event triggers, a generated column that is added while the engine is down is guarded only once the engine has run.

A dump of the schema alone runs nothing, so without event triggers [an upgrade by logical replication](upgrade-by-logical-replication-stalls.md) still needs `--no-publications`. Postgres runs no code of an ordinary role's in such a restore, or at `CREATE SUBSCRIPTION`, so only [the planner's trick](generated-column-makes-the-applications-updates-fail.md#what-was-tried) could close that.

The tests are `pg_upgrade_refuses_while_it_would_make_updates_fail` and `the_guard_against_pg_upgrade_comes_and_goes_with_the_need_for_it`. The tests of `pg_upgrade` and of a dump now update the tables before any engine connects.

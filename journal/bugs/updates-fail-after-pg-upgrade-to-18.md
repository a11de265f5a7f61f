# Updates fail after `pg_upgrade` to 18 (half open)

A model's review of the operator's tools at `e2cbe868` found it, with `operator/updates-fail-after-pg-upgrade-to-18`.

- **How it showed.** A synced table with a generated column refuses updates until an engine connects. If the engine was upgraded too, and refused the new server, that did not help either.
- **Cause.** Under `REPLICA IDENTITY FULL`, Postgres 18 needs an option of the publication that earlier versions cannot store. An engine that refused to start repaired it only under a schema of its own version.
- **Fix.** It now also calls an earlier release's repair. **The time before an engine connects is still open.**
- **Test.** `so_it_is_under_the_schema_of_an_earlier_release` in `crates/postgres/tests/source/upgrades.rs`. The script is still expected to fail.
- **Cost.** None.

The event triggers [mend a subscriber](upgrade-by-logical-replication-stalls.md), but no command follows `pg_upgrade` to fire them. What is left is to refuse every table with a generated column before 18. That would stop tables that sync today, such as any with a stored `tsvector`, to spare one step of one upgrade.

## What was tried

We made by hand, on Postgres 18, the publication that `pg_upgrade` leaves, and tried to have the database mend it. None of these went into the engine.

- **A `BEFORE UPDATE` trigger for the statement.** The update fails before it fires.
- **An event trigger on `login`.** It works: the next session's update passed. But only Postgres 17 can store one before the upgrade, and only for a superuser. It would run at each of the application's connections for years, and any failure in it locks everybody out of the database.
- **A function that the planner evaluates** can run in time, but [harms every dump of the table](generated-column-makes-the-applications-updates-fail.md#what-was-tried).

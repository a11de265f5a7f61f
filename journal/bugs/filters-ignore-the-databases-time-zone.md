# Filters ignored the database's time zone

## How it showed

A model's review of the admitted limits at `e2cbe868` showed it. Its script is `admitted/filters-ignore-the-databases-time-zone`. On a server in Sydney's zone, `placed_at >= '2027-01-05' AND placed_at < '2027-01-06'` lacked that morning's orders and had the next morning's. Casts to `date`, `extract(hour …)` and `now() + interval '7 days'` differed from Postgres too.

## Cause

The engine computes in UTC, and never asked which zone the database has. It could not have seen it either, since the zone in its startup message hid the server's.

## Fix

A query that depends on the zone gets a 400 if the database's is not UTC, and the message says what to write instead. To compute in that zone, every node would need the same zone files as Postgres.

**Which queries.** The binder notes each operation in which Postgres uses the zone, at the place where it binds that operation. This covers a shape's filter, a client's, a subset, a relation and an aggregate. `import-rls` had a note for this, which fired whenever a `timestamptz` met any other type. That would have refused `(updated_at, id) < ($1, $2)` and every time that ends in `Z`, so the new note replaces it.

**Which zone.** Sessions now set UTC with their first statement, so `pg_settings.reset_val` has the server's zone and follows a reload. The settings of the database and of the engine's role are read too. The leader's monitor looks once a second, and commits a catalog event if the answer has changed. So all nodes refuse from the same position, and open streams are planned again there. The first join announces the zone itself, so that no query comes before it.

Another role's setting counts if that role can log in and can insert into or update a table, since it may be the application's. At first none counted. Any role may change its own, and an analyst's preference must not take an application's shapes away, so one that only reads still does not. Any logged table counts, and not only a synced one, because the zone must be known before a table's first query.

## Cost

Such queries stop working at the upgrade where the database is not in UTC, even if the application's sessions set UTC for themselves. A cast of a text column to `timestamptz` is refused there too, although its values may all have offsets.

They also stop if an administrator, or an analyst with a table of their own, has set another zone for their role. The refusal [names that role](refusal-for-a-roles-zone-names-no-role.md).

The monitor makes one more small query each second. For about that long after the zone changes, or after the first start of an upgraded leader, such queries are still answered in UTC. When a database leaves UTC, every open stream reconnects once and keeps its rows.

## Tests

`zones.rs` in `sv-query` lists what is refused and what is not. The differential test now also runs its random filters in another zone, and fails if Postgres's answer changes for one that was not noted. `a_filter_that_depends_on_the_zone_is_refused_for_as_long_as_the_database_is_not_in_utc` in the protocol tests changes the zone under open streams. `the_zone_of_a_role_that_writes_counts_and_that_of_one_that_only_reads_does_not` is beside it.

## What is left

Postgres shows no session another's settings, and the WAL does not have them, so a zone that a connection sets for itself cannot be seen. Nor does that of a login count which writes only through views and functions. The only cure is to refuse these filters in every database.

## Second reading

Another model compared about 70 more filters with Postgres in Sydney's zone, and each was right or refused. No value was printed in a local zone across five reloads. Clients of `e2cbe868` that stayed connected through the upgrade got the 400, as did one behind an edge when the zone changed. Two things were wrong, and are fixed: [the engine's own zone hid the server's](engines-own-zone-hides-the-servers.md), and [one refusal's advice could not be followed](advice-for-a-truncated-date-is-refused.md). The refusal of an aggregate still names `where` as its parameter.

The changed tests are as strict as before. The differential test and the test of formats only gained a check, and the clock's test escapes its URLs as it did.

A further model tried the rule for roles that write. A superuser whose zone is `utc` changes nothing. One whose zone is Berlin's turns a named shape with `now() - interval '7 days'` into a 400, though nodes still start and take a new file. The monitor's query first asked about every column for each reader that has a zone. With 10,000 tables and 30 such readers, that took up to 2.2 s each round, and the monitor waits for only 10 s. It now asks about one table for each owner and set of grants, which took 45 ms. That was [still too slow for a role for each tenant](roles-with-zones-stop-the-engine.md).

## Why a connection's zone gives no wrong answer

A filter that depends on the zone has a result only in some session. Two connections in different zones get different rows at the same position, so no answer can match every connection. The engine gives the answer of a new session, and refuses the filter if a new session might not be in UTC. The manual states that as a limit.

A model checked this as a sceptic at `4bf6f264`. `a_filter_has_the_zone_of_a_new_session_whatever_another_connection_sets` shows two sessions that disagree, and the engine agreeing with the new one. An application that sets a zone on every connection can still be surprised, and should give its constants an offset.

# Upgrades of Postgres

## The problem

After `pg_upgrade` from 15 to 18, every table got a 503 that blamed a lock, the application's updates of a table with a generated column failed, and health said 200.

The publication's options had been written into a function at installation, for 15. The test beside them asked the running server, so on 18 the engine ran an `ALTER PUBLICATION` that changed nothing, for the ten seconds that a join may take. Every timeout of a join was called a lock.

## What was chosen

- **The installed SQL is the same text on every version,** and a test compares it. To put the version into the schema's checksum would have worked only for a role that may install the schema.
- **The publication is repaired on connecting,** with the installer's rights or the engine's. That happens even if the engine then refuses to start, since a new server usually lacks a setting, and the application should not wait for that. If neither role may, the engine refuses with the statement.
  It is not repaired every second, as the schema is: that would race a join's own repair, and make the table leave twice.
- **A join says what it was waiting for.** It reports a lock only if its last obstacle was one. Five rounds that leave the same things to prepare end it with an error.
- **Health fails while no table is followed and a join has failed in Postgres.** A lock, a slow join and a table's own defect stay warnings. Otherwise one bad table could take every node out of its balancer.

## What the tests found

- `uninstall` collected oids without their catalogs. `pg_upgrade` keeps those of tables and numbers the functions afresh, so an index was taken for a table. The check's lists of objects mix catalogs too. By reading, a collision there only adds rows to a digest.
- The only `pg_upgrade` that the testbed can fetch comes with a server that has no XML, and the engine could not start on it: one query used `query_to_xml` to name a sequence that old schemas lacked. It now names the sequence.

## What cannot be fixed

From the start of the new server until the engine connects, updates of a synced table with a stored generated column fail, if the move crosses 18. Under `REPLICA IDENTITY FULL`, 18 needs an option that earlier versions cannot store.
No code of ours runs in that time: the event triggers are restored last, and Postgres tests the identity before any statement trigger fires. The manual says to start the engine first.

## Not tested

`pg_upgrade` to 19, and a dump of 19, for lack of those programs. Dumps of 15 to 18 were restored into 19, and `pg_upgrade` was run from 15, 16 and 17 to 18.

## Code for earlier builds

The engine asked for logical messages in the first session after a build from before version 27 of the SQL, whose anchor could be a transaction of nothing else. No such build is released, so that is deleted.
The last release is in that state only for a moment after replacing such a build. If it is upgraded just then, the proof of continuity fails at worst, and clients refetch.
`a_message_just_after_an_upgrade_does_not_cost_the_slot` went with it, and the test of when messages are streamed now says that they never are.

## Second reading

The last release's schema was upgraded to this one under writes, logical messages and a loop of DDL, for each of the three kinds of role, once after a kill. No client refetched, so the guess that its anchor would begin an epoch was wrong.
A database that it had synced on 15 also worked after `pg_upgrade` to 18.

**The schema's upgrade deadlocked with the DDL.** It locked `settings` and then each other table as it came to it, while a trigger that had read `watched` waited for `settings`. The engine was the victim in that run, and either can be.
It now takes all its tables first, waiting 50 ms at a time, for up to 8 s.

If the engine refused to start, it repaired the publication only under a schema of its own version. That is [fixed](bugs/updates-fail-after-pg-upgrade-to-18.md).

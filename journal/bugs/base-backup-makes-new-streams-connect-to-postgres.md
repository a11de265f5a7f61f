# A base backup made new streams connect to Postgres

Found by a model's review of the operator's tools at `37179653`. Its script is `upkeep/base-backup-makes-new-streams-connect-to-postgres`.

## How it showed

After a `pg_basebackup`, new signed streams made the engine open 17 connections to Postgres a second, and each waited about 100 ms longer. By the code, that lasted ten minutes. It broke promise D69.

## Cause

`replication.sql` counted a backup's walsenders as standbys. When they ended, `confirm_primary` looked for a promotion on a new connection at every call.

## Fix

A walsender does not count if it is named `pg_basebackup`, is sending a backup, or has that program's temporary slot. It costs nothing.

`pg_receivewal` still counts. So does a backup under another name, if the engine's role may not see its state, or if it streams WAL without that slot.

## Tests

`the_end_of_a_base_backup_costs_new_streams_no_connections`, in `handovers.rs` of `postgres`, covers the name.

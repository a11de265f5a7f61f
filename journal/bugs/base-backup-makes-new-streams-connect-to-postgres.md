# A base backup makes new streams connect to Postgres (open)

Found by a model's review of the operator's tools at `37179653`. Its script, [`upkeep/base-backup-makes-new-streams-connect-to-postgres`](../../tests/known-issues/upkeep/base-backup-makes-new-streams-connect-to-postgres.mjs), is expected to fail.

## How it shows

After a `pg_basebackup`, new signed streams made the engine open 17 connections to Postgres a second, and each waited about 100 ms longer. By the code, that lasts ten minutes. It breaks promise D69.

## Cause

`replication.sql` counts a backup's walsenders as standbys. When they end, `confirm_primary` looks for a promotion on a new connection at every call.

Open.

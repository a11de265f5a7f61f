# An installation that took over 10 s never ended

## How it showed

A script started engines in one database, each with its own `--name`, on two busy cores. The eighth took 40 s to start, and the ninth had not started after a minute.

## Cause

It was no limit of Postgres's: nine engines had 38 connections, and nine of its ten slots and walsenders. Nor do the triggers fire one another.

The scripts have about 515 commands, and each fires the triggers of every other engine. On two idle cores with Postgres 18, each engine following one small table:

| Engine | 1 | 2 | 3 | 5 | 8 | 9 |
|---|---|---|---|---|---|---|
| First answer, in seconds | 1.0 | 1.6 | 2.4 | 4.1 | 6.8 | 8.0 |
| Calls of `on_start` by then | | | | 2,068 | 3,586 | 4,137 |

So the work is in proportion to the number of engines. But the installation was given 10 s, like any other question to Postgres. It was then undone and begun again, and took as long.
Any slow event trigger can do that, and to an upgrade too. By reading, `6a90f99` has the same triggers and the same limit.

The application's DDL pays in proportion too. In a new session, a second `ALTER TABLE` of a table that is not synced took 3 ms with one engine and 30 ms with eight. A first one of a table that all of them synced took 32 ms and 310 ms.

## Fix

While the schema is missing, outdated or broken, the limit is 5 minutes. It is still 10 s for a schema that is current, as at every failover.

## Cost

A Postgres that hangs during an installation or an upgrade is given up after 5 minutes. A lost link is still found by the kernel's probes, a promotion still ends the attempt, and a lock is still waited for only 8 s.
A slow upgrade keeps its locks on the engine's tables until it ends.

## Tests

`an_installation_outlasts_somebody_elses_slow_event_trigger`, in `crates/postgres/tests/source/setup.rs`. Without the fix it fails with "Postgres did not answer in time".

With real processes on one core, beside six busy loops, a fifth engine had not started after a minute, and kept logging that message. With the fix it started in 28 s.

## Second reading

It ran nothing, and found no fault. With a schema that is current, few commands are left to fire other triggers, so a failover keeps its short limit. A slow trigger that outlasts 5 minutes still has the old effect.

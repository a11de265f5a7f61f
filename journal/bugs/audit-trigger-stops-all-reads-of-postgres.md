# An audit trigger stopped all reads of Postgres

A model's test of the known issues at `e2cbe868` found it, with `history/audit-trigger-stops-all-reads-of-postgres`.

- **How it showed.** An event trigger that forbade DDL, or named a table without its schema, failed each first read on a connection. Health and `doctor` said nothing.
- **Cause.** A read makes a temporary function, which fired the trigger under the engine's search path. The error was taken for a migration of the table.
- **Fix.** DDL on temporary objects runs under `session_replication_role = replica`, if the installer may set that. DDL on the application's tables still fires its triggers, since a freeze or an audit is meant for that. A trigger's error there is reported with the function's name and the fix. `doctor` finds it with a command that it rolls back.
- **Test.** `crates/postgres/tests/source/others_triggers.rs`.
- **Cost.** Beside such a trigger, the setting makes Postgres discard the session's cached plans.

A trigger that is `ENABLE ALWAYS`, or an installer that is no superuser, can still fail a read, with that error. The function is named only if it is PL/pgSQL and Postgres's messages are in English. We did not lend the trigger the database's search path, since a lesser role could then have code run as the installer.

The first case has an expected failure in [`others_triggers.rs`](../../crates/postgres/tests/source/others_triggers.rs). The second has none: an engine that logs in as the tables' owner read them beside an ordinary trigger, and other installers were not tried.

**Second reading.** A table with forced policies was read rightly beside an application's ordinary event trigger, for three kinds of role on Postgres 15 and 18.

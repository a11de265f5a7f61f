# Dropped tables left roles and functions

A model's stress test at `e2cbe868` found it, with `stress/dropped-tables-leave-roles-and-functions`.

- **How it showed.** Each table that was ever synced left a role, and a temporary function in each session that had read it.
- **Cause.** Only `uninstall` dropped a reader, and only the end of a session dropped a function.
- **Fix.** After a change of the catalog, the monitor has idle connections with a stale function run `DISCARD TEMP`. A reader without a table loses its rights at once, and is dropped after `--retention`.
- **Test.** `a_dropped_table_leaves_no_role_and_no_function` in `crates/postgres/tests/source/leftovers.rs`.
- **Cost.** Such a connection makes its other functions again. A dump names its tables' readers, so one with a table that was dropped over `--retention` ago needs `--no-privileges`, or the role. Dropping the role at once would have done that to last night's backup.

A dropped table's two metrics still last until the process ends.

**Second reading.** Five tables were dropped beside live ones, for three kinds of role on Postgres 15 and 18. No other client refetched, and a table that came back was served.

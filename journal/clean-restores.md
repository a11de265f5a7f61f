# A layout that `pg_restore --clean` can drop

## The problem

`pg_restore --clean` drops each object that its dump lists, without `CASCADE`, and then the schema. Anything that we have added since the dump makes it fail, and with `--single-transaction` it then restores nothing. We had three kinds of addition:

- A later release's functions and tables. Version 39 has twelve signatures that 38 lacks.
- The guard against `pg_upgrade`, which comes and goes.
- Our triggers on a partition, or on a table with a deferrable key, if that table is newer than the dump.

Old dumps exist already, so the fix had to be on the side of the database that is restored over.

## What we chose

1. **The schema is closed.** It keeps the tables, sequences and signatures of version 39. Whatever is new, or comes and goes, gets another schema, and refers to this one only from a function's body. A dump that lacks that schema leaves it alone. This needs no privilege. `a_clean_restore_of_abec9e5b` fails for the role without event triggers as soon as a build breaks the rule.
2. **An event trigger drops the rest.** A restore drops the event triggers first, but only those that it lists. Dumps from before version 40 do not list this one, and a join that puts a trigger of ours on a new table renames it, so that no earlier dump does. Once `settings` has gone, it drops our triggers at a `DROP FUNCTION`, and our other objects at a `DROP SCHEMA`. For a restore without `--if-exists`, it also makes a stand-in for each object of an earlier release that we no longer have.
3. **Every function that a release has made counts as ours,** whatever the checksum says. So a schema that mixes two releases is upgraded or dropped like any other.

## Other options

We reasoned about these, and built none.

| option | why not |
|---|---|
| Move what 39 added to a second schema | It would cover dumps of 38 without event triggers too. But the manual runs the new SQL while the old build still serves, and 39 calls those functions by their present names. |
| An extension | It needs files on the server, and old dumps would not drop it. |
| Mark our functions as automatic dependents in `pg_depend` | It writes to the catalog, which no provider allows. |
| The guard as an index of type `regproc` on one of our tables | It would go with its table. But a restore makes indexes before publications, so without event triggers nothing would mend a whole dump on Postgres 18. |
| A guard that always exists | It would stop every `pg_upgrade`, and most dumps of 39 lack it. |
| A recipe that uninstalls first | An operator meets this in an emergency, with the command that they have always used. |

## Costs

- A fifth event trigger, which runs one lookup at each `DROP` of a function, a materialized view or a schema.
- A later release cannot add a function to the schema, or change one's arguments.
- Without `--if-exists`, a clean restore reports the renamed event trigger as missing, if a partitioned table or one with a deferrable key was first synced after the dump.
- The guard has a new name, `sharedview_pg_upgrade.guard`, which an earlier build's `uninstall` does not know.

## What is left

Without event triggers only the closed schema helps. A dump from before version 39 then fails, and so does one that lacks a table with a trigger of ours. `uninstall` before the restore avoids both.

The rename helps only if a join comes after the dump. A model's review of these fixes (`opscheck/clean-restore-cases`) found three other ways for a dump to lack a table with a trigger of ours, and the restore fails in each:

- The dump left the table out with `--exclude-table`.
- The table has been renamed since.
- A later table was synced first, and given its deferrable key afterwards.

We first gave `uninstall` as the remedy for these too, and its test failed. It drops the reader roles, which the dump's grants name, and `pg_restore` sends all of a table's grants as one command. So with `--single-transaction` nothing is restored, and without it the tables lose their other grants too. The manual now drops our two trigger functions instead, which worked in each case.

Renaming the event trigger at each migration would cover the last two, but not the first. An untried idea is to make the trigger on a deferrable key a constraint trigger `FROM` one of our tables, which Postgres drops with that table. A `TRUNCATE` trigger cannot be one.

The review also found that a role which may create schemas can take the guard's name (`opscheck/squatted-guard-schema`). If it puts a table there, the guard is never made, and `uninstall` and `prepare_for_pg_upgrade` fail until that schema is dropped.

## A wrong guess

Our first test had a partitioned table with a primary key in the dump, and failed with `cannot drop inherited constraint`. That statement is about the application's own key, and the tools of 18.6 write it for any such table. So the tests use a deferrable key for a table that is in the dump.

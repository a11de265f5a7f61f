# The triggers made the application's commands fail (one case is open)

## How it showed

`source/triggers-make-commands-fail`, in two ways. A migration of a type waited in its trigger for an open migration of a table, and Postgres cancelled one with a deadlock. And of two `SERIALIZABLE` migrations, where one read what the other wrote, one got a 40001.
A reader then overlapped each ordered pair of 15 commands, with and without the engine. Ten pairs deadlocked only with it.

## Cause

The trigger waited for the table's row in `followed`, and then for the table, in order to take it out of the publication. Postgres checks a waiter for a deadlock once, and any wait of the trigger's can be under way at that moment.
Taking a table out of the publication also locks the whole table until the commit, even if the command was on one partition.

At `SERIALIZABLE`, one trigger reads `followed` and the other writes it. With the application's own dependency in the other direction, that is a cycle.

## Fix

The trigger polls with `NOWAIT`, for as long as it used to wait, so it is in no lock's queue. If it gives up, the table leaves and stays in the publication, unless it has no replica identity.
A trigger still queues behind the engine's own transactions, which last milliseconds, and for a table whose updates would otherwise fail.

A table that is harmless in the publication now stays there, after `DISABLE TRIGGER`, `REPLICA IDENTITY` or `SET UNLOGGED` on a partition. A column list for a partition changes the identity of that partition alone.
A reader left a table in the publication in this way, and then took away its key or a partition's identity, attached a partition with none, or added a generated column. An update in the same transaction succeeded each time.

**The 40001.** Postgres tracks every read of an ordinary table, so of two transactions that overlap, one must not read `followed` if the other writes it (`serializable.sql`). They find each other by predicate locks on two other tables, which
`pg_locks` shows for as long as they matter, even after a commit. A transaction that finds a reader does not write, and its table leaves. One that finds a writer does not even read. It makes the tables that it changes leave, going by the
catalog and `watched`. It has then not looked for an unannounced migration, which a departure would hide, so whoever next finds signs of one puts the table in doubt. That also closes the same gap at `REPEATABLE READ`. At `SERIALIZABLE` a trigger that
finds such signs never reads `lapses` to learn whether the table has left, and puts it in doubt too.

An earlier attempt had those triggers never write to `followed`. Every such migration then cost a refetch, and reading `lapses` still gave a 40001.

## What is open

**A column list locks the relation that it names** until the commit, which can close a cycle. No command that Postgres supports avoids that. Postgres refuses the transaction's next update of that relation unless its identity is no longer `FULL`,
and changing the identity takes an `ACCESS EXCLUSIVE` lock that lasts until the commit. Putting the change off until the commit would fail that update instead.
A superuser's trigger could write `pg_class.relreplident` by hand: in psql on Postgres 15 that took no further lock, and the update then succeeded. It has not been tried in the trigger, since Postgres does not support it and providers refuse it.

Four more ideas were tried in psql on Postgres 15, and each failed:

- **Take the lock only if it is free.** The lock that is held closes the cycle, not the wait for it. With `LOCK … NOWAIT` before the change, a reader of the table that held a row which the migration then wanted was still cancelled.
  To let the table leave without the lock does not help either: it is the identity, and not our publication, that makes the updates fail.
- **Change the identity only when an update comes.** Postgres refuses the update before it runs even a `BEFORE … FOR EACH STATEMENT` trigger.
- **Use the primary key's index as the identity.** That takes the same lock.
- **Have the other publication send only inserts until the commit,** and change the identity then. The update succeeded, but that publication's slot never sent it, so its subscriber would lose data.

## Cost

A table that has left may stay in the publication, so Postgres goes on sending its changes. A `SERIALIZABLE` migration's table leaves if any other transaction at that level has run DDL and overlaps it, or has committed and is still overlapped by a third.
Such a transaction's first command reads `pg_locks` up to three times.

## Tests

`deadlocks.rs` and `serializable.rs` in `crates/postgres/tests/source`. One test in the first is expected to fail. The script passes.

## Second reading

Twenty orders of commands were run on Postgres 18, most with no access: with savepoints, `RESET ALL`, prepared transactions, partitions, types, the publication, writes after the migration, and a plain role that set `access` itself. None gave a wrong answer.
Dropping a partition that was newer than the snapshot ended the history, since nothing said whose it had been. Now the lock on its parent does: `dropping_a_partition_that_the_snapshot_lacks_costs_only_its_table`.

With no access, a table also left if a grant on it had committed since the snapshot, even if the command was on another table. Any table's owner could cause that by setting `access`.
The two tests of overlaps fail with a 40001 on the earlier scripts. The third passes there, since it guards a gap that only these open.

## Third reading

The mend for a dropped partition was only read, and held. A role that only reads cannot take the lock that it goes by.

A new row in `pg_class` no longer counts as a migration since the snapshot. A replaced column, a replaced row type or a new column does, since the table may then use a type or a schema that the command changes. The snapshot cannot see a new column, so it is looked up
through Postgres's cache. A grant on a column still counts, as at `REPEATABLE READ`, since the triggers announce it as a migration. The tests are `a_grant_since_the_snapshot_costs_nothing`, in which four tables left before, and
`a_table_that_has_begun_to_use_what_the_command_changes_leaves`.

## Fourth reading

That mend missed one way to begin using a type. `ALTER TABLE … OF` writes the table's row in `pg_class` and none of the others that it looks at. A command with no access and an older snapshot then renamed the type's attribute with `CASCADE`, and the table
did not leave. The check found the migration, so no answer was wrong, but every client refetched. Now a table also leaves if the transaction has written one of its columns. `so_does_one_that_has_been_made_of_the_type` failed without that,
and passes on the scripts from before the third reading. `a_grant_since_the_snapshot_costs_nothing` fails on those.

Schemas, composites, new partitions and the mend for a dropped one were only read.

## Fifth reading

Fifteen pairs of a migration and a command with no access and an older snapshot were run on Postgres 15 and 18, with typed tables, savepoints, inheritance, nested types, schemas and an attached partition. No command failed, and no migration was missed.

One pair made every client refetch: an enum moved to another schema, and the command renamed that schema. Now a table also leaves if one of its enums is in another schema than the snapshot shows. A grant on the enum costs nothing.
The test is `so_does_one_whose_enum_has_moved_to_the_schema`. Another reader ran nothing, and found no fault in this mend: it can only make more tables leave.

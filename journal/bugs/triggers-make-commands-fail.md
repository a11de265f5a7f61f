# The triggers made the application's commands fail (two cases are open)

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

## What is open

**A column list locks the relation that it names** until the commit, which can close a cycle. No command that Postgres supports avoids that. Postgres refuses the transaction's next update of that relation unless its identity is no longer `FULL`,
and changing the identity takes an `ACCESS EXCLUSIVE` lock that lasts until the commit. Putting the change off until the commit would fail that update instead.
A superuser's trigger could write `pg_class.relreplident` by hand: in psql on Postgres 15 that took no further lock, and the update then succeeded. It has not been tried in the trigger, since Postgres does not support it and providers refuse it.

**The 40001,** and so the script still fails. Postgres tracks every read and write of an ordinary table, so the only cure is that `SERIALIZABLE` triggers never write to `followed`. We tried that, and the script's case then passed. But it was worse in two ways.
Every such migration, however harmless, made its table's clients refetch. And until the engine had noticed, the next triggers had to read `lapses` to learn that the table had left, so two migrations with no conflict of their own got a 40001.
Not reading `lapses` would let a departure hide a migration that got past the triggers, which is a wrong answer. What is left to try is a note that the engine, and not the trigger, compares with `lapses`.

## Cost

A table that has left may stay in the publication, so Postgres goes on sending its changes.

## Tests

`crates/postgres/tests/source/deadlocks.rs`. Expected to fail: one test there, and [the script](../../tests/known-issues/source/triggers-make-commands-fail.mjs).

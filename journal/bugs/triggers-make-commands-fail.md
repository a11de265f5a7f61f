# The triggers made the application's commands fail

## How it showed

`source/triggers-make-commands-fail`, in two ways. A migration of a type waited in its trigger for an open migration of a table, and Postgres cancelled one with a deadlock. And of two `SERIALIZABLE` migrations, where one read what the other wrote, one got a 40001.

## Cause

The trigger waited for the table's row in `followed`, and then for the table, in order to take it out of the publication. Postgres checks a waiter for a deadlock once, and any wait of the trigger's can be under way at that moment.

At `SERIALIZABLE`, one trigger reads `followed` and the other writes it. With the application's own dependency in the other direction, that is a cycle.

## Fix

That deadlock is fixed. The trigger polls with `NOWAIT`, for as long as it used to wait, so it is in no lock's queue. If it gives up, the table leaves and stays in the publication, unless it has no replica identity.
A trigger still queues behind the engine's own transactions, which last milliseconds, and for a table whose updates would otherwise fail.

**The 40001 is open,** and so the script still fails. A `SERIALIZABLE` trigger that never wrote to `followed` could not cause it, but then every such migration, however harmless, would make its table's clients refetch. That has not been tried.

## Cost

None.

## Tests

`crates/postgres/tests/source/deadlocks.rs`.

## Second reading

Each ordered pair of 15 commands was overlapped, with and without the engine. Ten pairs deadlocked only with it, since a trigger that takes a table out of the publication locks the whole table until the commit.
A table that is harmless in the publication now stays there, which ends that for `DISABLE TRIGGER` and `REPLICA IDENTITY` on a partition.
**It is open for a command that makes the table unfit to sync,** such as `SET UNLOGGED` on a partition, or a column list in another publication. `known_issue_a_column_list_for_one_partition_locks_its_table` shows the lock.
A third reader left a table in the publication in this way, and then took away its key or a partition's identity, attached a partition with none, or added a generated column. An update in the same transaction succeeded each time.

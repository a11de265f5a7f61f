# A virtual generated column makes the application's updates fail (open)

A model's review of the engine's assumptions at `e2cbe868` found it, with [`assumptions/generated-column-makes-the-applications-updates-fail`](../../tests/known-issues/assumptions/generated-column-makes-the-applications-updates-fail.mjs).

- **How it shows.** On Postgres 18 without event triggers, a synced table that gains a virtual column refuses updates until the engine notices. A migration that adds one and then updates the table cannot commit.
- **Cause.** No publication can publish a virtual column, and `REPLICA IDENTITY FULL` requires every column to be published.
- **Why it is open.** Only an event trigger runs between the two statements, since Postgres tests the identity before it fires a table's triggers. The engine needs both the publication and whole old rows. So the only fix is to refuse all tables on 18 without event triggers, which would end support for running as the tables' owner.
- **Remedy.** Have a superuser run `doctor --install-sql`, make the column `STORED`, or drop the table from the publication earlier in the migration.

## What was tried

We built each of these by hand on Postgres 18, as the table's owner, and ran an update. None went into the engine.

| attempt | outcome |
|---|---|
| A `BEFORE UPDATE` trigger for the statement, which drops the table from the publication | The update fails before the trigger fires. |
| A column list of all the present columns | Every update fails under `FULL`, even before the migration. |
| An identity index that has the other columns in `INCLUDE` | Updates pass, but Postgres logs only the key, so the engine would lack the old rows. |
| An empty partial index, whose predicate calls a function that is falsely marked `IMMUTABLE` and drops the table from the publication | **The migration commits,** since the planner evaluates the predicate before the identity is tested. |

The last does more harm than the bug. Every synced table would get an index that names the engine's schema, and `pg_dump --table` then no longer restored without errors. Any `SELECT` would run DDL while it is planned: one in a read-only transaction failed. And building the index reads the whole table.

## Why nothing can close it

The same holds for a newly attached partition that has no replica identity, and for another publication's column list.

1. The engine needs the table in its publication, with whole old rows. Without either, its answers would be wrong.
2. In that state Postgres itself rejects the first `UPDATE` after the migration, before it fires any trigger of the table.
3. So something must change that state between the two statements, which may be in one transaction. No other session can, since the migration holds the table's lock, and the engine may be down.
4. Inside that transaction, Postgres runs our code only through an event trigger, which the tables' owner may not create, or through the planner, which is the last attempt above.

What remains is to refuse databases without event triggers. We chose to keep supporting them.

## The window after the commit

The monitor used to give the table up at its next round, up to a second after the check had found the migration. The check now wakes it for that one step. In nine migrations on four busy cores, updates failed for 14 to 36 ms, where at `4bf6f264` they failed for 76 to 951 ms. The migration's own transaction, and the time while the engine is down, stay open.

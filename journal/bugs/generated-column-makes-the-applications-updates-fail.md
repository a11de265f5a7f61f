# A virtual generated column makes the application's updates fail (open)

A model's review of the engine's assumptions at `e2cbe868` found it, with [`assumptions/generated-column-makes-the-applications-updates-fail`](../../tests/known-issues/assumptions/generated-column-makes-the-applications-updates-fail.mjs).

- **How it shows.** On Postgres 18 without event triggers, a synced table that gains a virtual column refuses updates until the engine notices. A migration that adds one and then updates the table cannot commit.
- **Cause.** No publication can publish a virtual column, and `REPLICA IDENTITY FULL` requires every column to be published.
- **Why it is open.** Only an event trigger runs between the two statements, since Postgres tests the identity before it fires a table's triggers. The engine needs both the publication and whole old rows. So the only fix is to refuse all tables on 18 without event triggers, which would end support for running as the tables' owner. We judged this by reading, and built nothing.
- **Remedy.** Have a superuser run `doctor --install-sql`, make the column `STORED`, or drop the table from the publication earlier in the migration.

# A handler's ROLLBACK undid another of its transactions, or hid its refusal

A second model's reading of [the fix for a handler's own `COMMIT`](handlers-commit-ends-the-writes-transaction.md) found these, with Drizzle, Kysely and Knex on a real Postgres. They have no script.

## How it showed

A handler ran two transactions under `Promise.allSettled`, and one failed. The other's commit succeeded and the write was confirmed, but its row was not there.

Another handler threw a `Refusal` before its `BEGIN`, and its `catch` ran `ROLLBACK` before it threw that again. The write was never refused. It was tried for ever, and held up all later writes (P52).

## Cause

Both transactions were savepoints on one connection, so a rollback undid whatever either had done. A `ROLLBACK` with no `BEGIN` threw Postgres's error about the savepoint, in place of the handler's own.

## Fix

If a handler rolls back a transaction that has overlapped another, and then returns, the write fails with an error that says so. A `ROLLBACK` with no `BEGIN` no longer throws, so the handler's own error decides. If there is none, the write still fails.

## Cost and limits

A second `BEGIN` inside the first cannot be told from an overlap, so a handler that catches its failure fails too. Query builders' own nested transactions use savepoints, and work. A plain statement that runs beside a transaction is still undone with it, as on any single connection.

## Tests

In `clients/typescript/test/live/guesses.test.ts`: "a handler's ROLLBACK neither undoes another of its transactions in silence, nor hides why it gave up".

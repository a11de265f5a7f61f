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

A second `BEGIN` inside the first cannot be told from an overlap, so a handler that catches its failure fails too. Query builders' own nested transactions use savepoints, and work.

## A statement beside a transaction

A plain statement of another branch was still undone by the rollback, and the write was confirmed without it.

All branches share one connection, and an asynchronous context cannot tell them apart, since it does not pass from a `begin()` to its caller. But a statement surely belongs to the open transaction if the result of the one before has woken its sender, and nothing else is running. If a transaction had any other statement and is rolled back, and the handler then returns, the write fails with an error that says what to change.

That also fails a handler with one branch, if its transaction waits for another service before a statement, or sends two at once, and it goes on after the rollback. The write stays pending. To fail every handler that goes on after a rollback would be simpler, and would end the ordinary `try` around a transaction. A `ROLLBACK TO` of the handler's own savepoint is passed on, and does what it does on any connection.

Statements with a callback, as Knex sends them, were not followed to their end. They now are.

## Isolation levels

A handler that asked for `SERIALIZABLE` failed at every try, since a level cannot change within a transaction. The write now begins again at the level that is asked for, or the strictest of several. So the part of the handler before that request runs twice. A serialization failure ends the attempt, since the handler's own retry would have the same snapshot, and the client tries again.

A draft sent Knex's `BEGIN` unchanged in the second run, because `RegExp(pattern)` is not a copy and kept its place. We ran Drizzle, Kysely and Knex by hand, with a caught failure, a statement beside a transaction, and `SERIALIZABLE`.

## Tests

In `clients/typescript/test/live/guesses.test.ts`: "a handler's ROLLBACK neither undoes another of its transactions in silence, nor hides why it gave up", and the three tests after it.

## Second reading

A handler of `e2cbe868` was not allowed to end a transaction and could not change its level, so none that worked is run twice or retried. Another model found that [a second run got changed arguments](second-run-gets-changed-arguments.md), and that [a local setting outlasted a `COMMIT`](set-local-outlasts-a-handlers-commit.md). "A handler can go on after it rolls back a transaction that has waited" is expected to fail.

## A transaction that has waited

A model's review of saved writes at `abec9e5b` showed that one `await` of a hash blocked a user for ever (`outbox/rollback-in-a-handler-blocks-all-writes`).

The reasoning above also works backwards: if a statement's result has woken the code that sends the `ROLLBACK`, that statement is of the same branch. So a transaction may wait at one place. Only statements between two waits are still in doubt, and then the write is [held with that reason](../one-rule-for-writes.md). Following promises with Node's hooks could settle those too, and would slow every promise in the API's process.

"A handler can go on after it rolls back a transaction that has waited" now passes, and the same with two waits is expected to fail. One older case demanded a failure for a statement that the transaction itself had awaited just before its `ROLLBACK`. That is this bug, so the case now waits once more.

# A deferred trigger missed the local settings of a handler's transaction

A model's reading of [the fix for `SET LOCAL`](set-local-outlasts-a-handlers-commit.md), which caused it, found it.

## How it showed

A handler set `app.doer` locally in its own transaction, inserted a row, committed, and sent one more statement. A deferred audit trigger recorded an empty actor. Without the last statement it has the setting.

## Cause

The handler's `COMMIT` releases a savepoint, so deferred triggers run at the write's `COMMIT`. The settings have been put back by then.

## What was weighed

`SET CONSTRAINTS ALL IMMEDIATE` would run the triggers in time. But it lasts for the rest of the write, and no statement gives each constraint its own default back. It would also check what statements outside that transaction have deferred. It was not built. Undoing the earlier fix would let a role outlast its transaction, which is worse.

## Fix

A savepoint cannot imitate a `COMMIT`, so `writes/nesting.ts` fails the write at any statement after the handler's outermost one, and `writes/locals.ts` is deleted. Settings then last exactly until the real commit. That also covers a setting that a function makes, which no reading of the text could find.

A `ROLLBACK` may still follow, since a `catch` sends one whether or not the `COMMIT` was reached. Refusing it would hide the `Refusal` that the handler throws next.

## Cost and limits

A handler with two transactions in a row must be rewritten, even if it sets nothing, since Postgres lists no custom settings. It fails at its first run, and the client keeps the write. [A rollback of statements that were not sent back to back](handlers-rollback-undoes-another-transaction.md) has another cause, and still fails the write.

## Tests

In `clients/typescript/test/live/guesses.test.ts`: "no statement follows a handler's own COMMIT, since it would have that transaction's local settings", and the two after it. They replace the tests of `locals.ts`. Five others went on after a commit only by the way, and now nest their transactions or roll back first.

## That fix blocked handlers with two transactions

A model's review of saved writes at `abec9e5b` showed that such a handler was retried for ever (`outbox/second-transaction-of-a-handler-blocks-all-writes`). It had worked at `4bf6f264`.

Statements may follow a `COMMIT` again. `writes/locals.ts` is back, and also takes settings' names from the source of the database's functions. If a setting must be put back, `SET CONSTRAINTS ALL IMMEDIATE` first runs the deferred triggers, and the constraints that begin deferred are then deferred again by name, from the catalog. If none must, nothing is done, so a handler that sets nothing behaves as it did at `4bf6f264`. `RESET ALL` would have needed no names, but it also drops the settings of the pool's connection, for good.

It costs one more statement before each of a handler's outermost transactions, and one after each that something follows. A setting whose name is computed in SQL still outlasts its transaction.

The tests are "a handler goes on after its own COMMIT, without that transaction's local settings", and the three after it.

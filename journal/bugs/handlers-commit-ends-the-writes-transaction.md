# A handler's own COMMIT ended the write's transaction

A model's review of the clients and connectors at `ccd6d130` suspected this. It has no script.

## How it showed

A handler ran `BEGIN`, an insert and `COMMIT`, as a query builder's `transaction` does, and then refused the write. The insert stayed, and the write counted as applied. A `ROLLBACK` undid the write's number instead, so the later statements could be applied twice.

## Cause

The handler had the connection, and only a comment said that it must not end the transaction.

## Fix

`writes/nesting.ts` turns a handler's `BEGIN`, `COMMIT` and `ROLLBACK` into a savepoint's statements, also within a text of several. Procedures cannot commit inside a transaction, so there is no other way to end it.

## Cost and limits

A handler fails, and its write is tried again, if it ends a transaction that it has not begun. The text is read as with `standard_conforming_strings` on. The test sends a query builder's statements, and runs no query builder.

## Tests

In `clients/typescript/test/live/guesses.test.ts`: "a handler's own transaction is a part of the write's, which it cannot end".

## Second reading

Another model ran the transactions of Drizzle, Kysely and Knex in handlers. Commits, refusals, caught errors and their own nested transactions work. It found [two faults of `ROLLBACK`](handlers-rollback-undoes-another-transaction.md). Asking for `SERIALIZABLE` failed the write at every try, which [is fixed](handlers-rollback-undoes-another-transaction.md#isolation-levels).

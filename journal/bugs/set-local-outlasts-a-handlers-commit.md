# A handler's SET LOCAL outlasted its own COMMIT

A model's review of the clients at `a105ae6d` suspected this, and a second model's reading of [the fix for a handler's rollback](handlers-rollback-undoes-another-transaction.md) showed it. Its script is `set-local-outlasts-a-handlers-commit`.

The fix below has been replaced, with its tests: [a handler may now send nothing after its own `COMMIT`](deferred-trigger-misses-a-local-setting.md#fix).

## How it showed

A handler took a role in a transaction of its own, committed, and then updated a row. The role's policies hid that row, and the write was confirmed without the update (P60). A role with more rights would have been kept as well.

## Cause

The handler's `COMMIT` releases a savepoint, and a local setting lasts until the write's transaction ends.

## Fix

`writes/locals.ts` finds each `SET LOCAL` and local `set_config` in a handler's transaction, and has Postgres keep the former value. That is put back before the first statement after the transaction. If none follows, the setting stays for deferred triggers, which run at the write's `COMMIT`.

## Cost and limits

There is one more round trip for each such statement, and one to put the values back.

Only the statements' text is read, so a setting that a function makes still outlasts the transaction. Postgres lists no custom settings, so they cannot be compared instead. A statement in the same text as the `COMMIT` also has the local values. An advisory lock or a temporary table of the handler's transaction lasts as long as the write.

## Tests

In `clients/typescript/test/live/guesses.test.ts`: "a local setting ends with the handler's own transaction, and any other outlasts that". The test after it, with a function, is expected to fail.

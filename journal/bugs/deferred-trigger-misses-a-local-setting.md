# A deferred trigger misses the local settings of a handler's transaction

This is open. A model's reading of [the fix for `SET LOCAL`](set-local-outlasts-a-handlers-commit.md), which caused it, found it.

## How it showed

A handler set `app.doer` locally in its own transaction, inserted a row, committed, and sent one more statement. A deferred audit trigger recorded an empty actor. Without the last statement it has the setting.

## Cause

The handler's `COMMIT` releases a savepoint, so deferred triggers run at the write's `COMMIT`. The settings have been put back by then.

## What was weighed

`SET CONSTRAINTS ALL IMMEDIATE` would run the triggers in time. But it lasts for the rest of the write, and no statement gives each constraint its own default back. It would also check what statements outside that transaction have deferred. It was not built. Undoing the earlier fix would let a role outlast its transaction, which is worse.

## Test

In `clients/typescript/test/live/guesses.test.ts`, expected to fail: "a deferred trigger has the local settings of the handler's transaction".

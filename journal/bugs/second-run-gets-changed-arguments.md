# A handler's second run got the arguments that its first had changed

A second model's reading of [the fix for isolation levels](handlers-rollback-undoes-another-transaction.md#isolation-levels) found this. Its script is `second-run-gets-changed-arguments`.

## How it showed

A handler took the first item off a list in its `args`, and then asked for `SERIALIZABLE`. The write was confirmed with the wrong rows (P60).

## Cause

The write began again at that level, with the same object.

## Fix

`applyWrite` copies the arguments before each run, for the next.

## Cost and limits

Each write's arguments are copied once. If an app has put objects of its own classes among them, a second run gets plain ones, or the same if they cannot be copied.

## The default level was lowered

The same reading found that one transaction at `READ COMMITTED` lowered the whole write, also the handler's other transactions, which named no level under a default of `SERIALIZABLE`. A `BEGIN` that names none now asks for the default. This has a test and no script.

## Tests

In `clients/typescript/test/live/guesses.test.ts`: "a handler that runs again for an isolation level gets its arguments as they were sent", and the test before it.

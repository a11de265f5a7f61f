# A transaction that was left open broke the SQLite store

A model's review of public reports found it at `abec9e5b`. Its script is `public/reload-inside-a-transaction-breaks-the-sqlite-store`.

## How it showed

The app's JavaScript was reloaded during a write, and a native host kept the connection. No row was shown and no write was saved for the life of that connection.

## Cause

Nothing rolled back when `BEGIN` failed, so every later `BEGIN` met the same transaction.

## Fix

The store rolls back and begins again. That alone could lose a pending write. A client that is closing may share its connection with the next one, and its `COMMIT` would then succeed in the other's transaction, after its own statements had been undone.

So the store first waits for the transactions of other stores in this process. One that has had no statement answered for a second is rolled back, and fails at its next statement. No other store begins one meanwhile. The first version lacked that, and waited for ever in a checker whose 36 stores were never all idle. One queue for all stores was rejected, since a store that hangs would stop the others.

## Cost

None while `BEGIN` succeeds. A stalled transaction on another connection may be failed needlessly, and is then repeated.

## Tests

`sqlite.test.ts` has the open transaction, two stores on one connection, and busy stores on others.

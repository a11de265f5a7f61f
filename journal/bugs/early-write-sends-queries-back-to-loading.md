# An early write sent live queries back to loading

A model's review of the clients suspected this, and a second model's reading of the outbox showed it. Its script is `early-write-sends-queries-back-to-loading`.

## How it showed

A write was made while the query of the writers was loading. At the next change of any row, live queries had no rows until that query had loaded (P49).

## Cause

Another tab may send a saved write. Until the writers are known, a client cannot tell whether newer rows include it, so it hides them. It did so even with no store, from which no other client can learn of a write.

## Fix

With no store for writes, one that this client has not yet been able to send hides no rows.

## Still open

With a store, the rows are still hidden. The client gets the same answers whether or not another tab has sent the write, and to show the rows could apply its guess twice. "A guess is not shown on top of its result when another tab has sent the write" tests that.

## Tests

In `clients/typescript/test/writes.test.ts`: "a write that is made before the writers have loaded hides no rows, if no store could pass it on". The test after it, with a store, is expected to fail.

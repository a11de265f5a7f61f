# A handler that hung kept out its write's cancellation

A model's review of the clients at `a105ae6d` suspected this, and another model showed it. Its script is `hung-handler-keeps-out-a-cancellation`.

## How it showed

A handler waited for something that never came. Each repeat of its write, and the write's cancellation, timed out on the writer's lock, and all later writes waited (P52).

## Cause

The empty statements that keep a waiting handler's transaction alive had no end.

## Fix and cost

A handler that has sent no statement for ten minutes is given up. Its transaction is rolled back, its connection returns to the pool, and its later statements fail. So a handler can no longer wait that long, unless the app sets an `idle_in_transaction_session_timeout` of its own. A statement that hangs is still ended only by the app's `statement_timeout`.

## Test

In `clients/typescript/test/live/guesses.test.ts`: "a handler that hangs is given up after ten minutes, so that its write can be cancelled".

## Second reading

A reading of the code found nothing. The ten minutes were not waited for again.

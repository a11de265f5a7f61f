# Repeats of a write could fill the API's pool

## How it showed

A model's review of the offline writes suspected it at `e2cbe868`.

A repeat waited for ever behind a request whose server had frozen, and each retry took another connection.

## Cause

The first request holds the lock on its writer's row.

## Fix

`applyWrite` waits 5 s for that lock, and gives the handler the former `lock_timeout`.

That left the writer waiting for as long as the frozen session lasted. So the transaction also has an `idle_in_transaction_session_timeout` of 30 s, and a handler that waits for another service is kept alive by an empty statement every 5 s. If the app has set that limit itself, neither applies.

## Cost

One more statement for each write. A frozen server holds up that writer for 30 s. A handler that blocks its process for that long fails.

## Test

In `clients/typescript/test/live/guesses.test.ts`: "a repeat does not wait for ever behind a frozen request, and commits so that it waits for a standby", and the two tests before it.

## Second reading

"a handler that waits keeps its transaction alive" failed once, as it stood at `9ee9bf3e`. It advanced its mock clock while its first statement still counted as running, so the only heartbeats were skipped. `167b2363` mended the test. A real timer cannot fire at that point.

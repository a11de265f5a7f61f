# Repeats of a write could fill the API's pool

## How it showed

A model's review of the offline writes suspected it at `e2cbe868`.

A repeat waited for ever behind a request whose server had frozen, and each retry took another connection.

## Cause

The first request holds the lock on its writer's row.

## Fix

`applyWrite` waits 5 s for that lock, and gives the handler the former `lock_timeout`.

## Cost

One more statement for each write. That writer still waits until Postgres ends the frozen session.

## Test

In `clients/typescript/test/live/guesses.test.ts`: "a repeat does not wait for ever behind a frozen request, and commits so that it waits for a standby".

# Saved rows were gone after a session had lapsed

A model's review of the offline writes at `e2cbe868` found this. Its script is `writes/saved-rows-are-gone-after-a-lapsed-session`.

## How it showed

With `user`, `token` gave nothing once, and then the same user's token. `saved()` resolved, but a reload found no rows.

## Cause

No token counted as a second user under one `user`, so the client saved under a random name for good.

## Fix

The client remembers whom the tokens under its `user` name, and returns to the real name when they name that user again.

## Cost and limits

None.

## Tests

They are in `clients/typescript/test`. `ownership.test.ts`: "rows are saved under `user` again after a session has lapsed".

# A store that lags is still asked first (open)

## How it showed

With one of two store nodes slow, a move of one row took 5 s.

## Cause

The node still announces its shards as complete, and a hedged read may not fill. This is from reading the code.

## Fix

None has been tried yet.

## Tests

Expected to fail: [`store/lagging-store-is-still-asked-first`](../../tests/known-issues/store/lagging-store-is-still-asked-first.mjs).

# A storm of large windows is late (open)

## How it showed

One commit replaces 3,000 windows of 1,000 rows. The last took 7.2 s.

## Cause

Each window works out the same difference by itself.

## Fix

None has been tried yet.

## Tests

Expected to fail: [`late/storm-holds-up-other-teams`](../../tests/known-issues/late/storm-holds-up-other-teams.mjs).

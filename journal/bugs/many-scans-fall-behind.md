# Many shapes that scan fall behind in silence (open)

## How it showed

2,000 scans fell 98 s behind a load of 10 s, while health said 200.

## Cause

Each is tested against every change, on the engine's one thread, and none is refused or cut loose. This is from reading the code.

## Fix

None has been tried yet.

## Tests

Expected to fail: [`late/many-scans-fall-behind`](../../tests/known-issues/late/many-scans-fall-behind.mjs).

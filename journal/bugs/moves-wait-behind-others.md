# A live move waits behind other people's work (open)

## How it showed

Moves arrived 3 to 12 s late beside first syncs, sorts and storms.

## Cause

A move joins a first sync's fill, loses its priority when it needs a sort, shares its connections with first syncs' views, and queues behind its plan's other moves. This is from reading the code.

## Fix

None has been tried yet.

## Tests

Expected to fail: [`store/move-waits-for-anothers-first-sync`](../../tests/known-issues/store/move-waits-for-anothers-first-sync.mjs), [`store/move-queues-behind-first-syncs-sorts`](../../tests/known-issues/store/move-queues-behind-first-syncs-sorts.mjs), [`late/sorts-for-subsets-hold-up-windows`](../../tests/known-issues/late/sorts-for-subsets-hold-up-windows.mjs).

# Updates beside a wide value are late on a busy machine (open)

## How it showed

`late/wide-values-delay-everybody` makes 2,000 updates a second beside a value of 100 KB that one client selects. It passed at `6a90f99`, and later failed on eight busy cores, with 2.1 s for an edit and 3.0 s for a move.

## Cause

The corrections did not make it dearer. We ran a build of `6a90f99` and one of `3c7e024` with the shared rows, twice each in turn, on six cores with the data in memory and ahead of all other work.
All four runs passed. The engine took 12.9 and 13.0 s of processor time at `6a90f99`, and 13.1 and 12.7 s now.

The load is simply near what one node can take. Postgres sends 200 MB a second, and the script writes about 4 GB. The engine's time goes on copying, compressing and checksumming those bytes, and the store does its part on one thread.
When compilers took two thirds of the same cores, a move took 2.9 and 3.4 s, since it waits for the store, and an edit 0.6 and 1.3 s. On a disk that others were using too, they took 7.2 and 5.9 s.

## Fix

None. The store's history has the unchanged value twice for each update, in the old row and in the new, and LZ4 cannot see that far back. Keeping it once would halve the store's work, and needs a new format of history. We did not try it.

## Tests

`wide_values.rs` in the store's tests is expected to fail: each update adds twice the value's size to the history. The delay itself needs a busy machine and 4 GB of writes, so CI does not show it.

# A window over a very large subquery stops its node (open)

## How it showed

Eight windows over a million values delayed another table's client by 1.8 to 3.5 s at `6a90f99`. The script sometimes passes.

## Cause

Each read lists and sorts all the groups in one step, under the engine's lock (`window/first_rows.rs`). This is from reading the code.

## Fix

None has been tried yet.

## Tests

Expected to fail: [`late/windows-over-a-large-subquery-stop-the-node`](../../tests/known-issues/late/windows-over-a-large-subquery-stop-the-node.mjs).

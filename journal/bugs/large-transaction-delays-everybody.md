# A very large transaction delays everybody (open)

## How it showed

Behind 2.5 million rows that concern nobody, other changes took 2 to 4 s.

## Cause

The rows are broadcast and stored only after their commit, and later commits wait for that. This is from reading the code.

## Fix

None has been tried yet.

## Tests

Expected to fail: [`late/large-transaction-delays-everybody`](../../tests/known-issues/late/large-transaction-delays-everybody.mjs).

# The check against policies fails on a key with a time (open)

Found by a model's review of the operator's tools at `37179653`. Its script, [`upkeep/check-against-rls-fails-on-a-key-with-a-time`](../../tests/known-issues/upkeep/check-against-rls-fails-on-a-key-with-a-time.mjs), is expected to fail.

## How it shows

If a table's key has a `timestamptz` and the database is not in UTC, `shapes check --against-rls` reports every row both as leaked and as missing, even for an imported shape. That breaks promise P86.

## Cause

`keys` in `shapes/rls/compare.rs` compares keys as text. They are printed in the role's zone for the policies, and in UTC for the shapes.

Open.

# The check against policies failed on a key with a time

Found by a model's review of the operator's tools at `37179653`. Its script is `upkeep/check-against-rls-fails-on-a-key-with-a-time`.

## How it showed

If a table's key has a `timestamptz` and the database is not in UTC, `shapes check --against-rls` reported every row both as leaked and as missing, even for an imported shape. That broke promise P86.

## Cause

`keys` in `shapes/rls/compare.rs` compares keys as text. They were printed in the role's zone for the policies, and in UTC for the shapes.

## Fix

The rows are found in the role's zone, and their keys are then printed in UTC. It costs nothing.

## Tests

`outside_utc_the_check_matches_keys_that_have_a_time`, in the protocol tests.

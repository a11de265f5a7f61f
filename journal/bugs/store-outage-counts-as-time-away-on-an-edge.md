# An edge counted a store's outage as a client's time away

Found by a model's test of the core at `e2cbe868`. Its script is `core/store-outage-counts-as-time-away-on-an-edge`.

## How it showed

After 20 s away and 25 s of waiting for the stores, an edge answered 409 `too_far_behind`. A serve node resumed the same client.

## Cause

A failed read restarts the grace period, but only a serve node knew of it.

## Fix

Each update to an edge says whether a read has failed since the last. Nodes of the release ignore the field, or never send it.

## Test

`an_outage_of_the_store_does_not_count_as_an_absence` in `crates/serve/tests/serve/edges.rs`, which failed before.

## Cost

None.

## Second reading

A second model read the change, and found no fault in it.

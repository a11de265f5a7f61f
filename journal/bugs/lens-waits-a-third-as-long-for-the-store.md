# A derived query waited 30 s for the store, and not 90 s (fixed)

A model that had not written the lenses found this by reading `40393311`. No release had it, and no row was wrong.

## How it showed

A live window lost a row while every store node was away, and had to read the next. Its stream ended with a 503 after 30 s. On a channel the client then resumed, was refused again, and showed the query as `loading`.

## Cause

A subscription waits for one lease in live delivery, and for two more in [the catch-up that follows](store-outage-closes-streams.md). A lens has only one stage, and had the first stage's patience.

## Fix

A live lens waits for three leases. It still waits for one if the store is out of reach of its node alone.

## Test

`a_live_window_waits_out_the_store_for_as_long_as_a_subscription_does`, in [`narrowed.rs`](../../crates/serve/tests/serve/narrowed.rs).

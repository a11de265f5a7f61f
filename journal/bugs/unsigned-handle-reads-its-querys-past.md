# An unsigned handle read its query's past

The model that built [signed handles](../signed-handles.md) found this. It had an expected failure, and no script.

## How it showed

For a day after an upgrade from `2b732361`, any client of a proxy could take the signature off its handle, and read values that were deleted before the upgrade.

## Cause

That release signed nothing, so its handles were accepted for offsets from before the upgrade. A forged one was the same bytes.

## Fix

A private shape answers every unsigned handle with a refetch. The catalog no longer notes where signing began. A stored note is kept as an unknown field, and a stored `SigningBegan` is read and ignored.

## Cost

A proxy's client that still has a handle of `2b732361` refetches once.

## Tests

The [upgrade tests](../../crates/sharedview/tests/end_to_end/cluster/upgrade.rs) now start from `e2cbe868`, and `signed_handles_stay_good_and_unsigned_ones_open_nothing_private` replaces the two that were about unsigned handles. An installation that began with `e2cbe868` never had the leak, so that test guards the rule and does not reproduce the bug. `no_feed_subset_or_channel_goes_back_before_its_stream_began`, in [`newcomers.rs`](../../crates/sharedview/tests/protocol/attacks/newcomers.rs), tries a stripped handle on every path.

## Second reading

A second model read the change, and found no fault. No test now upgrades a node from `2b732361`, or checks that it then notices row-level security.

# A stream was given the handle that it had named as expired

## How it showed

An event stream that moved to other access paths was told exactly its `expired_handle`. Scripts: `engine/stream-is-given-its-expired-handle`, `promises/expired-handle-is-issued-again`. Simulation seeds 345, 14007229 and 15000731.

## Cause

Only admission knew the expired handle. A change of paths did not, and neither did a channel when it admitted a shape again or replaced it.

## Fix

An event stream and a channel's slot keep the expired handle, and pass it on in all three places.

## Cost

A handle's size in memory for each event stream and each shape of a channel.

## Tests

`a_stream_that_moves_is_not_given_the_handle_that_it_named_as_expired`, in `serve/path_changes.rs`.

## Second reading

After a refetch that left the shape as it was, a subset's `-upserts` made the new handle equal to the expired one. The next handle now gets a new salt whatever that ending was
(`after_a_refetch_a_subset_does_not_give_back_the_expired_handle`).

## Tests that changed

Simulation seed 2527 then failed in the same way, on a channel. The simulation's channel client never named its expired handle, although it was judged as if it had. It now sends it with each shape, as the package does. The judge is unchanged.

# A window that slept past its token cannot grow

A model's review of the serve nodes at `ccd6d130` found this. Its script is `serving/window-that-slept-past-its-token-cannot-grow`.

## How it showed

A shape used an organization's claim. A device was away until its token had expired, and no row changed meanwhile. Its window of 500 rows resumed exactly. Seven seconds later, growing it to 510 got a 409 `access_lapsed`, and downloaded 510 rows.

## Cause

A handle that has [resumed across a lapse](returning-member-is-sent-what-was-deleted-meanwhile.md#what-failed-on-the-way) keeps that mark for as long as its stream lasts. `SmallerWindow::admit` refuses every such handle, though only an offset from before the lapse's end could show anything.

## Fix

The handle now has the position at which its last lapse ended. A window grows from there on. It also grows at an earlier offset, if a second's reading shows that the larger window had no change in between.

## Cost

Such handles are 8 characters longer.

## Test

`a_window_grows_after_a_lapse`, in [`lapses.rs`](../../crates/sharedview/tests/protocol/attacks/lapses.rs). The test that refuses growth across a lapse is unchanged.

## Second reading

A second model read the change, ran its test but no script of its own, and found nothing.

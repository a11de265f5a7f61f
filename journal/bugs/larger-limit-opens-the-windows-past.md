# A larger limit opened a window's past

A model's review of the known issues at `e2cbe868` found this. Its script is `admitted/larger-limit-opens-the-windows-past`.

## How it showed

A proxy gave free users one row and paying users three, and passed other parameters on. A user who began to pay sent `grows_from` with an old handle, and read a row that had been deleted 15 s earlier.

## Cause

A grown window begins at the smaller one's offset. Only a named shape's limit counted as a permission.

## Fix

A signed window grows only if its client chose the limit, by narrowing a named shape. Any other gets a 409, after which a client makes a first sync. A proxy's public window still grows.

## Cost

Behind a proxy, a larger window downloads its first rows again.

## Test

`nor_does_a_proxys_window_grow_into_the_past_of_a_larger_one`, in [`newcomers.rs`](../../crates/sharedview/tests/protocol/attacks/newcomers.rs).

## Second reading

A second model read the change, ran no script of its own on it, and found nothing.

# A window that grew twice read its lapse

Found by a model's test of the core at `a105ae6d`. [An earlier fix](window-that-slept-past-its-token-cannot-grow.md) caused it, and it was never released. Its script is `engine/window-that-grows-twice-reads-its-lapse`.

## How it showed

A user lost a claim and got it back. At her old offset she grew a window from 1 row to 2, and then from 2 to 100. She was then sent every insert and delete of the time between. One growth to 100 got a 409.

## Cause

The larger window got a fresh seal, which said nothing of the lapse that the smaller had got over. The next growth therefore checked nothing.

## Fix

`Holder::seal_grown` keeps the smaller handle's term and the end of its lapse. It costs nothing. Every other fresh seal is for a position that the node has just chosen.

## Test

`a_window_that_grows_twice_still_cannot_read_its_lapse`, in [`lapses.rs`](../../crates/sharedview/tests/protocol/attacks/lapses.rs).

## Second reading

A reading of the seals, growth and the record of terms found no other way into a lapse. The script passes.

# A time with a capital M was taken for months

A model reproduced it from a report at `e2cbe868`. Its script is `reported/offset-age-with-a-capital-m-is-months`.

## How it showed

`max_offset_age = "1M"` let a user replay their past for the whole retention, where a minute was meant.

## Cause

The library that reads times takes `M` for months. Sizes in the same table take any case.

## Fix

One function reads the times of the file and of the flags. It refuses `M`, and says to write `m` or `months`.

## Cost

A file or a flag that meant months by `M` must now spell them out.

## Test

`a_time_with_a_capital_m_is_not_taken_for_months`, in [`shape_tools.rs`](../../crates/sharedview/tests/protocol/shape_tools.rs), fails on the program of `e2cbe868`.

## Second reading

Another model upgraded clusters of `e2cbe868` that had such a file in force. [The refusal broke them](upgrade-with-months-in-force-serves-no-shape.md), and now applies only to new files.

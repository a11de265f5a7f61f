# One longer row ended a few filtered counts

Found by a model's review of the aggregates and new types at `e2cbe868`. Its script is `totals/one-longer-row-ends-a-few-filtered-counts`.

## How it showed

Eight `count(*) FILTER (WHERE body ILIKE …)` got a 400 once a row had 3 KB. A client's filter of ten such conditions did at 20 KB.

## Cause

An aggregate had a sixteenth of a client's filter's steps for a row. Both counted a column's bytes once, however many conditions read it.

## Fix

Both have one allowance, `steps_for`. Each byte from 4 to 36 KiB adds 1,024 steps to it, which at most is what a shape's own filter has for any row.

## Test

`a_long_text_leaves_room_for_a_dozen_searches_of_it` in `crates/sharedview/tests/protocol/attacks/tokens.rs`, which got a 400 before.

## Cost

A hostile aggregate can take about a millisecond on a small row, as a filter could. Either can take some tens of milliseconds on a row of 36 KiB, which needed 500 KiB before. The steps are charged to the user's turn.

## Second reading

A second model found no fault. A filter with 70 searches of 400 new rows of 36 KiB delayed another user by under 0.2 s.

# Ordering related rows by text stopped the engine

## How it showed

A model's search for crashes found it at `e2cbe868`. Its script is `crashes/ordering-related-rows-by-text-stops-the-engine`.

One request for the first three of 100,000 long comments, in a collation, made a client of another table wait 9.8 s.

## Cause

A follower sorted a whole group in one step, which could not pause. It counted 8 units of work for a row, whatever its texts.

## Fix

An order keeps a list of the rows that it has yet to place (`related/orders.rs` in the engine). A step places rows until it has done `sorting_work`, counted as windows count it. It then ends, and is tried again in the lane for costly tasks.
It may sort for as long again as its other work took, so repeating that work at most doubles the total. Small groups in a collation take the same path, since one step can have thousands of them.

## Cost

Each small group that is ordered in a collation now keeps an order, of about 1 KiB.

## What is left

Three parts of a step still cannot pause: listing a group's rows for a new order, passing the rows that a filter rejects, and checking the texts of the rows that were found. Each is linear, and bounded by an eighth of `--view-bytes`.

## Test

`related_rows_are_sorted_in_turns_in_one_large_group_or_in_many_small_ones` in the engine's `long_texts.rs`.

## Second reading

A second model found no wrong answer. By its reading, a follower that pauses to sort and then copies its party's steps takes a turn for each, until it has caught up.

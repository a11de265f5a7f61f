# Strangers' rows caused a refetch each second

## How it showed

A model's review of filters on the time found it at `e2cbe868`. Its script is `clock/strangers-rows-cause-a-refetch-each-second`.

When other users' rows in one bucket of time exceeded `--group-bytes`, 60 clients were told to refetch 960 times, though none of their rows moved.

## Cause

A move is found through a bucket or through its readers' own groups, whichever earlier reads show to be cheaper. A refused read showed nothing, so the live move and the catch-up both chose the bucket at every tick.

## Fix

The engine remembers the groups of a refused read for ten minutes, and finds moves through the readers' own groups instead (`group_sizes.rs`). That also holds for the groups that a subquery's values name. A catch-up that meets the refusal first tries once more.

## Cost

The tick that meets the refusal makes its readers catch up. A resume that has no other way is refused after two reads instead of one.

## Tests

`ticks_go_round_a_bucket_that_the_store_refuses` and `so_does_a_resume_that_is_the_first_to_meet_it` in the engine's `ticks.rs`. No test has a subquery's value.

## Second reading

Another model read the change, and found no fault.

A further model found no wrong rows and no endless catch-up in [three runs on the real system](moving-projects-makes-filtered-windows-late.md#second-reading).

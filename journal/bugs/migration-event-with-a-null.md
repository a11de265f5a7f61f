# A race in the triggers could write an event that stopped the stream

## How it showed

It was suspected from reading, and has no script. The test below stopped the stream with "a catalog event that this build cannot read".

## Cause

`announce_migration` asks twice whether the table is fit. If it was fit only the second time, the event had a NULL for `repartitioned`, and the partitions had not been looked at.

## Fix

The table leaves in that case.

## Cost

None.

## Tests

In `crates/postgres/tests/source/passing.rs`: `a_table_that_is_unfit_for_a_moment_during_a_command_leaves`.

## Second reading

It was only read. Nothing was found.

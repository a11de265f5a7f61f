# A file in force with a capital M stopped an upgrade

A model found it in a second reading of the fixes to permissions. Its script is `second-reading/upgrade-with-months-in-force-serves-no-shape`.

## How it showed

`e2cbe868` had put in force a file with `max_offset_age = "1M"`. If the operator took the line out again and upgraded, the node answered 503 for every shape, and `SIGHUP` did not help. If they wrote `1month`, the node parted from the others, which missed its next tightening.

## Cause

Stored files were parsed by the rules for new ones, which had begun to refuse `M`. And a version could be replaced only by a node that could parse it.

## Fix

Only a file that the operator gives is checked for `M`. A stored one still means months. A version that a build cannot read, as after a downgrade, is now in force as a file with no shapes and the last known limits. So it is replaced by the usual path. Until then the node fails its health check, which says how to replace it.

## Cost

Every shape of the replacement is checked, and all their clients refetch, since nothing is known to be unchanged.

## Test

`a_file_in_force_is_still_served_although_a_new_one_may_not_write_months_so` and `a_file_in_force_that_cannot_be_read_serves_nothing_until_it_is_replaced`, in [`shape_deploys.rs`](../../crates/sharedview/tests/protocol/shape_deploys.rs).

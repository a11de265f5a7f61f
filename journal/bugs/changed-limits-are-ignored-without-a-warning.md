# Changed limits reached only the node that was restarted

Found by a model's review of the permissions at `e2cbe868`. Its script is `permissions/changed-limits-are-ignored-without-a-warning`.

## How it showed

A file added `max_offset_age`. The other nodes said that it was in force, and let a user replay older rows. A start with a lower revision dropped the newer limits.

## Cause

A node read `[limits]` once, from its own file.

## Fix

Each request takes the limits from the version in force, so `SIGHUP` now changes them too. A user's counts begin again when the limits change, so requests that were already open do not count against the new ones. [The design](../shapes-in-force.md) has what this costs, and what failed.

## Test

`the_limits_are_those_of_the_file_in_force`, in [`shape_deploys.rs`](../../crates/sharedview/tests/protocol/shape_deploys.rs). `a_node_in_doubt_applies_the_shorter_offset_age` is in [`in_force.rs`](../../crates/http/src/access/in_force.rs).

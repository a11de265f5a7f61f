# A restart with a bad file broke every node

Found by a model's review of the permissions at `e2cbe868`. Its script is `permissions/restart-with-a-bad-file-breaks-every-node`.

## How it showed

One serve node restarted with a file that named a missing column. Every node then answered 400 for that shape, even after the first had been stopped.

## Cause

A start had a path of its own, which put the file in force unchecked unless the node had the database's URL.

## Fix

A start goes through the same checks as `SIGHUP`. The node fails its health check until they pass, and tries again every 2 s, since the migration may be on its way. [The design](../shapes-in-force.md) has what this costs, and what failed.

## Test

`a_node_that_starts_with_a_bad_file_changes_nothing_and_waits_for_the_migration`, in [`shape_deploys.rs`](../../crates/sharedview/tests/protocol/shape_deploys.rs).

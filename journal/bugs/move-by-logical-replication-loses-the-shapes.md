# A move by logical replication loses the shapes in force

Found by a model's review of the operator's tools at `ccd6d130`, which saw it once and kept no script.

## How it shows

A deployment with no log and no data directories moves to a database that was filled by a subscription. A node that starts with a lower revision serves it, and is healthy. After a dump it would answer 503.

## Cause

The trigger `skip_restored_rows` drops whatever is inserted under an empty search path, and so drops the row of `facts` that has the versions.

## What was considered

The trigger could let that row through. But each change of the shapes deletes it, `facts` has `REPLICA IDENTITY FULL`, and `json` has no equality. A subscriber that had the row would then stop at the next change. So the fix needs another type for that column, or another way to replace the row.

## Test

`known_issue_a_move_by_logical_replication_loses_the_shapes_in_force`, in [`shape_origins.rs`](../../crates/sharedview/tests/protocol/shape_origins.rs).

Open.

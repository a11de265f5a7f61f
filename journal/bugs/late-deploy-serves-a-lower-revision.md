# A late deploy served a lower revision

Found by a model's review of the admitted limits at `e2cbe868`. Its script is `admitted/late-deploy-serves-a-lower-revision`.

## How it showed

With empty data directories, a node with revision 1 was healthy beside one with revision 2, and served the looser rule.

## Cause

Revisions were compared only between files that one node had seen replace each other.

## Fix

Every file with a `revision` or a `pool` is logged. In a pool, a running node with the lower revision takes the higher. [Any other](rollback-to-a-lower-revision-keeps-the-higher.md) refuses the shapes that differ. [The design](../shapes-in-force.md) has what this costs, and what failed.

## Test

`a_lower_revision_is_not_served_where_no_directory_is_kept`, in [`shape_deploys.rs`](../../crates/sharedview/tests/protocol/shape_deploys.rs).

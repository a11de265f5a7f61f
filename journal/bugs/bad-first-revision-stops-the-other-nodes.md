# A bad file with the first revision stopped the other nodes

Found by a model's second reading of [the shapes in force](../shapes-in-force.md). Its script is `second-reading/bad-first-revision-stops-the-other-nodes`.

## How it showed

A deploy added a `revision` to the file, and misspelt a column. Its first node had an empty data directory, and passed its health check. Every other node answered 503 for the shape, even after a rollback and a `SIGHUP`. No release had this bug.

## Cause

A file was checked only against one that it was known to replace. A file with no revision is not in the catalog, yet any revision contests it.

## Fix

Such a file is checked whole before it is logged, unless the node has already run with it or the cluster has yet to sync a table. So a shape that was already broken must be mended in the deploy that adds the revision.

## Test

`a_bad_file_with_the_first_revision_does_not_stop_the_nodes_that_have_none`, in [`shape_deploys.rs`](../../crates/sharedview/tests/protocol/shape_deploys.rs).

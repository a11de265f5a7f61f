# Tightening an old shape missed its open streams

Found by a model's review of the permissions at `e2cbe868`. Its script is `permissions/tightening-an-old-shape-misses-open-streams`.

## How it showed

A shape stayed the same through 1,030 changes of the file, and was then tightened. An open query went on getting rows under the old rule.

## Cause

New requests went by the node's version, but open streams went by a bounded list of replaced files. A file that had dropped off the list counted as never replaced.

## Fix

One judge on each node decides for both. A stream ends unless the node now serves that very definition, so the list plays no part. [The design](../shapes-in-force.md) has what this costs, and what failed.

## Test

`a_shape_is_withdrawn_however_many_files_it_has_outlasted`, in [`in_force.rs`](../../crates/http/src/access/in_force.rs).

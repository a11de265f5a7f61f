# A seventeenth pool made the cluster forget the first

Found by a model's second reading of [the shapes in force](../shapes-in-force.md). Its script is `second-reading/many-files-in-one-cluster`.

## How it showed

After seventeen other pools had started, a node with the first pool's lower revision served its looser rule. The running nodes also rewrote the shapes in Postgres several times a second. No release had pools.

## Cause

The catalog kept sixteen versions, and each node put its own back once that had been dropped.

## Fix

A pool is never forgotten. So the last file of a pool that is no longer used stays in the catalog. The bound remains for unrelated files with no pool, which deploys can leave behind without limit.

## Test

`no_pool_is_forgotten_however_many_other_files_there_are`, in [`named_shapes.rs`](../../crates/model/src/named_shapes.rs).

# A first file of shapes came back after one that had a pool

A model's [reading of the engine's fixes](../engine-fixes-reading.md) found this.

- **How it showed.** A cluster's nodes kept no data directory, and began with a file that had no `pool` or `revision`, as the manual allows. The next file tightened a shape, and added both lines, as the manual advises. A late deploy of the first file then served the loose shape, with no warning.
- **Cause.** A higher revision contested an unrelated file only if neither had a pool.
- **Fix.** A file with neither line gives way to any file with a revision that shares a shape's name with it.
- **Cost.** If that revision is really for other nodes, the first file's nodes refuse their differing shapes until they have a pool too. They already did so beside a file with no pool.

We first had every file without a pool give way to a higher revision with one. Two tests of `shape_origins.rs` failed, rightly: a node that joins a pool must not stop its former fellows. So where no directory is kept, a pool that comes after the first revision, or without one, still counts as that of other nodes. The manual says to add both lines together.

The test is `a_first_file_does_not_come_back_after_one_that_brought_a_pool`, in [`shape_deploys.rs`](../../crates/sharedview/tests/protocol/shape_deploys.rs).

# A stopping store node counts a dead node's copy

A model's check of the promises at `4a650dc1` found it, with `stopping-store-counts-a-dead-copy`. It breaks P89, at `e2cbe868` too. **Open:** it was found after the build was frozen, and no fix was tried.

- **How it shows.** A store node that gets `SIGTERM` within 2 s of another's crash exits after 1.3 s, with the last copy of about 85 shards. It did so in 3 tries of 4, and waited when the gap was 6 s. Live clients were not delayed, and the last node had every shard 8 s later. Resumes were not tried.
- **Cause.** `leave` asks the roster who has a complete copy, and the roster has yet to miss the dead node.
- **Test.** `known_issue_a_node_that_leaves_just_after_a_crash_counts_the_dead_copy`, in `crates/cluster/tests/cluster/placement.rs`.

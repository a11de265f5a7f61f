# A physical copy brought its shapes along

A model noted this while it fixed [the same for dumps](restored-dump-brings-its-shapes-along.md). It has no script.

## How it showed

A deployment began on a physical copy of another's database, or was refreshed by one. Its nodes served the other's shapes, if those had a higher revision or had replaced their own file.

## Cause

A version names its database by an identity that a physical copy shares.

## Fix

Postgres now keeps, with the versions, a hash of each address in the URL of the leader that last kept them. If a new epoch's leader has none of those addresses, the versions are [hearsay](../shapes-in-force.md#two-more-rules), except for those that its saved log has too.

## Cost

If a deployment loses its log and changes its database's address at once, a node with an outdated file refuses the shapes that differ until a signal. A leader reads the versions once more for each change.

## What is left

A copy at the very same address, such as `localhost` on another machine, still passes for the original. A node that starts on it refuses the shapes that differ, but one that runs through the refresh takes them. Its leader finds the same identity and address as it would after a restore of its own database, where the versions must come back. Versions that no leader of this build has kept yet have no address.

## Test

`a_physical_copy_at_another_address_does_not_bring_its_shapes_into_force`, in [`shape_origins.rs`](../../crates/sharedview/tests/protocol/shape_origins.rs). An expected failure there shows what is left.

## Second reading

The fix [let a lower revision be served after a restore](restore-elsewhere-serves-a-lower-revision.md). Nodes with the current file served it after each promotion to another address, with or without the log or their directories, and so did the next deploy.

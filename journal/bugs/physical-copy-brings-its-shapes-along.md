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

## At the very same address

A copy at its original's address, such as `localhost` on another machine, still passed for it. A node that ran through the refresh took its shapes, and [its ingester could take the log](copy-takes-over-the-log.md) while nobody led. No database can tell a copy from a restart, but two deployments have different secrets.

So the kept versions and the log's summary have a hash of `--peer-secret`, or else of `--secret`. Versions with another hash are hearsay, as with another address. An ingester with another hash takes the log only on the server that the log names, or on one that it has itself seen succeed that.

The secret must be able to change. The first plan let any node replace the hash if its directory named the database, but a copy has its original's identity, so staging's own nodes would have passed. A node instead remembers the hashes of its earlier secrets. The change is refused only if Postgres restarts and every ingest node loses its directory at the same time, and the error says what to do.

A log or a version that an earlier release stored has no hash, accepts any node, and gets one from its next leader. Nodes with the same name, address and secret are one deployment.

## Test

`a_physical_copy_at_another_address_does_not_bring_its_shapes_into_force`, in [`shape_origins.rs`](../../crates/sharedview/tests/protocol/shape_origins.rs). `a_running_node_takes_no_shapes_from_a_physical_copy_at_its_originals_address` and `the_shapes_in_force_outlast_a_change_of_secret` are there too, and the log has three tests at the end of [`claims.rs`](../../crates/ingest/tests/ingest/claims.rs).

## Second reading

The fix [let a lower revision be served after a restore](restore-elsewhere-serves-a-lower-revision.md). Nodes with the current file served it after each promotion to another address, with or without the log or their directories, and so did the next deploy.

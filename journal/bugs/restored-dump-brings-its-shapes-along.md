# A restored dump brought its shapes along

Found by a model's review of the operator's tools at `37179653`. Its script is `upkeep/restored-dump-brings-its-shapes-along`.

## How it showed

One deployment's database was refreshed from another's dump. Its engine then served the other's looser shapes, and stayed healthy.

## Cause

The versions in `facts` did not say whose they were, and the leader merged whatever it found there.

## Fix

[Every version names its database](../shapes-in-force.md#two-more-rules). The leader drops those of a database that its log did not follow. With no log it cannot tell, so nodes with an earlier file answer 503 for the shapes that differ until a `SIGHUP`. Ignoring every other database's versions would bring back a replaced file after `pg_upgrade`.

## Test

`another_deployments_dump_does_not_change_the_shapes`, in [`shape_origins.rs`](../../crates/sharedview/tests/protocol/shape_origins.rs).

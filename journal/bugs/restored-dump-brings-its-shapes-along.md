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

## A dump of the data alone

A model's review at `a105ae6d` noticed that such a dump now brings the versions too. `nor_does_a_dump_of_its_data_alone_which_is_in_doubt_only_once_the_log_is_lost` shows that the same rule holds: they are never served, and cause 503s only if the log is lost before a leader has dropped them. We left that. The same rows arrive when a deployment moves to a database on which its engine has already run, and dropping them there would bring back a replaced file.

# The promotion of a standby with no free connection went unnoticed

A model found this in its second reading of [another fix](restored-server-behind-a-listed-name-is-never-seen.md). Its script is `second-reading/full-standbys-promotion-goes-unnoticed`.

## How it showed

A pool of readers had taken all of a standby's connections. The standby was promoted while the old primary still ran. After 15 s the engine was healthy, and gave out a row that the new primary had deleted. `e2cbe868` left the old primary.

## Cause

The engine closed its polling connection every 5 s before it opened the next, and the pool took its place.

## Fix

The old connection is kept until a new one has opened. After a failure the engine tries again in 5 s.

## Cost

Each ingest node has two polling connections to a host for a moment.

## Tests

`the_promotion_of_a_standby_that_takes_no_new_connection_is_noticed`, in `handovers.rs` of `postgres`.

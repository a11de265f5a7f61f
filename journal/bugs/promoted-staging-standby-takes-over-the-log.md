# A standby that was promoted for staging took production's log

A model's review of the operator's procedures at `e2cbe868` found this. Its script is `operator/promoted-staging-standby-takes-over-the-log`.

## How it showed

A standby of production was promoted to serve as staging, and its node was given production's NATS and `--name`. It took the log from a working leader, and production's clients got staging's rows.

## Cause

An unused copy of the slot counted as proof that a server was the primary's successor. [The earlier fix](copy-takes-over-the-log.md#fix) said that nothing could tell this from a failover. That overlooked the address: no leader of the log had been given this one, and this node had never been given theirs.

## Fix

The copied slot now counts only if the node shares an address with the log's leaders, in its URL or in the list that its data directory keeps. Otherwise the server is treated as any other copy, whether or not the log has a leader.
Both documented failovers share an address, since the URL either lists every host or has one name that moves.

We weighed refusing only while a leader is at work. A staging node that started during a restart of production's ingest node would then still have taken the log.

## Cost

A node with a new data directory, whose URL has only the promoted standby, no longer takes over unless the leaders listed that standby. Its health check says to add the old primary's host to the URL.

## What is left

Two databases behind the very same address, such as a proxy on `localhost`, looked like one name that had moved. That has [an entry of its own](another-database-at-the-same-address-takes-the-log.md).

## Tests

`a_standby_that_is_promoted_at_an_address_that_no_leader_was_given_is_a_copy`, in `claims.rs` of `ingest`.

## Second reading

Another model broke the fix in two ways, both now fixed: with [several nodes on staging](staging-cluster-takes-over-the-log.md), and with [a standby that production had once listed](formerly-listed-standby-takes-over-the-log.md). A promotion under load, with both hosts listed, caused no refetch.

Both changed tests are as strict as before. In `a_leader_on_the_old_primary_gives_way_to_one_on_the_new`, only the second node's start is awaited, and no assertion has changed. `a_copied_slot_shows_a_promotion_only_until_a_leader_has_used_it` expects the same fact under its new name.

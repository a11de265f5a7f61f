# A staging cluster of three nodes took production's log

A model found this in its second reading of [another fix](promoted-staging-standby-takes-over-the-log.md). Its script is `second-reading/staging-cluster-takes-over-the-log`.

## How it showed

A standby of production was promoted for staging, and three nodes were started on it with production's NATS and `--name`. Within 15 s one of them led, and production's clients had staging's rows. That happened in three runs of three. A single node was refused.

## Cause

A node that stands by for the log's own server takes the leaders' addresses to be its database's too. An unused copy of the slot counted as a sign of that. Staging's nodes stood by for each other while they heard production's keepalives, and so came to share an address with production.

## Fix

A node learns those addresses only if it has itself reached the server that the log names.

## Cost

None is known.

## Tests

`a_node_of_a_promoted_copy_gains_nothing_by_standing_by_for_another`, in `claims.rs` of `ingest`.

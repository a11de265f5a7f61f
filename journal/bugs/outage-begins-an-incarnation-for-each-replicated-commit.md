# An outage began an incarnation for each replicated commit

Found by a second model's reading of [the fix for a subscriber's stale clock](expired-guest-gets-a-subscribers-later-rows.md), which caused it. It was never released. Its script is `outage-begins-an-incarnation-for-each-replicated-commit`.

## How it showed

A single process was down while 3,000 transactions were replicated, and one client used `now()`. Catching up took 10 s, against 0.5 s without that client. Another client, which had been away and had no `now()`, was told to refetch, since only 256 incarnations are remembered.

## Cause

The leader asked its own copy of the clock whether it had stopped already. That copy changes only with the database's own commits.

## Fix

It asks the catalog. The script's outage now takes one incarnation and 0.5 s.

## Test

`an_outage_needs_no_incarnation_for_each_replicated_transaction`, in [`subscribers.rs`](../../crates/ingest/tests/ingest/subscribers.rs).

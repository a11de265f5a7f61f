# A browser could not read why it must refetch

A model's review of the clients and connectors at `ccd6d130` found this by reading. It has no script.

## How it showed

It has not been seen in use. A page of another origin could not read `sharedview-refetch-reason`, so over HTTP our client would miss `other_query`, at which it withdraws a query's rows at once.

## Cause

The header was not in `Access-Control-Expose-Headers`.

## Fix

It is now.

## Test

`crates/sharedview/tests/protocol/messages.rs`: `browsers_and_caches` requires all of the engine's own headers on a page and on a 409 to be listed.

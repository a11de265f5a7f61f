# An effect that joins hears rows that Postgres never had

Found by a second model's reading of [the fix to effects](slow-refetch-ends-effects.md).

## How it shows

A `createEffect` or `useLiveQueryEffect` of TanStack DB has a left join in its own query. One commit deletes a board and its card. With version 0.15.2 the effect hears an `update` of that row and never an `exit`, so an app that keeps what it hears keeps a revoked row. With 0.9.2 too, it hears an `update` of a board with no card, which never existed. On demand, a new board also enters before its card has loaded.

## Cause

When both sides of a join change in one run, the join adds and removes rows that cancel out. An effect calls any key with both an addition and a removal an update. TanStack DB does the same without our adapter, when one of its own transactions changes two collections.

An effect is also no live query, so nothing keeps it back while partners load.

## Fix

The object that runs an effect is not exported, but its graph can be reached: an effect compiles one, and at once subscribes to each source. If it has several sources and one is ours, the adapter puts a gate before the graph's output. That adds up the changes, and passes on only how the result differs from what the effect last heard. It waits while partners or first rows load. While a source is `loading` or has failed, the result is empty, since the other rows would lack their partners.

## What failed on the way

Changing the collections one by one would show half of every transaction. A subscription's own status does not show that its first rows are on their way, so a full join on demand still heard a board before its card.

## Cost

The adapter wraps three more of TanStack DB's methods, and refuses a version that lacks them. An effect that joins keeps a copy of its result. An effect that is made during the start of a live query's sync is not recognized, and is as it was.

## Test

In `clients/typescript/test/live/collections.ts`, with both versions: "an effect that joins hears whole commits", "an effect with a … follows commits, refetches and users" and "an effect that joins can skip its first rows".

## Second reading

Effects with nine kinds of query settled on what Postgres had, through 320 random commits with sign-outs and changes of user, in both versions and both modes.

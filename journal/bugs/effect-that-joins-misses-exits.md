# An effect that joins hears rows that Postgres never had

Found by a second model's reading of [the fix to effects](slow-refetch-ends-effects.md). It is open.

## How it shows

A `createEffect` or `useLiveQueryEffect` of TanStack DB has a left join in its own query. One commit deletes a board and its card. With version 0.15.2 the effect hears an `update` of that row and never an `exit`, so an app that keeps what it hears keeps a revoked row. With 0.9.2 too, it hears an `update` of a board with no card, which never existed. On demand, a new board also enters before its card has loaded.

## Cause

When both sides of a join change in one run, the join adds and removes rows that cancel out. An effect calls any key with both an addition and a removal an update. TanStack DB does the same without our adapter, when one of its own transactions changes two collections.

An effect is also no live query, so nothing keeps it back while partners load.

## What was tried

The object that runs an effect is not exported, and we found no way to it from a collection. Changing the collections one by one would show half of every transaction.

An effect that reads the live query of the join hears just whole commits, and the manual now says to do that.

## Test

In `clients/typescript/test/live/collections.ts`, "an effect that joins hears whole commits" is expected to fail, and "an effect on the live query of a join hears whole commits" passes.

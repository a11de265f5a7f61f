# A slow refetch ended every effect

## How it showed

A model found it in the second reading of [the fixes to collections](../on-demand-collections.md). Its script is `slow-refetch-ends-effects`.

A refetch of over 2 s told each `createEffect` of TanStack DB that all its rows had left, and the effect never ran again. At `e2cbe868` it went on.

## Cause

Collections had been given the client's patience. A query that outlasts it is only loading, but a collection must fail, and TanStack DB disposes of an effect whose source has failed.

## Fix

A collection has a `patience` of its own, of at least 10 s by default.

## Cost

A locked table can hide a revocation for 10 s. A longer refetch, or a change of user, still ends effects. TanStack DB cannot revive one, and failing is the only way for a collection to stop being ready.

## Test

In `clients/typescript/test/live/collections.ts`: "a refetch that outlasts only the client's patience disturbs no effect and no listener". The test after it is expected to fail.

# A slow refetch ended every effect

## How it showed

A model found it in the second reading of [the fixes to collections](../on-demand-collections.md). Its script is `slow-refetch-ends-effects`.

A refetch of over 2 s told each `createEffect` of TanStack DB that all its rows had left, and the effect never ran again. At `e2cbe868` it went on.

## Cause

Collections had been given the client's patience. A query that outlasts it is only loading, but a collection must fail, and TanStack DB disposes of an effect whose source has failed.

## Fix

A collection first got a `patience` of its own, of at least 10 s by default. It now [loads again instead of failing](tanstack-is-ready-and-empty-before-it-fails.md), so neither a longer refetch nor a change of user ends an effect.

## Cost

A locked table can hide a revocation for 10 s. After that, an effect hears the collection's rows leave and return.

A refusal ended effects too, and a sign-out is one. Calling it `loading` would leave `preload` waiting for ever. Now that the adapter [knows an effect's listeners](effect-that-joins-misses-exits.md), it keeps the failure from those alone: the effect hears its rows leave, and later return, and its `onSourceError` is not called. A closed client still ends it. So does a refusal, other than a 401, of a collection that has never been served, which is more likely the app's mistake.

## Test

In `clients/typescript/test/live/collections.ts`: "a longer refetch ends no effect…", "an effect follows the user", "an effect goes on after a sign-out" and "an effect is told if its collection has never been served".

## Second reading

Effects on one collection went on through refetches and changes of user, in 57 random histories under `@tanstack/react-db` 0.5.11. Once, on demand, an effect heard its first rows in two batches. [Those that join](effect-that-joins-misses-exits.md) were wrong, for older reasons.

A reading of the later change found that it [hid the refusal of a join](refused-join-tells-no-effect.md).

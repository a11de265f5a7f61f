# TanStack DB was ready and empty before it failed

A model's second reading of [the fixes to collections](../on-demand-collections.md) found this, and it stayed open until CI met it at `ccd6d130`.

## How it showed

In `adapters-under-faults.test.ts`, a join had no rows and was not loading. [A stalled load of PGlite](app-transaction-stalls-a-load-of-pglite.md) had made the test hold a refetch back for 60 s. Holding it back for 11 s gives the same failure every time.

## Cause

TanStack DB does not let a collection go from `ready` to `loading`, so one that outlasted its patience failed. A failed live query takes no changes, and would keep revoked rows. So the rows went first, while everything was still ready.

## Fix

A collection now does go back to `loading`, before it loses a row, and so do the live queries that read it and the collections inside their rows. `preload` and `toArrayWhenReady` wait again. Only a refusal is an `error`.

[`live-queries.ts`](../../clients/typescript/src/tanstack/live-queries.ts) has the rules for when a live query publishes and is ready. They replace the waking of failed collections, the rounds that emptied lists and the false `status`.

A commit that truncates also made a collection ready, which happened when rows were withdrawn during one of TanStack DB's own writes. It no longer does.

## Cost

TanStack DB tells a collection nothing of its live queries. So the adapter wraps one method of the class that makes them, and relies on a dozen members that are not documented. If one of the methods is missing, `sharedviewCollectionOptions` throws. Live queries that read none of our collections behave as before.

A live query that is loading may have some rows, such as a left join's without their partners.

## What failed

The first version used private members. The build of 0.15.2 renames those.

A throwaway test then made random commits, refetches, changes of user and held pages under ten live queries, and checked every ready state. It found that a join of a join of a list could publish before its source had, and that a live query could miss the end of another's wait and stay loading. After their fixes it passed with about 160 seeds and 88,000 states. The tests of collections also passed once with 0.11.3, 0.12.3 and 0.14.0.

One run of `narrowing.test.ts` failed meanwhile, by a mistake of its own. It closed a query that was being refetched, which publishes a checkpoint at once, and took the closed query's lack of rows for a result. It now forgets a query before it closes it.

## Tests

In `clients/typescript/test/live/collections.ts`: "a longer refetch ends no effect, and nothing is ready and empty" and the test after it. The tests that expected `error` during a delay now expect `loading`, and they look at each state as a listener does, as well as a microtask later. The test under faults is unchanged.

## Second reading

In 57 random histories of commits, refetches, held pages and changes of user, `useLiveQuery`, `useLiveInfiniteQuery` and `useLiveSuspenseQuery` of `@tanstack/react-db` 0.5.11 rendered no ready state that Postgres never had. Once it has rendered, the last of these does not suspend again, so it gives no rows while its collection is loading.

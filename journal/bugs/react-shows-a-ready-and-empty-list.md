# React showed a ready and empty list

## How it showed

A model found it in the second reading of [the fixes to collections](../on-demand-collections.md). Its script is `react-shows-a-ready-and-empty-list`.

When an on-demand collection lost its rows to a slow refetch or a change of user, `useLiveQuery` rendered as ready with no rows before it failed. No frame was drawn, but effects ran, such as one that leaves a page whose row is not found.

## Cause

Collections stayed ready for 200 microtasks while lists let go of their rows, and React renders in a microtask.

## Fix

They fail at once, and are ready again only for the synchronous steps in which live queries must run. Our first attempt left some lists with the former user's rows, because TanStack DB puts off the requests to a failed collection. So between those steps the collection's `status` is overridden.

## Cost

Listeners hear of several failures for one withdrawal. One that reads a live query during those steps still finds it ready and empty. Failing first would avoid that, but a failed live query takes no changes, and would keep revoked rows.

## Test

In `clients/typescript/test/live/collections.ts`: "nothing is ready and empty, or lacks its partners, between two users". "A listener finds no live query ready as its collection fails" is expected to fail.

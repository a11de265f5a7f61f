# React showed a ready and empty list

## How it showed

A model found it in the second reading of [the fixes to collections](../on-demand-collections.md). Its script is `react-shows-a-ready-and-empty-list`.

When an on-demand collection lost its rows to a slow refetch or a change of user, `useLiveQuery` rendered as ready with no rows before it failed. No frame was drawn, but effects ran, such as one that leaves a page whose row is not found.

## Cause

Collections stayed ready for 200 microtasks while lists let go of their rows, and React renders in a microtask.

## Fix

At first they failed at once, and were ready again only for the synchronous steps in which live queries must run. A listener could still find one ready and empty then. They now [load again before they lose their rows](tanstack-is-ready-and-empty-before-it-fails.md).

## Test

In `clients/typescript/test/live/collections.ts`: "nothing is ready and empty, or lacks its partners, between two users".

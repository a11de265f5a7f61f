# A waiting list kept Node.js alive after its client had closed

Found by a second model's reading of [the fix to joins of a separate list](ready-join-lacks-its-partners.md). It was never released.

## How it showed

An on-demand list of TanStack DB was keeping a commit back when its client closed. The process then lasted for the rest of the collection's `patience`, which is endless with a PGlite store. A file of tests could have hung in this way.

## Cause

The list's timer ended only when the list ran and found its wait over. A live query that has failed and has no rows does not run.

## Fix

The timer also ends when a source fails.

## Test

In `clients/typescript/test/live/collections.ts`: "a list that keeps changes back leaves no timer when its client closes".

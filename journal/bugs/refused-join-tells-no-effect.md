# An effect was not told that its join had been refused

A second model's reading of [the fix that lets effects outlast a refusal](slow-refetch-ends-effects.md) found this. Its script is `refused-join-tells-no-effect`.

## How it showed

On demand, an effect joined with a filter that the engine refuses with a 400. It heard no rows, and its `onSourceError` was never called.

## Cause

Effects outlast the refusal of a collection that has been served. One that loads on demand counts as served once it knows its columns, before any filter has been tried.

## Fix

A 400 for a narrowed query that has never been served ends the collection's effects, and tells them.

## Test

In `clients/typescript/test/live/collections.ts`: "an effect is told if the engine refuses the filter of its join".

## Second reading

Another reading of the fix found nothing, and reran its script.

# A guess emptied an on-demand collection

## How it showed

A model that built apps on the client found it at `e2cbe868`. Its script is `apps/a-guess-empties-an-on-demand-collection`.

An optimistic write to a row that two live queries held emptied the collection until it was confirmed, with an error that blamed `getKey`.

## Cause

The adapter took two objects with one key for two rows, but each query makes its own object for a guessed row.

## Fix

It compares the client's keys of the rows.

## Cost

None.

## Test

In `clients/typescript/test/live/collections.ts`: "a guess is shown at once, in a row that two queries hold and in a join".

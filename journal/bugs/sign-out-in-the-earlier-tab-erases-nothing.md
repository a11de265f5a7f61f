# A sign-out in the earlier of two tabs erased nothing

A model's test of the clients and connectors at `e2cbe868` found this. Its script is `clients/sign-out-in-the-earlier-tab-erases-nothing`.

## How it showed

Two tabs had shared one PGlite. `close({ erase: true })` in the first resolved with all rows left.

## Cause

The erasure was a numbered delta, which the store refused, and the refusal was swallowed.

## Fix

The client erases whatever the store has, or rejects.

## Cost and limits

Any other client on that store is shut out by the erasure.

## Tests

They are in `clients/typescript/test`. `saving.test.ts`: "a client that has been shut out of its store still erases it".

# An on-demand join used up the client's queries

## How it showed

A model that built apps on the client found it at `e2cbe868`. Its script is `apps/on-demand-join-uses-up-the-clients-queries`.

After about 1,000 new rows, a join stopped for good, every other query was refused, and the join kept its rows after a sign-out.

## Cause

Each new key opened a query of its own.

## Fix

Keys share queries, and small queries are merged. [The design](../on-demand-collections.md) has the details, and the ways that we rejected.

## Cost

A key's rows are downloaded again at each merge, which is up to about nine times.

## Test

In `clients/typescript/test/live/collections.ts`: "a join shows whole transactions, and keeps few queries, however its keys arrive".

# An on-demand join showed half of a transaction

## How it showed

A model that built apps on the client found it at `e2cbe868`. Its script is `apps/on-demand-join-shows-half-a-transaction`.

A new issue was shown without the comment that was committed with it, while the join said that it was ready.

## Cause

TanStack DB asks for a row's partners only once it has the row, and publishes without waiting for them.

## Fix

The join keeps its last result until the partners have come. [The design](../on-demand-collections.md) has the details, and the ways that we rejected.

## Cost

Such a commit is shown one round trip later. A join whose keys keep coming faster than that loads every row of the joined collection that passes its filter.

## Test

In `clients/typescript/test/live/collections.ts`: "a join shows whole transactions, and keeps few queries, however its keys arrive", and the three tests after it.

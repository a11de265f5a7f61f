# Going back to the previous release gave wrong aggregates

A model's review of restores and upgrades at `e2cbe868` found this. Its script is `restores/going-back-gives-wrong-aggregates`.

## How it showed

An aggregate of 4 groups was live with 1,400 plain rows, and a query with `include` had no related rows.

## Cause

That release ignores `group_by`, `select` and `include`, and the client took the kind of a query from the response.

## Fix

The client checks each first page against what it asked for, and fails the query if they differ. It cannot check what a proxy asks for.

## Cost and limits

Such a query stays failed until it is opened again or refreshed.

## Tests

They are in `clients/typescript/test`. `network.test.ts`: "a query is refused if the engine has ignored its grouping or its relations".

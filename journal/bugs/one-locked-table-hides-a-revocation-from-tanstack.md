# One locked table hid a revocation from TanStack DB

## How it showed

A model that reproduced the limits which the documents admit found it at `e2cbe868`. Its script is `admitted/one-locked-table-hides-a-revocation-from-tanstack`.

While a migration held one table's lock, every collection stood still and said that it was ready. A user whose membership was deleted kept the rows.

## Cause

Collections had an infinite `patience`, because one that has been ready cannot be loading again.

## Fix

They have 10 s, or the client's if that is more. After it, the collection that is being refetched is emptied and is `loading` until its rows have come, and the others go on.

The store for PGlite keeps its infinite default, which collections of such a client share. SQL cannot tell an emptied table from an empty one, so going on would give wrong answers. The client's queries say `behind` meanwhile, and the option `patience` replaces that default.

## Cost

A refetch of over 10 s empties the collection, which [its effects hear](slow-refetch-ends-effects.md). `patience: Infinity` gives the former behaviour.

## Test

In `clients/typescript/test/live/collections.ts`: "a slow refetch hides no revocation, and a join that waits for it still loses its rows".

## Second reading

It is in [the entry on collections](../on-demand-collections.md#second-reading).

# The PGlite store lost pending writes

## How it showed

A model's review of the offline writes found it at `e2cbe868`. Its script is `writes/pglite-store-loses-pending-writes`.

A restart lost every pending write, and `onError` said nothing.

## Cause

Only a device's store had a place for them.

## Fix

PGlite keeps them in a table of their own, or [in a browser in IndexedDB](second-tab-on-pglite-loses-saved-writes.md). Any other store can have `records`, and `onError` is told if it has none.

## Cost

None.

## Test

In `clients/typescript/test/pglite.test.ts`: "it keeps pending writes for the next client".

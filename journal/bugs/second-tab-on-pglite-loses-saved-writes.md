# A second tab on PGlite lost saved writes

## How it showed

A model found it in a second reading of [the new outbox](../outbox.md#second-reading), which caused it. Its script is `second-reading/second-tab-on-pglite-loses-saved-writes`.

Two tabs opened one `idb://` database, as the manual's recipe does. Each made a write offline, and `saved` resolved. After both had closed, only the later write was left.

## Cause

The outbox was a table in PGlite. Each tab has its own copy of that database in memory, and overwrites the other's files in IndexedDB.

## Fix

Where there is IndexedDB, the PGlite store keeps pending writes in a database of their own there, named after PGlite's `dataDir` and the store's schema. Tabs then share one queue, as with `indexedDbStore`.

## Cost

Deleting PGlite's database does not delete the pending writes. A database in a worker does not tell its `dataDir`, so two such apps on one origin are kept apart only by their `schema` or their addresses.

## Test

In `clients/typescript/test/live/browser.test.ts`: "two tabs that open one PGlite keep each other's pending writes".

# PGlite in a browser neither saved nor erased

A model's test of the clients and connectors at `e2cbe868` found this. Its script is `clients/pglite-in-a-browser-neither-saves-nor-erases`.

## How it showed

On `idb://`, `saved()` and `close({ erase: true })` resolved, and a reload found an earlier state.

## Cause

PGlite copies its files to IndexedDB only after a statement that is outside a transaction.

## Fix

Each write runs such a statement after its commit. If that fails, the error says that the write may have been made, and the client replaces the whole state.

## Cost and limits

Each write waits for IndexedDB.

## Tests

They are in `clients/typescript/test`. `pglite.test.ts`: "a write has been copied to the file system when it resolves".

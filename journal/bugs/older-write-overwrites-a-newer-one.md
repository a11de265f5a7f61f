# An older write overwrote a newer one

## How it showed

A model's review of the offline writes found it at `e2cbe868`. Its script is `writes/older-write-overwrites-a-newer-one`.

The store was locked as the app started, so today's edit was sent before yesterday's.

## Cause

The sender waited only for the first attempt to read the store.

## Fix

Nothing is sent unless the store has just been read. A write gets its place only once the store has been listed, so a clock that was set back does not matter either.

## Cost

Writes wait while the store fails, and `writes.error` says so. A browser that has no IndexedDB, or forbids it, counts as having an empty store.

## Test

In `clients/typescript/test/outbox.test.ts`: "no write is sent while the store's `owners` fails, and none goes first if the clock was set back".

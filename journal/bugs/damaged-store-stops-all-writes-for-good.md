# A damaged store stopped all writes for good

A model's test of the client on devices at `37179653` found this. Its script is `devices/damaged-store-stops-all-writes-for-good`.

## How it showed

One page of a SQLite file was zeroed. No write was ever sent, and each start of the app lost those of the last.

## Cause

Writes [wait while the store cannot be listed](older-write-overwrites-a-newer-one.md), since it may have earlier ones. That wait had no end.

## Fix

If SQLite or IndexedDB has reported damage ten times in a row, and for 15 s, the client tells `onError` and goes on. Writes are sent, and their `saved` rejects. Any other failure, such as a lock, still holds them.

## Cost and limits

The wait is repeated at each start until the file is replaced. If it is repaired instead, its writes are applied after later ones.

## Test

In `clients/typescript/test/outbox.test.ts`: "writes are sent, and not said to be saved, if damage keeps the store from being listed".

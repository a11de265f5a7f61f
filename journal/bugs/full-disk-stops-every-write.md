# A full disk stopped every write

## How it showed

A model's second reading of `4bf6f264` found it. Its script is `reread/full-disk-stops-every-write`.

Chromium cannot open IndexedDB on a full disk, even to read. Each write was shown, never sent, and lost at the next reload.

## Cause

Writes [wait while the store cannot be read](older-write-overwrites-a-newer-one.md), and that wait ended only for errors whose text [said that the store was damaged](damaged-store-stops-all-writes-for-good.md).

## Fix

The wait ends after 20 s and six failures, whatever the error. The client first has the API record a row `overtaking-WRITER`. A saved write from before that row is held as `overtaken`, and delays no later one. [The design](../held-writes.md#a-store-that-cannot-be-read) has the alternatives.

## Cost and limits

Each page load waits those 20 s, and a write is lost if its page closes meanwhile, as its `saved` has said. The row names no device, so the user's other devices also hold the writes that they had pending at that moment.

## Test

In `clients/typescript/test/outbox.test.ts`: "if `owners` fails for good, a new write goes, and the saved ones that it has passed are held". `test/live/delivery.test.ts` has the API's part. An older test demanded a wait of 60 s for a locked store, which is this bug, and now demands 18 s.

## A short visit

A model's review of saved writes at `abec9e5b` lost a write in a visit of 12 s (`outbox/unreadable-store-loses-the-writes-of-a-short-visit`). The wait is now 5 s and six failures. Not waiting at all would hold saved writes as `overtaken` after every brief lock. So a visit of under 6 s can still lose its write, and a lock of over 5 s now holds the saved ones. The test is "a write of a short visit is sent although the store cannot be read". The older test of a locked store demands 4.5 s in place of 18 s, and a new one demands 15 s of a blocked store.

# A damaged write was applied with other values

## How it showed

A model's review of the offline writes found it at `e2cbe868`. Its script is `writes/damaged-write-is-applied-with-other-values`.

One flipped bit in a SQLite file turned 100 into 900, lost the write in silence, or crashed the app at every start.

## Cause

Saved writes had no checksum, and their arguments were parsed outside any guard.

## Fix

Each record has a checksum. A damaged one is reported to its user's `onError` and removed, and a damaged cancellation is made again from its name.

## Cost

A record of format 1 has no checksum, so only its form is checked.

## Test

In `clients/typescript/test/outbox.test.ts`: "a record with any one wrong character is reported to its user, and costs no other write".

## What no client can fix

A record of format 1 gains a checksum when it is migrated. Damage from before then cannot be found: a record in which 100 has become 900 is, byte for byte, the record of a write of 900. A client that delivers the second must deliver the first, and refusing both would lose every sound write. "A wrong digit in a write of format 1 goes unseen" is expected to fail.

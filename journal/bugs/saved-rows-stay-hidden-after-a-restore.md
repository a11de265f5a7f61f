# Saved rows stayed hidden after a restore

## How it showed

A model's review of restores found it at `e2cbe868`. Its script is `restores/saved-rows-stay-hidden-after-a-restore`.

After a restore of Postgres, a device showed none of its saved rows while offline, and none for 8 s while online.

## Cause

Rows are hidden below the position at which writes were last removed. That position was from the former history, and a running client never dropped the one that it had saved.

## Fix

The tab that leads drops it when its live position goes back, or when it is live below one that was saved over 8 s ago. Handles are opaque, so the client cannot compare histories themselves.

## Cost

None.

## Test

In `clients/typescript/test/writes.test.ts`: "rows that were saved after a restore are shown at the next start, also offline".

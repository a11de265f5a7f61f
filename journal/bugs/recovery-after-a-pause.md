# Recovery from a pause is slow (open)

## How it showed

After a pause of 30 s under load, changes took 7.7 s where Postgres needs 2.8 s.

## Cause

It has not been traced.

## Fix

None has been tried yet.

## Tests

Expected to fail: [`late/recovery-after-a-pause`](../../tests/known-issues/late/recovery-after-a-pause.mjs).

# A wrong clock threw away a saved write

A model's test of the client on devices at `37179653` found this. Its script is `devices/wrong-clock-throws-away-a-saved-write`.

## How it showed

A write was saved while the device's clock was a year behind. Once that was right, the write was refused as too old.

## Cause

[The guard against repeats after 90 days](confirmed-write-is-applied-again-months-later.md) believed the device's clock.

## Fix

A write's time is never earlier than the last `written_at` that the client has seen in `writers`. That is saved with the floor, so it is known before the rows have loaded.

## Cost and limits

One more read of the store at each start. If the user has also made no write in the last 89 days, the write is still refused, and `onRefusal` gets its arguments.

## Tests

They are in `clients/typescript/test`. `outbox.test.ts`: "a write that was saved while the clock was a year behind is delivered".

## A first write

A model's review of saved writes at `abec9e5b` showed the limit above with `outbox/wrong-clock-throws-away-a-first-write`. No write is now taken for older than its token's `iat`, and one that still seems too old is held as `old`, and not refused. Later writes wait for it, where they used to go. The tests begin "a first write by a clock that is a year behind".

# A write passed saved ones, and was then overwritten by them

## How it showed

A model's [reading of the client's fixes](../client-reading-since-4bf6f264.md) found three ways around [the fix for a full disk](full-disk-stops-every-write.md). In each, a newer write was applied while the store could not be read, and an older saved one was applied over it once the store had recovered.

- Two tabs could not read the store. One made a write and was closed, and the other sent it.
- Of two saved writes, only the later could be read.
- The device's clock was ahead of Postgres's, and after a reload the API answered sooner than the engine.

## Cause

Only the tab that had made a write knew that it might pass others, so in the first two cases nobody sent the row `overtaking-WRITER`. In the third, the API compared that row's time with the device's.

## Fix

A write that a client first meets while the store is failing needs the row too. `madeAt` is now at most a millisecond later than the last row of `writers` that the client has. So the API stops a write for any such row that the client has not seen, whatever the clocks say.

## Cost and limits

While the engine is down, a write waits for it if one of the user's devices has sent such a row since the client was last live.

## Tests

In `clients/typescript/test/outbox.test.ts`: "a tab that sends a closed tab's write without the store records that it may pass saved ones", "a saved write that is sent while an earlier one cannot be read is not overwritten by that", and the test of a failing `owners` "by a fast clock".

## Three more ways

A model's review of saved writes at `abec9e5b` showed two, and suspected the third.

- A fallback page answered 200 to the `overtaking` row, so it was never recorded (`outbox/stray-200-lets-an-old-write-overwrite-a-newer-one`). The client now waits until it sees the row. So with an unreadable store it sends nothing while the engine is down.
- An earlier API ignored `madeAt` (`outbox/earlier-api-applies-an-old-write-over-a-newer-one`). The request now [fails closed](../one-rule-for-writes.md#no-old-write-over-a-newer-one).
- A tab that woke took itself for live, and sent no `madeAt`. That now goes with every write that is over 5 s old, which costs the API one more statement for each.

The tests are "a saved write is not applied over one that has passed it" and "a tab that wakes does not apply its write over a later one".

# A write that a failover undid was overtaken in another organization

A second model's reading of the client's writes found this, in seed 1009 of `delivery.test.ts`. The bug has been shown only in our model of a browser, and has no script.

## How it showed

The rows showed a write whose commit still waited for a synchronous standby, so the API had not answered. The user changed organization and wrote again. A failover undid the first write, and the second was applied. The first was applied when its organization returned: once and in the right place, but last.

## Cause

`mayBePassed` in `clients/typescript/src/writes/pending.ts` let later writes pass one that the rows showed, if the present token could not carry it. Otherwise one lost answer would have held all of a user's writes until they went back to the former organization.

## Fix

No write is passed until the API has acknowledged it. If the token cannot carry it, the client sends an *inquiry*: the write's number with no arguments, and with `after` set to that same number. By the API's documented steps, that is either a repeat, whose answer waits for any synchronous standby, or too early, which changes nothing. So it needs no new API. If the write was undone, it holds up the later ones until its organization returns.

Sending a plain refusal to get the answer would have lost the undone write.

## Cost

One request for each such write. It now also leaves the store, where it used to stay until its organization returned.

## Tests

In `clients/typescript/test/outbox.test.ts`: "a write that a failover undoes is not passed in another organization after a reload", and "a write whose answer was lost holds up none in another organization, and leaves the store".

## Second reading

Another model ran the fix in Chromium, against `applyWrite` and a Postgres whose synchronous standby was cut off and then promoted, with and without a reload. Each write was applied once, in order and in its own organization, and no inquiry left a refusal. An inquiry also released a write whose answer was lost.

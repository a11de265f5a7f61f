# A write was applied as the next user

## How it showed

A model's review of the offline writes found it at `e2cbe868`. Its script is `writes/write-is-applied-as-the-next-user`.

With the option `user`, Ada wrote while her tab had no token. Ben signed in in another tab, and her write was applied as his.

## Cause

The request's `user` came from the token at the time of sending, so the API compared Ben with Ben.

## Fix

A write's author is fixed when it is made, and the store remembers whom each `user`'s last token named. If nothing proves whose a token is, the write waits.

## Cost

On a first visit whose first call of `token` fails, writes wait for a reload, unless `user` has the token's `sub` in it or the app gives an `author`.

## Test

In `clients/typescript/test/outbox.test.ts`: "a write that was made lapsed is not given to the user who signs in in another tab".

## What no client can fix

A page says that its `user` is 7, its first call of `token` at once gives Ben's, and the device remembers nothing. If 7 is Ada, the write is misfiled. If 7 is Ben, this is every user's first visit, and the write must be delivered. The client gets the same calls, answers and records in both cases, so it must do the same in both. Only the API knows who 7 is, and it checks that if the app gives an `author`. "A stale `user` is believed on a device that remembers nothing" is expected to fail.

Two more ways were considered. Sending `user` for the API to compare, or holding writes unless `user` has the token's `sub` in it, refuses every write of an app whose `user` is an address or its own id, which the manual allows. We built the second, and `outbox.test.ts` failed for a user whose writes must be delivered. Waiting for the rows of `writers` shows nothing either: they are the token's user's, in both cases.

## With `author`, the write was never delivered

A model found this while testing that remedy. The API refused the write under Ben's token, as it should. But the write had been saved with Ben's `sub`, so the client took it for another user's when Ada returned, and held it for good. Now a token also counts as the author's if its `sub` is what `author` gave. If the API's ids are not `sub`s, such a write still waits, with an error.

The test is "with `author`, a stale `user` misfiles no write on a device that remembers nothing".

## After `4bf6f264`: the client refuses to guess

The two cases above are still alike, so the client now holds the write in both, unless `user` contains the token's `sub` or the app gives an `author`. The error says so, and the app can release the write. A device that `4bf6f264` had taught whom a `user` names goes on as before. The test is "a write waits if nothing shows that the token is its `user`'s, until the app releases it". Five other tests whose `user` was no `sub` now give an `author`.

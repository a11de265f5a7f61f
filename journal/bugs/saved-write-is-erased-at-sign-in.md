# A saved write was erased at sign-in

## How it showed

A model's review of the offline writes found it at `e2cbe868`. Its script is `writes/saved-write-is-erased-at-sign-in`.

After a session had lapsed, `saved` resolved for a write that the next sign-in erased.

## Cause

The write was saved in an outbox that belonged to nobody.

## Fix

Both of its promises reject at once, and `onError` is told. With the option `user` the author is known, so the write is saved and waits for them.

## Cost

None.

## Test

In `clients/typescript/test/outbox.test.ts`: "a write that nobody is signed in for does not say that it is saved".

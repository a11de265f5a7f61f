# An async `user` showed one user's pending writes to the next

## How it showed

A model found it in a second reading of the rules for whose rows a client holds. It was shown in the tests' model of a browser, and has no script.

An app in plain JavaScript gave the client a `user` that returned a promise. Ben's `writes.pending` then listed Ada's write.

## Cause

Every promise is `{}` as JSON, so all users had one name.

## Fix

Writes treat such a `user` as missing, and take their author from the token.

## Cost

If there is no token either, each write fails, since nobody is signed in.

## Test

In `clients/typescript/test/outbox.test.ts`: "a `user` that returns a promise does not show one user's writes to the next".

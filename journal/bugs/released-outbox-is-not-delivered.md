# An outbox of format 1 waited for a token with no issuer

## How it showed

A model found it in a second reading of [the new outbox](../outbox.md#second-reading), which caused it. Its script is `second-reading/released-outbox-is-not-delivered`.

An app with `user` had tokens that `e2cbe868` could not read. After the upgrade its saved writes, and all later ones, waited for ever, since the token had "another iss".

## Cause

That build recorded the issuer and the `sub` of such a token as null. The new one took this to mean that the token had no issuer.

## Fix

Two nulls mean that nothing is known of the token, so the app's `user` alone says whose the write is.

## Cost

None. Without `user`, nothing says whose such a write is, so it is kept and reported, as is [one whose token was no JWT](released-write-goes-with-any-opaque-token.md).

## Test

In `clients/typescript/test/outbox.test.ts`: "a write of format 1 is delivered for its `user`, although that build could not read the token".

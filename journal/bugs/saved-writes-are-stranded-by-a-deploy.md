# A deploy stranded saved writes

## How it showed

A model's review of the offline writes found it at `e2cbe868`. Its script is `writes/saved-writes-are-stranded-by-a-deploy`.

Saved writes were never sent, and nobody was told, once the app had another engine `url`, a new `user` option or another issuer.

## Cause

All three were in the outbox's key.

## Fix

The client reads all the store's writes, and picks its user's by their recorded author. The same `sub` from another issuer, or under another `user`, may be somebody else. Those writes are kept and reported. `organizationClaims` without `iss` releases the former. A write follows a new engine `url` [if the API's is the same](write-is-applied-on-another-server.md).

## Cost

[The outbox's design](../outbox.md) has the costs that it shares with other fixes.

## Test

In `clients/typescript/test/outbox.test.ts`: "writes go on when the app gains a `user`, and are reported under another issuer".

# A write is applied as another issuer's user

A model's review of the clients and connectors at `ccd6d130` found this. Its script is `browsers/write-is-applied-as-another-issuers-user`.

## How it shows

With `organizationClaims`, two users of one device have the same `sub` from different issuers. The second is shown the first one's pending write, and sends it with their own token (P56).

## Cause

The option's verdict on every claim that it does not list, `iss` included, is that it does not matter. `isSameUser` in `writes/author.ts` goes by that.

## Fix

`isSameUser` compares `iss` whatever the option lists.

## Cost and limits

Without `user`, the option no longer carries pending writes across a change of issuer. They wait for a token of their own, and `onError` is told. An earlier test used the option for that, and now changes only another claim.

## Test

In `clients/typescript/test/outbox.test.ts`: "another issuer's user is another user, whichever claims the app names".

## Second reading

An existing test had changed `iss` along with another claim, and lost that case with this fix. It is a test again, for an app that gives `user`.

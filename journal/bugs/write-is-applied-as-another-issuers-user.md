# A write is applied as another issuer's user

A model's review of the clients and connectors at `ccd6d130` found this. Its script is [`browsers/write-is-applied-as-another-issuers-user`](../../tests/known-issues/browsers/write-is-applied-as-another-issuers-user.mjs).

## How it shows

With `organizationClaims`, two users of one device have the same `sub` from different issuers. The second is shown the first one's pending write, and sends it with their own token (P56).

## Cause

The option's verdict on every claim that it does not list, `iss` included, is that it does not matter. `isSameUser` in `writes/author.ts` goes by that.

Open.

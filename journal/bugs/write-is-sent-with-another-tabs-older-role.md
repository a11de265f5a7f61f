# A write was sent with another tab's older role

A model's review of the clients and connectors at `ccd6d130` found this by reading. It has no script.

## How it showed

Only in our model of a browser. A user gained a role, and wrote in a tab that had the new token. Another tab sent that write with its own older token, for which an API would refuse it for good.

## Cause

Any of a user's tabs may send a write, and a role holds up none.

## Fix

A write records its token's `iat`, and a checksum of the claims that are about the user. A token that is older and has other such claims does not carry it. Records without them are sent as before.

## Cost and limits

If the tab that made the write has closed, it and later writes wait until the other tab's token is renewed, and `writes.error` says so. Tokens without `iat` cannot be put in order, so they are not held.

## Test

In `clients/typescript/test/outbox.test.ts`: "a tab with an older token sends another tab's write only if it has the same rights".

## Tokens with no `iat`

Their `exp` is now compared. A write that has waited 10 s for a newer token is held, and can be released, since a shorter lifetime can make a newer token look older. A token with neither claim is still not checked. The test, in `clients/typescript/test/outbox.test.ts`, is "a tab whose token has an older exp sends another tab's write only if it has the same rights".

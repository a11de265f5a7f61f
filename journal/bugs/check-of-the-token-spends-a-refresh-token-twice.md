# A check of the token spent a refresh token twice

A model's second reading of [the rules of ownership](pglite-shows-the-former-organisation-after-a-reload.md) found this. Its script is `identity/check-of-the-token-spends-a-refresh-token-twice`.

## How it showed

An app's `token` traded a single-use refresh token for an access token. Two calls overlapped, so the sign-in server ended the session. `e2cbe868` did not have this bug.

## Cause

The new periodic check took no notice of the calls that queries and links make, nor they of it.

## Fix

No check begins while another call is under way, and other calls wait for a check. They do not share its answer, which may be from before a change of user.

## Cost and limits

A query or a link can wait for one more call of `token`, for at most 5 s. `refresh()` still calls at once, since a sign-out must not wait.

## Tests

They are in `clients/typescript/test`. `ownership.test.ts`: "a check of the token overlaps no other call".

# A renewed opaque token erased the saved rows in an outage

A model's second reading of [the rules of ownership](pglite-shows-the-former-organisation-after-a-reload.md) found this. Its script is `identity/renewed-token-erases-saved-rows-in-an-outage`.

## How it showed

An app had a proxy, a store and a `user`. Its token, which was not a JWT, was renewed while the engine was out of reach, and the rows went 8 s later. `e2cbe868` did not have this bug.

## Cause

The whole text of such a token counted as its claims, although `user` said whose it was.

## Fix

With `user`, a token that is not a JWT puts no rows in doubt.

## Cost and limits

A JWT that has an unknown claim which changes at each renewal still loses its rows in such an outage, since nothing tells that claim from an organization.

## Tests

They are in `clients/typescript/test`. `ownership.test.ts`: "with `user`, rows outlast the renewal of a token that is not a JWT".

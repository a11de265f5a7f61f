# A token with a time in it kept a slow query from loading

A model's second reading of [the rules of ownership](pglite-shows-the-former-organisation-after-a-reload.md) found this. Its script is `identity/token-with-a-time-in-it-starves-a-slow-query`.

## How it showed

Each token had the current second in a claim, or in its opaque text. A proxy's page that took 4 s never loaded, and the link was replaced every 3 s. `e2cbe868` did not have this bug.

## Cause

Two calls in one second made the claim look still, so each check found new claims. Every answer of a proxy that was then on its way was thrown away.

## Fix

A claim is still only once it has kept its value for 2 s. A page that was asked for under former claims is kept, and gets a new ticket. The node refuses that ticket if it is for another shape.

## Cost and limits

A claim that changes twice in quick succession with no `refresh()` is noticed up to 3 s later.

## Tests

They are in `clients/typescript/test`. `ownership.test.ts`: "a claim that counts seconds does not keep replacing the link" and "a proxy's slow page outlasts new claims, unless they change its query".

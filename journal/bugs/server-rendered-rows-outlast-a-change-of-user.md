# A server's rows outlasted a change of `user`

A model's second reading of [the rules of ownership](pglite-shows-the-former-organisation-after-a-reload.md) found this. Its script is `identity/server-rendered-rows-outlast-a-change-of-user`.

## How it showed

In Chromium, while offline, a page that a server had rendered kept its rows after `user` named another organization. `e2cbe868` had this bug too.

## Cause

The page was compared only with the `user` of the server's client, which usually has none.

## Fix

Such a page belongs to whomever `user` names when it hydrates.

## Cost and limits

There are none.

## Tests

They are in `clients/typescript/test`. `live/react.test.ts`: "a page goes when `user` changes, although the server's client had no `user`".

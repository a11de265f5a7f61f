# Saved rows were shown before anything said whose they were

A model's second reading of [the rules of ownership](pglite-shows-the-former-organisation-after-a-reload.md) reproduced this. Its script is `identity/pglite-answers-with-saved-rows-before-the-token`.

## How it showed

After a switch of organization and a reload, `ready` resolved with the former organization's rows from PGlite if the token took over 2 s. `e2cbe868` had the same design, and the first fix left it open.

## Cause

A store of deltas stopped waiting for the token after 2 s, or when it failed.

## Fix

Without `user`, personal rows wait for the token, as they do in a device's store.

## Cost and limits

An app whose `token` needs the network must give a `user` to start offline. SQL can still read PGlite's tables before the client has judged them, so each user still needs a database.

## Tests

They are in `clients/typescript/test`. `ownership.test.ts`: "without `user`, a store of deltas shows nothing while the token hangs", and the same while it fails.

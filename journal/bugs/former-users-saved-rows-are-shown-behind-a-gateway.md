# A former user's saved rows were shown behind a gateway

## How it showed

A model found it at `4bf6f264`. An app had a store, no `user`, and a gateway that adds the JWT. Offline, Ben was shown Ada's saved rows: for about 8 s with a token that is no JWT, and for good with a cookie.

## Cause

All such users had one identity, and so one record of rows.

## Fix

If a client has no `user`, and either a token that is no JWT or named shapes and no `token`, a device's store keeps its rows under a random name, which no other tab or visit finds. `onError` is told once rows arrive. We first threw at such a query, which broke the tutorial: its `token` is undefined until somebody signs in. A store with `load` and `write` is erased unseen if such a token has changed.

## Cost and limits

Those apps must add `user` to have rows offline. [A later fix](cookie-gives-writes-and-rows-to-the-next-user.md) covers a `token` function that returns nothing, and the other stores.

## Test

In `clients/typescript/test/tabs.test.ts`: "with no `user`, saved rows are not shown under another token that is no JWT", and "… under another cookie".

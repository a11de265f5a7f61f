# A former user's saved rows were shown behind a gateway

## How it showed

A model found it at `4bf6f264`. An app had a store, no `user`, and a gateway that adds the JWT. Offline, Ben was shown Ada's saved rows: for about 8 s with a token that is no JWT, and for good with a cookie.

## Cause

All such users had one identity, and so one record of rows.

## Fix

With neither `token` nor `user`, a device's store refuses named shapes. With a token that is no JWT, the client tells `onError`, and keeps its rows under a random name, which no other tab or visit finds. Throwing there would depend on whether `token` had answered yet. A store with `load` and `write` is erased unseen if such a token has changed.

## Cost and limits

Those apps must add `user` to have rows offline.

## Test

In `clients/typescript/test/tabs.test.ts`: "with no `user`, saved rows are not shown under another token that is no JWT".

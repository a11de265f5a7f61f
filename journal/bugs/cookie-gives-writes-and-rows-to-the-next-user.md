# A cookie gave writes and rows to the next user

## How it showed

A model's [reading of the client's fixes](../client-reading-since-4bf6f264.md) found what was left of [an earlier bug](former-users-saved-rows-are-shown-behind-a-gateway.md). The app has no `user`, and a gateway adds the token by a cookie.

- Ada's write was pending in an open page when Ben signed in, and was applied as Ben's.
- With `author`, the API refused that write for good, and Ben's writes waited behind it. After a reload it was held as `unknown`, even for Ada.
- After Ben's sign-in and `refresh()`, the page kept Ada's rows of named shapes, and they stayed live.
- Offline, Ben was shown Ada's saved rows if the store had `load` and `write`, as PGlite's has, or if `token` was a function that returns nothing.

## Cause

The client took a page's own writes for its present user's. `refresh()` doubted only proxied queries. The first fix covered only our devices' stores, and only a missing option.

## Fix

A write fails at once if neither a token, `user` nor `author` says whose it is, as it already did with a proxy. With only `author`, that id says whose a write is. `refresh()` doubts named shapes too. No store gives a later client the personal rows that were fetched with neither a token nor a `user`.

## Cost and limits

Those apps must add `user`. If they never call `refresh()`, the client cannot know that a cookie has changed, and its rows stay the former user's until it reconnects.

## Tests

In `clients/typescript/test/outbox.test.ts`: "a write fails if only a cookie would say whose it is", and the next. In `ownership.test.ts`: "named rows from behind a cookie go after a refresh", and "a store's personal rows are not shown to the next cookie". In `tabs.test.ts`: "saved rows are not shown under another cookie, if `token` returns nothing".

The older test of a saved write and the next user's cookie made its writes with no author. It now removes the author from the record, which is what `4bf6f264` saved, and asserts what it did.

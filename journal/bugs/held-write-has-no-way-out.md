# A held write had no way out

## How it showed

A model's [reading of the client's fixes](../client-reading-since-4bf6f264.md) found these.

- A token was renewed while a write was pending, and `GET /v1/shapes` kept failing, as behind a gateway that answers 403 or while a shape is contested. That write and all later ones waited. `writes.held` was empty, so the app could not release them.
- The same wait followed a change of `sid` or `uti`, which cannot name an organization. So users of some sign-in services could send no write while the engine was down.
- A write that was held as `user` could not be cancelled. It left `writes.held`, so that it could no longer be released either, and its guess stayed.

## Cause

The wait for the engine counted as one that ends by itself. A cancellation needed a token that was proved to be the author's.

## Fix

If the client is live and that request fails, the write is listed as `organization`, with the claims that differ. OpenID Connect's own claims cause no request. A write that is held as `user` is refused under the present token, which applies nothing.

## Tests

In `clients/typescript/test/outbox.test.ts`: "a write can be released if the engine is live and will not name its claims", the next, and "a write that is held since nothing proves its `user` can be cancelled".

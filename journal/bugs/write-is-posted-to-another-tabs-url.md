# A write was posted to another tab's `url`

A model's test of the client on devices at `37179653` found this. Its script is `devices/write-is-posted-to-another-tabs-url`.

## How it showed

A note that was saved for `/api/acme/write` was applied by `/api/rival/write` at the next visit.

## Cause

A write recorded its API's address, and the sender used the present one.

## Fix

A write goes to the address for which it was made. Its refusal or cancellation goes to the present one, so it can be given up if its own is gone. Holding it for a page with that address was rejected, since a deploy that moves the API would then strand it.

## Cost and limits

An app that moves its API must keep the former address working, or its users' writes wait behind those saved for it. Nothing is known of where a `send` function posts, or a write of format 1 was to go. Such an app needs the workspace in `user` or in the write's arguments.

## Tests

They are in `clients/typescript/test`. `outbox.test.ts`: "a write goes to the `url` for which it was made, and can be cancelled if that is gone".

## An API that has moved

A write for a `url` that was gone blocked later ones in silence. It is now held after 10 s, and a release sends it to the present `url`. The test, in `clients/typescript/test/outbox.test.ts`, is "a write whose `url` has moved is held, and goes to the present one when it is released".

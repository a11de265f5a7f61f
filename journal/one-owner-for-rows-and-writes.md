# One owner for rows and writes

## The problem

A model's review of the design at `abec9e5b` found three places that decided whose data a client holds. `ownership.ts` did so for rows. `writes/present.ts` called the app's `user` again, and counted the token's answers by its own rule. `device/keeper.ts` kept its own record of whom an identity belongs to. Three lists named the claims that a renewal changes.

It showed. Writes changed users before rows did, so a page could list Ben's writes beside Ada's rows for up to 3 s. A token with a new `nonce` cost the saved rows, since one list lacked that claim.

## What was done

The reducer in `owner.ts` now also yields the token that belongs to the present `user`, and the identity's holder. Writes and the store read those. Only `Ownership` calls `user` to learn who is signed in, and `identity.ts` has the one list.

## What was not

The review proposed requiring `user` unless the token is a JWT with a `sub`, and deleting the holds `user` and `unknown`. That would break programs that follow the released manual. So an app behind a cookie must still call `refresh()`.

We also weighed letting the holder prove a write's author, as it does for rows. A prompt first token would then bind a stale `user` to somebody else's cookie. For rows that costs a download, and for writes it misfiles. So a write still needs `author`, or a `user` that names the `sub`.

## Cost

The core grew by 350 bytes with gzip at first. The test of whether a `user` names a `sub` now comes with the device's store, so that other apps do not bundle it. Rows that were saved under a token with a `nonce` or the like, and no `user`, are downloaded once more.

## Tests

In `clients/typescript/test/ownership.test.ts`: "rows and writes have one owner, so they change users in the same step", and "a device's rows outlast a reload in an outage, although the token has a new nonce".

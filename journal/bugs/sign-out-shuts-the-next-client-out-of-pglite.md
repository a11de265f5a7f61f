# A sign-out shut the next client out of PGlite

A model's second reading of [the rules of ownership](pglite-shows-the-former-organisation-after-a-reload.md) found this. Its script is `identity/sign-out-shuts-the-next-client-out-of-pglite`.

## How it showed

After one client's `close({ erase: true })`, another on the same PGlite had live queries and empty tables for good. That was a second tab in which the user signed in again, or a client that was made while the first was closing. `e2cbe868` did not have this bug.

## Cause

An erasure takes the store's next number, and a client took a store over only before its first write. The erasure also waited for earlier writes, so it could land on the next client's rows.

## Fix

A client takes over an erased store if it has had no rows at some time since its last write, so it cannot bring the erased ones back. An erasure takes its place in PGlite's queue at once.

## Cost and limits

A client that keeps its rows through another's erasure saves nothing more, and `onError` is told.

## Tests

They are in `clients/typescript/test`. `saving.test.ts`: "a client whose store another has erased saves again…" and "an erasure takes its turn at once…".

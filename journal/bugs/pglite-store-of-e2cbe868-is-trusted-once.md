# A PGlite store of `e2cbe868` was trusted once

A model found this in the second reading of [the rules of ownership](pglite-shows-the-former-organisation-after-a-reload.md).

## How it showed

A user switched organization, and the first start of a newer build was offline. The former organization's rows stayed until the engine was back.

## Cause

That build saved no label, and a state with none was taken for the present claims'.

## Fix

Such a state is in doubt, in any store of deltas. Its rows go after 8 s unless the engine confirms them, also if the token never comes.

## Cost

Whoever first starts a newer build offline sees the saved rows for 8 s, and must then refetch them. Columns that only the app has go with them. Pending writes are kept apart, and stay. The core has 45 more bytes.

## Tests

In `clients/typescript/test/ownership.test.ts`: "a state that was saved with no label…".

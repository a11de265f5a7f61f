# A confirmed write was applied again months later

## How it showed

It was a known issue, and a model reproduced it at `e2cbe868`. Its script is `admitted/confirmed-write-is-applied-again-months-later`.

An app ended just after a write was confirmed. When it was opened 91 days later, it applied the write again, over later edits.

## Cause

The manual advised deleting rows of `writers` after 90 days, and a writer with no row looks new.

## Fix

The manual advises keeping the rows. The client has a write of over 89 days refused if its writer has no row, unless an older row of the user's shows that none was deleted. That is decided in the client, so it holds for an API in any language.

## Cost

Such a write may be refused although it was never applied. `onRefusal` gets its arguments. Deleting rows sooner than after 90 days is still unsafe.

## Test

In `clients/typescript/test/outbox.test.ts`: "writes that are older than their writer's deleted row are refused, and not applied again".

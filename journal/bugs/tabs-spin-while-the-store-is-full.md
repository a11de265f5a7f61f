# Two tabs that could not save kept each other trying

## How it showed

A model found it in a second reading of [the new outbox](../outbox.md#second-reading), which caused it. Its script is `second-reading/tabs-spin-while-the-store-is-full`.

In a Chromium that blocked site data, two offline tabs that each had a write made 6,307 attempts to save in 5 s.

## Cause

A tab announces the writes that it has failed to save, and a tab that heard of any tried to save its own.

## Fix

A message from another tab only makes a tab read the store. Its own timer tries the save again.

## Cost

None.

## Test

In `clients/typescript/test/outbox.test.ts`: "two tabs that cannot save do not keep each other trying".

# A wrong `author` blocked all later writes

## How it showed

A model found it in a second reading of [the new outbox](../outbox.md#second-reading), which caused it. Its script is `second-reading/wrong-author-blocks-writes-for-good`.

A write that was made while the option `author` gave a wrong id was never accepted. Neither was its cancellation, so later writes waited for ever.

## Cause

The id is saved with the write, and the cancellation named it too.

## Fix

If the token's `sub` shows whose the write is, its cancellation names the present `author`.

## Cost

The write itself still waits until the app cancels it, since the id may have been somebody else's.

## Test

In `clients/typescript/test/outbox.test.ts`: "a write for which `author` gave a wrong id can be cancelled, and then holds up no other".

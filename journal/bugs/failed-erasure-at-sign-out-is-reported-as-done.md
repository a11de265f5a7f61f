# A failed erasure at sign-out was reported as done

## How it showed

A model's second reading of `4bf6f264` found it. Its script is `reread/failed-erasure-at-sign-out-is-reported-as-done`.

On a full disk, `close({ erase: true })` resolved with the rows still there, and a discarded write was applied at the next sign-in.

## Cause

The device's store only reported the error, and the outbox dropped it.

## Fix

`close` tries every erasure, and then rejects if any has failed. So does `refresh` after a sign-out. Calling either again tries again. A store that the user has blocked holds nothing, so it is no failure.

## Cost and limits

The data stays until an attempt succeeds.

## Test

In `clients/typescript/test/outbox.test.ts`: "signing out rejects if …", and "`refresh` rejects while the rows of a user who has signed out cannot be erased".

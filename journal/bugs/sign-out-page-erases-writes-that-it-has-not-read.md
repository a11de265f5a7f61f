# A sign-out page erased writes that it had not read

## How it showed

A model's review of the offline writes found it at `e2cbe868`. Its script is `writes/sign-out-page-erases-writes-that-it-has-not-read`.

A page checked `writes.pending` as it loaded, found it empty, and erased saved writes. The tutorial's sign-out did not check at all.

## Cause

The list is empty until the store has been read.

## Fix

[Only listed writes are erased](sign-out-erases-another-users-writes.md). The tutorial asks first, which `tests/clients/tutorial.mjs` checks.

## Cost

None.

## Test

In `clients/typescript/test/outbox.test.ts`: "signing out erases no write that `pending` has not listed".

# Signing out erased another user's writes

## How it showed

A model's review of the offline writes found it at `e2cbe868`. Its script is `writes/sign-out-erases-another-users-writes`.

Ben saw that `writes.pending` was empty and signed out, which erased Ada's saved writes.

## Cause

Erasing covered every outbox that the page had had.

## Fix

It erases only the present user's writes that `pending` listed when the app last read it, and those that the page has made since.

## Cost

A write that the rows show, and that the API has not acknowledged, stays on the device.

## Test

In `clients/typescript/test/outbox.test.ts`: "signing out erases no write that `pending` has not listed".

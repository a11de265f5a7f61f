# A write that was made during a switch took the new organization

## How it showed

A model's review of the offline writes suspected it at `e2cbe868`.

A write that was made on one organization's rows, while `refresh()` waited for the next token, was filed in the next organization.

## Cause

Only a change of user made such a write doubtful.

## Fix

It fails, as it does when the user changes.

## Cost

None.

## Test

In `clients/typescript/test/outbox.test.ts`: "a write that is made while the organization changes is not filed in the new one".

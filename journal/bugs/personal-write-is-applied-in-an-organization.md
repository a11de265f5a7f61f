# A personal write was applied in an organization

## How it showed

A model's review of the offline writes found it at `e2cbe868`. Its script is `writes/personal-write-is-applied-in-an-organization`.

A note that was written under a token with no `org_id` was filed in the organization to which its user switched.

## Cause

A missing claim was saved like an unknown one, and the option `user` switched the comparison off.

## Fix

A write records its token's claims, also with `user`, and a claim that only one token has is a difference.

## Cost

[The outbox's design](../outbox.md) has the costs that it shares with other fixes.

## Test

In `clients/typescript/test/outbox.test.ts`: "a write under {} waits under {"org_id":"acme"}".

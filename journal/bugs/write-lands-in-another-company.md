# A write landed in another company

## How it showed

It was a known issue, and a model reproduced it at `e2cbe868`. Its script is `admitted/write-lands-in-another-company`.

A pending write was filed under the next token's organization if the claim was called `company_id`, `org_slug` or `project_id`.

## Cause

The client had a list of the names that mean an organization.

## Fix

The list is now of the names that do not: roles, profiles and sessions. A write waits while any other claim differs, and its guess is not shown meanwhile. A claim that differs at every call of `token` does not count. With `user`, which is meant for tokens whose claims keep changing and must itself name the organization, a broad list of likely names counts.

## Cost

A harmless change of a claim with an unknown name holds writes until they are cancelled, or the app names its claims in `organizationClaims`. `writes.error` and `onError` say which claim it is.

## Test

In `clients/typescript/test/outbox.test.ts`: "a write under {"clinic":1} waits under {"clinic":2}".

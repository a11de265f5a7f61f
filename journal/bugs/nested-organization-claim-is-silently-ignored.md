# A nested organization claim was silently ignored

## How it showed

A model's second reading of `4bf6f264` found it. Its script is `reread/nested-organization-claim-is-silently-ignored`.

With `organizationClaims: ["/app_metadata/org"]`, a write that was made in one organization was applied in another.

## Cause

The client put a slash before each name, so a JSON pointer matched nothing, and the option then declared every claim harmless.

## Fix

The option takes names and pointers, with their escapes, and only adds to the engine's claims. If neither token has a declared claim and no shape uses it, `onError` is told, and every claim counts.

## Cost and limits

An app whose personal workspaces have no such claim must mark it `optional`, and a misspelling then goes unnoticed.

## Test

In `clients/typescript/test/outbox.test.ts`: "the app can add the claim /app/scope to those of the shapes", and "a claim that the app names and no token has is an error, unless it is optional".

## A misspelt optional claim

A model's review of saved writes at `abec9e5b` showed that `{ claim: "orgId", optional: true }` still misfiled a write, with `outbox/misspelt-optional-claim-misfiles-a-write`. Optional claims were never checked. Until a token on the device has had the claim, all other claims now count but the standard ones, and a name that differs from a real one only in case or punctuation is reported. [That can hold a harmless write](../one-rule-for-writes.md#organizations). The test, in `clients/typescript/test/outbox.test.ts`, is "an optional claim that no token has had, such as orgId, lets no other claim change".

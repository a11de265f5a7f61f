# An organization beside a counter was never noticed

A model's second reading of [the rules of ownership](pglite-shows-the-former-organisation-after-a-reload.md) found this. Its script is `identity/organization-beside-a-counter-is-never-noticed`.

## How it showed

One claim was an object with both the organization and a value that differed in each token. After a switch with no `refresh()`, the former organization stayed live.

## Cause

A claim that changes at every call is ignored, and the whole object was one claim.

## Fix

Each member of an object is a claim of its own.

## Cost and limits

An array, or JSON in a string, is still one claim.

## Tests

They are in `clients/typescript/test`. `ownership.test.ts`: "a team is noticed inside a claim that also has a counter".

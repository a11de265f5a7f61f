# A renewed token held saved writes for good

## How it showed

A model's second reading of `4bf6f264` found it. Its script is `reread/renewed-token-holds-saved-writes-for-good`.

SuperTokens, FusionAuth and Firebase put claims about the session in their tokens. A write that was pending across a renewal was never sent, nor was any later one.

## Cause

Every claim that was not in a list of harmless names [counted as an organization](write-lands-in-another-company.md).

## Fix

The lists are gone. [The engine names the claims that its shapes use](../held-writes.md), and `organizationClaims` adds to them. This also closes a leak: with `user`, only likely names had counted, so a write made under `clinic: 1` was applied under `clinic: 2`.

## Cost and limits

A claim that only the API reads must be declared. A role that a shape uses now holds a write when it changes.

## Test

In `clients/typescript/test/outbox.test.ts`: "a claim that no shape uses holds no write, whether it changes at each call or at a renewal", and those around it.

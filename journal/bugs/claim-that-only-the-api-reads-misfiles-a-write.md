# A claim that only the API reads misfiles a write

This is fixed: see [the last section](#fix). The proof below shows only that the client cannot guess.

## How it shows

The shapes go by `sub` and a table of members, and the API files a write by the token's `org_id`. The app has no `organizationClaims`. A write is pending when its user switches to another organization, and is applied there. `4bf6f264` held it, since it [took every unknown claim for an organization](renewed-token-holds-saved-writes-for-good.md).

## Proof that no fix exists

Take two apps with the same shapes and options, whose tokens have a claim `x` that no shape uses. In one, `x` is a hash of the session, and never returns to a former value. In the other, the API files writes by it. A write is saved, the page is reloaded, and `x` has changed.

The client and the engine see the same in both. The first app's write must be sent, or it waits for good. The second app's must not be. Only the app knows which it is, and `organizationClaims` is how it says so.

The choice is therefore which app must act. Requiring the option of all would stop every app that follows the earlier manual, and [that design](../held-writes.md#who-says-which-claims-count) lost. A call of `refresh()` would hint at a switch, but a switch by a reload makes none.

## Test

In `clients/typescript/test/outbox.test.ts`: "a write stays in its organization if only the API goes by that claim", which was expected to fail.

## Fix

A model's review of saved writes at `abec9e5b` showed it again, with `outbox/claim-that-only-the-api-reads-misfiles-a-write`. `createWrites` now throws without `organizationClaims`, so every app must add one line. [The design](../one-rule-for-writes.md#organizations) has the rest. The test is now "a client cannot write until the app has said which claims name an organization".

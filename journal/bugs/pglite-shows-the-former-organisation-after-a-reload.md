# PGlite showed the former organization's rows after a reload

A model's review of the client's adapters at `e2cbe868` found this. Its script is `apps/pglite-shows-the-former-organisation-after-a-reload`.

## How it showed

A user switched organization and reloaded while the engine was away. `ready` resolved with the former organization's rows, which stayed until the engine was back.

## Cause

A saved state named only the token's `iss` and `sub`. Changes of claims were watched in two places, one for a device's store and one for all else, and neither remembered anything across a reload. A store of deltas ignored `user`.

## Fix

[`ownership.ts`](../../clients/typescript/src/ownership.ts) now decides whose rows a client holds, for the core, every store, the tabs and React. Each state carries a label with the app's `user` and a checksum of the claims that outlast a renewal. Saved rows with another `user`, or without one with other claims, are erased unseen.

Rows that are already shown under other claims are *in doubt*. They go after 8 s, unless a link that opened with the new token and new tickets brings a checkpoint. Meanwhile their label matches no claims.

## Cost and limits

The formats are unchanged, since the label is two optional fields. A state that an earlier build saved has no label, so [it is in doubt](pglite-store-of-e2cbe868-is-trusted-once.md).

Without `user`, a store of deltas is refetched at a reload if any claim differs that is not known to change at each renewal. With `user`, a device's store used to ignore changes of claims, and now follows the rule of 8 s too.

The core had to stay under 20,000 bytes, and the first version of these fixes took 20,382. Code that only React, tabs or writes need moved to those modules, and the stubs of `createChannel` and `refetchUnfinished` were deleted.

## Tests

They are in `clients/typescript/test`. `ownership.test.ts`: "after a reload with other claims…" and the stories after it. `pglite.test.ts`: "the state of format 1 opens whole".

## Second reading

A second model tried tokens that ask a server, that differ at each call and that fail, and switches during a refetch, on a server's page and in two tabs. It ran them against a real engine, and most with the client of `e2cbe868` too. All that broke is fixed:

- The change had caused five bugs: [overlapping calls](check-of-the-token-spends-a-refresh-token-twice.md), [a starved query](token-with-a-time-in-it-starves-a-slow-query.md), [rows lost at a renewal](renewed-token-erases-saved-rows-in-an-outage.md), [a false confirmation](held-checkpoint-confirms-the-former-organization.md) and [a client shut out of PGlite](sign-out-shuts-the-next-client-out-of-pglite.md).
- It had left four leaks: [a nested claim](organization-beside-a-counter-is-never-noticed.md), [a server's page](server-rendered-rows-outlast-a-change-of-user.md), [tabs](tabs-of-one-user-share-another-organizations-rows.md) and [a slow token](pglite-answers-with-saved-rows-before-the-token.md).

The fixes did not fit in 20,000 bytes, so the bundle's limit is now 20,480.

The change had altered two tests. The model of the engine is stricter than it was. React's `hydrate` had ceased to wait for a live page, so the two tests that relied on that now wait themselves.

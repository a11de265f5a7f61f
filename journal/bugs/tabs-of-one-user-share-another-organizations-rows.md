# A tab showed the rows of another tab's organization

A model's second reading of [the rules of ownership](pglite-shows-the-former-organisation-after-a-reload.md) reproduced this. Its script is `identity/tabs-of-one-user-share-another-organizations-rows`.

## How it showed

Two tabs of Chromium had one `user`, and tokens for two organizations. The second was live with the first's rows. `e2cbe868` had the same design, and the first fix left it open.

## Cause

A tab copied its leader whatever their claims were.

## Fix

The leader's reports carry its claims. A tab copies nothing while they differ from its own in a claim that [writes](../../clients/typescript/src/writes/author.ts) take for an organization. After 4 s, in which the leader would have noticed a common switch, it starts a group of its own.

## Cost and limits

Such a tab waits 4 s for its rows, and a reload does not find them in the store. Comparing every claim would stop all sharing for the tokens that `user` is meant for, so a claim with an unusual name is still missed. `known-issues.test.ts` shows that.

## Tests

They are in `clients/typescript/test`. `tabs.test.ts`: "tabs with one `user` share rows only within an organization" and "tabs that switch organization together go on sharing".

## Why the rest stays open

Tabs with `trace: 1` and `trace: 2` must share, and tabs with `clinic: 1` and `clinic: 2` must not. Only the file of shapes tells those apart, so no rule in the client can meet both tests. A follower could have the engine confirm each query for its own token before it copies. That was not built: it costs each such tab a request for each query, and no rows offline. An app avoids the bug by putting the organization in `user`, as the manual asks.

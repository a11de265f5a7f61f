# A tab showed the rows of another tab's organization

A model's second reading of [the rules of ownership](pglite-shows-the-former-organisation-after-a-reload.md) reproduced this. Its script is `identity/tabs-of-one-user-share-another-organizations-rows`.

## How it showed

Two tabs of Chromium had one `user`, and tokens for two organizations. The second was live with the first's rows. `e2cbe868` had the same design, and the first fix left it open.

## Cause

A tab copied its leader whatever their claims were.

## Fix

The leader's reports carry its claims, and a tab copies nothing while they differ from its own. After 4 s, in which the leader would have noticed a common switch, it starts a group of its own.

A shape may filter by any claim, so all count, but for two kinds: those that say when or where a token was made, and those that differ in three answers of `token` in a row. The first fix compared only names that look like an organization's, and missed `clinic` and `role`.

## Cost and limits

Such a tab waits 4 s for its rows, has its own connection, and does not find its rows in the store after a reload. That now also befalls a tab whose cached token has an older role, or a claim of an unusual name that changes at each renewal. Rows are still shared across a claim that is named like a time or an address, such as `valid_at`.

## Tests

They are in `clients/typescript/test/tabs.test.ts`: "tabs with one `user` share no rows across …", "tabs that switch organization together go on sharing" and "tabs with one `user` share rows only within an organization". The last required tabs with a fixed `trace: 1` and `trace: 2` to share, which no client can tell from `clinic: 1` and `clinic: 2`. Its `trace` now differs in each token, and its tabs also differ in their session.

## Second reading

The test's tabs used to share rows although each had its own fixed `trace`. That cannot be restored, since nothing tells such a claim from `clinic`.

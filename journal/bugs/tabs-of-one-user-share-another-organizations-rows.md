# A tab showed the rows of another tab's organization

A model's second reading of [the rules of ownership](pglite-shows-the-former-organisation-after-a-reload.md) reproduced this. Its script is `identity/tabs-of-one-user-share-another-organizations-rows`.

## How it showed

Two tabs of Chromium had one `user`, and tokens for two organizations. The second was live with the first's rows. `e2cbe868` had the same design, and the first fix left it open.

## Cause

A tab copied its leader whatever their claims were.

## Fix

The leader's reports carry its claims, and a tab copies nothing while they differ from its own. After 4 s, in which the leader would have noticed a common switch, it starts a group of its own.

A shape may filter by any claim, so all count, but for two kinds: the standard ones that every renewal changes, such as `exp` and `jti`, and those that differ in three answers of `token` in a row. The core has the same rule for one client's tokens.

The first fix compared only names that look like an organization's, and missed `clinic` and `role`. The second left out names that look like a time, an address or a session, and missed `valid_at`, `ip` and `sid`.

A tab does not wait for the 4 s if its token is good and the leader's has expired, as after a new sign-in.

## Cost and limits

Such a tab waits 4 s for its rows, has its own connection, and does not find its rows in the store after a reload [while the other tab is open](tab-with-a-new-role-reloads-deleted-rows.md). That also befalls a tab whose cached token has an older role or session, or a claim of an unusual name that changes at each renewal.

## Tests

They are in `clients/typescript/test/tabs.test.ts`: "tabs with one `user` share no rows across …", "tabs that switch organization together go on sharing", "a tab of a new session does not wait for a leader whose token has expired" and "tabs with one `user` share rows only within an organization". The last required tabs to share although each had its own fixed `trace`, `sid` and `issuedAt`, which no client can tell from `clinic`. Its `trace` now differs in each token, and its tabs differ in `jti` and `iat`.

## Second reading

In Chromium, tabs with renewed tokens that had the claims of Auth0, Clerk, Supabase, Firebase, Keycloak and Cognito shared one connection, and found their rows offline. But tabs that had once differed [stayed apart](tabs-stay-apart-once-their-claims-agree.md).

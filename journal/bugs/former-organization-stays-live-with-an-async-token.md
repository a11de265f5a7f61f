# The former organization stayed live if `token` was asynchronous

A model's review of the admitted limits at `e2cbe868` found this. Its script is `admitted/former-organization-stays-live-with-an-async-token`.

## How it showed

After a switch with no `refresh()`, the former organization's rows were live for half of the old token's lifetime.

## Cause

Only a synchronous `token` was called between renewals.

## Fix

A client that has rows calls `token` and `user` every 3 s. It takes the answer only if the user or the claims differ. Those 3 s count towards the 8 s of rows that are [in doubt](pglite-shows-the-former-organisation-after-a-reload.md).

## Cost and limits

A `token` that asks a server each time makes a request every 3 s in each tab.

## Tests

They are in `clients/typescript/test`. `ownership.test.ts`: "a named shape follows a new claim with no refresh, if the token comes later".

## Second reading

The check [overlapped other calls](check-of-the-token-spends-a-refresh-token-twice.md), [starved slow pages](token-with-a-time-in-it-starves-a-slow-query.md) and [missed a nested claim](organization-beside-a-counter-is-never-noticed.md). Its interval stays, since no longer one keeps the promise of 8 s. But a check that took over 5 s is now followed by a rest of 10 s.

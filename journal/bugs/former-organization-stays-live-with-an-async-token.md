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

## Why the calls cannot be fewer

With 1.5 million tabs and a `token` that asks a server each time, the check makes 500,000 requests a second. We looked for a design without that load, and found none that keeps the promise.

A switch with no `refresh()` changes nothing that the client can see but the answer of `token`. The engine cannot tell either, since the former token is still valid. So if rows must go within 8 s of a switch, no two calls can be over 8 s apart.

| way | verdict |
|---|---|
| Call only a function that answers from a cache | One that asks a server, as for a cookie's token, has the bug again. |
| Call only `user`, if there is one | One that leaves out the organization has the bug again. |
| Skip hidden tabs | Their listeners and stores go on taking the former organization's rows. |
| Let one tab call for all | Tabs can have tokens for different organizations. |
| Call every 6 s | It only halves the load, and leaves 2 s for the call and the engine's confirmation. Slow networks would lose their rows at each harmless change of claims. |

The load can go only if the promise counts from `refresh()`. Until then the manual asks apps to cache the token.

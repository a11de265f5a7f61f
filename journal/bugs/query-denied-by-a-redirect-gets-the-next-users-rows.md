# A query that a redirect denied gets the next user's rows

A model's review of the clients and connectors at `ccd6d130` found this. Its script is `browsers/query-denied-by-a-redirect-gets-the-next-users-rows`.

## How it shows

A proxy sends a user whose session has ended to its sign-in page. When somebody else signs in, the query fills with their rows, under the former `user` (N3, N26).

## Cause

`fetch` follows the redirect, `pages.ts` makes a 400 of the page, and the core tries that again. [The fix for a denied query](denied-query-comes-back-with-the-next-users-rows.md) covers only a 401 or 403.

## Fix

A 200 that came by a redirect and is not a shape's counts as a 401. A browser reports a redirect to another origin as a failure of the network, so a proxy's request that fails is made once more without following redirects, which shows one.

The query loses its rows, and from then on [may only resume](maintenance-page-ends-a-proxied-query-for-good.md). The engine refuses that for another user's query, which ends it until `refresh()`.

## Cost and limits

While a proxy cannot be reached, each attempt makes two requests. A first sync ends with a 401 if its proxy redirects to an address that is down. A redirect that itself lacks the headers for another origin still looks like a failure of the network, as such a 401 does.

Refusing all redirects would break a proxy that only corrects its address.

## Test

In `clients/typescript/test/network.test.ts`: "a query whose proxy has answered with … does not get the next user's rows". The redirect to another origin was also tried in Chromium, before and after the fix.

## Second reading

Outside a browser, the repeated request [made a refusal of a lost connection](one-reset-ends-a-query-behind-a-redirect.md).

# A query that a redirect denied gets the next user's rows

A model's review of the clients and connectors at `ccd6d130` found this. Its script is `browsers/query-denied-by-a-redirect-gets-the-next-users-rows`.

## How it shows

A proxy sends a user whose session has ended to its sign-in page. When somebody else signs in, the query fills with their rows, under the former `user` (N3, N26).

## Cause

`fetch` follows the redirect, `pages.ts` makes a 400 of the page, and the core tries that again. [The fix for a denied query](denied-query-comes-back-with-the-next-users-rows.md) covers only a 401 or 403.

## Fix

A 200 that came by a redirect and is not a shape's counts as a 401.

## Cost and limits

A browser reports a redirect to a page of another origin as a failure of the network, so that one is still tried again. Refusing all redirects would break a proxy that only corrects its address.

## Test

In `clients/typescript/test/network.test.ts`: "a proxy's redirect to its sign-in page is a denial, and the query does not ask again".

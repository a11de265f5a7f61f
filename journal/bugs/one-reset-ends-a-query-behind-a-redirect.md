# One lost connection ended a query whose proxy redirects

A second model's reading of [the fix for a denial by a redirect](query-denied-by-a-redirect-gets-the-next-users-rows.md) found this. Its script is `one-reset-ends-a-query-behind-a-redirect`.

## How it showed

In Node, a proxy's address answered with a 307, and the address behind it reset one connection. The first sync ended for good with the error `307` (P35).

## Cause

That fix repeats a failed request without following redirects, since a browser reports a redirect to another origin as a failure. Node follows those, and then shows the 307 itself, which the client took for a refusal.

## Fix

A redirect whose address can be read leaves the first failure standing, and the client tries again.

## Cost and limits

A browser hides the address, so there a first sync still ends with a 401 if the address behind a redirect fails twice. It looks just like a sign-in page of another origin.

## Test

In `clients/typescript/test/network.test.ts`: "a proxy that redirects is asked again after a failure of the network". In `known-issues.test.ts`, "a browser's first sync outlasts an outage behind its proxy's redirect" is expected to fail.

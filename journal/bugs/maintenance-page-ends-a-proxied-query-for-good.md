# A maintenance page ended a proxy's query for good

A model's test of the clients at `a105ae6d` found this. Its script is `pages/maintenance-page-ends-a-proxied-query-for-good`.

## How it showed

During a deploy, a gateway answered two requests for a ticket with a page, with a 200 or by a redirect. The live query lost its rows and never asked again (P35, D48).

## Cause

A first sync that got no shape was final. And a redirect was taken for a denial, since asking again [could bring the next user's rows](query-denied-by-a-redirect-gets-the-next-users-rows.md).

## Fix

The client cannot tell a maintenance page from a sign-in page, but the engine can tell whether the query is still the same. So a proxy's query that gets any such page loses its rows, and keeps asking to resume from its handle and offset. If it is told to refetch, it ends with a 401.

A query with no proxy just keeps asking, since its token says whose rows they are.

## What failed on the way

We first began a first sync, and compared its handle with the former one. But one query can have many handles.

## Cost and limits

This and the redirect to another origin add 170 bytes to the bundle.

A proxy's query still ends, until `refresh()`, if the page meets the first request of a first sync, or if the deploy also makes it refetch. Nothing then shows that its user is the same.

## Test

In `clients/typescript/test/network.test.ts`: "a query whose proxy has answered with … comes back for the same user". In `known-issues.test.ts`, "a proxy's query outlasts a maintenance page that meets its first sync" is expected to fail.

## Second reading

Reading found no fault. The limit for a deploy that causes a refetch now has its own expected failure: "a proxy's query outlasts a maintenance page and a refetch".

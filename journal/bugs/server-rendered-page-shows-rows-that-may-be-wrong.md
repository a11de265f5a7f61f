# A page from a server showed rows that might be wrong

## How it showed

- A page that was rendered without `writers` showed no guess for an earlier visit's pending write, until it had caught up.
- A query that outlasted its patience kept the page's rows while the others went on, so the screen had two commits at once. A test asserted that.

## Cause

Without the writers' numbers at the page's position, nothing says whether its rows include a write. The live client is `loading` in both situations, and the page was not.

## Fix

`react/server-page.ts` gives `loading` in both, and `onError` is told once to load `writers`. The page stays `loading` after the write is confirmed, since its rows may still lack it. Giving way to the client's saved rows at once was weighed, but those can be older than the page.

A second reading found the same two commits in a part that hydrates after the rest is live. It now keeps the page's rows only while every query that has gone on has just the rows that the page has for it. Making it `loading` always would have brought back [a flash](lazy-part-of-a-server-rendered-page-goes-back.md) where nothing has changed.

## Limits

Until a part hydrates, the server's HTML is on the screen, and no client can change it.

## Tests

In `clients/typescript/test/live/react.test.ts`: "a page without writers shows the guesses of just those earlier writes that it lacks, or else no rows", and "a query that outlasts its patience is loading, so that the page's rows are not shown beside newer ones", and the three of "a part that hydrates after the rest". The first of those used to change a title that a live query also had, and so asserted the two commits. Its page now has that query, and the title changes once both have loaded.

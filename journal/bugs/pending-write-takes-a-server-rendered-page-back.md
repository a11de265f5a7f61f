# A pending write took a server-rendered page back

A model's review of the clients and connectors at `ccd6d130` found this. Its script is `browsers/pending-write-takes-a-server-rendered-page-back`.

## How it showed

With a store, a write that was pending before the client had caught up replaced the server's rows with the device's older ones, or with `loading` on a first visit (B2, P64).

## Cause

The page was given up as a whole, for any of several reasons, and a guess was one.

## Fix

One rule in `react/server-page.ts` replaces them: a query that has shown the page's rows keeps them until its own are loaded, at the page's position or later. Only a refusal, another user or a restore ends that sooner. The writes that are made meanwhile are guessed on top of the page's rows.

A first version let a query go as soon as it had rows. The test then showed a blank: a write hides all rows while the query of the writers is loading. So the page waits for that query too, for at most its `patience` once the client is live.

## Cost and limits

Only the writers say whether the page includes a write from an earlier visit or another tab. If the server had not loaded them, such a write showed only when the client had caught up, until [a later fix](server-rendered-page-shows-rows-that-may-be-wrong.md). The review's checker of React saw that. If the writers outlast the patience, a write can still hide the rows, as on any page.

No client can do better offline. Take a write that appends "!", and a page that shows "new!". Either the write is in it, or somebody else typed that title while the write was on its way. The page and the store are the same in both cases, and the right answers are "new!" and "new!!".

`useWrites().pending` follows the client, and not the page. So for a moment it can list a write that the page includes, or lack a confirmed one whose guess the page still shows. We left that: it lists the unsettled writes (P54), and a sign-out erases by it.

## Tests

In `clients/typescript/test/live/react.test.ts`: "a page shows a pending write at once, and never goes back" and "a page with the writers shows the guesses of just those earlier writes that it lacks".

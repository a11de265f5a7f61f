# A lazy part of a server-rendered page went back

A model's review of the clients and connectors at `ccd6d130` found this. Its script is `browsers/lazy-part-of-a-server-rendered-page-goes-back`.

## How it showed

With a store, a `Suspense` boundary that hydrated after the rest showed the server's rows, then the device's older ones or `loading`, and then the present ones (B2, P64). A first visit with a store also downloaded all of the page's rows again.

## Cause

The whole page was given up once none of the queries that had subscribed so far needed it. A client with a store never resumed from the page.

## Fix

Each query [keeps the page's rows until its own are as new](pending-write-takes-a-server-rendered-page-back.md#fix), however late it hydrates. A client whose store is empty goes on from the page's state, which the store and the other tabs get like any change.

## Cost and limits

Until its query has loaded, a late part is `behind`, and older than the rest, as its HTML was. An empty store takes the page's state only if the browser's token has the same claims as the server's. A store that has rows resumes from those.

## Tests

In `clients/typescript/test/live/react.test.ts`: "a part that hydrates after the rest is live keeps its rows", and "a page that a server has rendered hydrates, and then fetches only what it missed", which now allows a store no first sync. Two older tests used an empty store to get a client that is older than its page, and now use one with rows.

## Second reading

Two tests had moved from an empty store to one with rows. Both cases are tested with an empty store again: the rows go when `user` changes, and the client leaves a position that the engine has not reached.

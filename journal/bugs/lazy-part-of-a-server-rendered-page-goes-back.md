# A lazy part of a server-rendered page goes back

A model's review of the clients and connectors at `ccd6d130` found this. Its script is [`browsers/lazy-part-of-a-server-rendered-page-goes-back`](../../tests/known-issues/browsers/lazy-part-of-a-server-rendered-page-goes-back.mjs).

## How it shows

With a store, a `Suspense` boundary that hydrates after the rest shows the server's rows, then the device's older ones or `loading`, and then the present ones (B2, P64).

## Cause

`react/server-page.ts` gives the whole page up once none of the queries that have subscribed so far needs it. It also takes a client that has not read its store for one that is not older.

Open.

# A pending write takes a server-rendered page back

A model's review of the clients and connectors at `ccd6d130` found this. Its script is [`browsers/pending-write-takes-a-server-rendered-page-back`](../../tests/known-issues/browsers/pending-write-takes-a-server-rendered-page-back.mjs).

## How it shows

With a store, a write that is pending before the client has caught up replaces the server's rows with the device's older ones, or with `loading` on a first visit (B2, P64).

## Cause

`react/server-page.ts` gives the page up for any guess, even while the client is older or lacks its queries.

Open.

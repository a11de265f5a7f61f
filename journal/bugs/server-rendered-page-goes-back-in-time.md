# A page from a server went back in time

A model's test of the clients and connectors at `e2cbe868` found this. Its script is `clients/server-rendered-page-goes-back-in-time`.

## How it showed

With a store and a leading tab whose link had just died, the server's rows gave way to older ones for 5 s.

## Cause

The page compared positions only while the client was `behind`.

## Fix

It compares them whatever the status. It gives way to a client that has been live at an earlier position for 8 s, since a dead link is noticed sooner and a restore may have undone the page.

## Cost and limits

After such a restore, the page's rows stay as `behind` for those 8 s. A node that lags for longer and does not say so can still take the page back.

## Tests

They are in `clients/typescript/test`. `live/react.test.ts`: "a page outlasts a client that is live at an earlier position, but not for good".

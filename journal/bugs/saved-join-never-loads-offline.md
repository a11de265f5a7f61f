# A saved on-demand join never loaded after an offline reload

## How it showed

A model's review of the clients and connectors at `abec9e5b` found it. Its script is `adapters/saved-join-never-loads-after-an-offline-reload`.

Once a join's keys had changed, a reload with no network left it `loading` and empty, although the store had its rows.

## Cause

A join's partners are in the queries that were made as its keys came and went. After a reload the adapter made one query of the present keys, which the store did not have.

## Fix

Before it makes a query for missing keys, `Supply` takes over the queries of the same filter and column that the client holds while it is not live, or else the query of all the filter's rows. Rebuilding the queries at each change of the keys would also have worked, but would download every partner again each time.

## Cost

A join that takes over the query of all the rows keeps it until it closes. The client closes saved queries that nobody has opened after 30 s, so a join that opens later than that still needs the network.

## Test

In `clients/typescript/test/live/collection-forms.ts`: "a join whose keys have changed loads from the store with no network".

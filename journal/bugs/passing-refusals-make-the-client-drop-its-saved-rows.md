# Passing refusals made the client download its saved rows again

A model's review of clients' records under faults at `e2cbe868` found this. Its script is `record/passing-refusals-make-the-client-drop-its-saved-rows`.

## How it showed

One query's resume got four 503s while a table was locked. Its 300 saved rows were then downloaded whole.

## Cause

When the other queries went on without a member, the client began a first sync for it.

## Fix

The query keeps its handle and a copy of its rows, and catches up over HTTP from the last cursor.

## Cost and limits

The copy is only in memory. After `patience` the query is still `loading` and leaves the store until it has caught up, since all that is shown or saved must be at one position.

## Tests

They are in `clients/typescript/test`. `network.test.ts`: "a query that the others have gone on without catches up, and downloads nothing again".

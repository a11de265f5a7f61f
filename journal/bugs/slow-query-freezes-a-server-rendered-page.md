# A slow query froze a server-rendered page

A model's review of the clients and connectors at `ccd6d130` suspected this. It has no script.

## How it showed

While one of a page's queries did not load, all the others kept the server's rows, though the client was live.

## Cause

The page waited for all its queries, with no limit.

## Fix

Once the client has reached the page's position, the others wait only for that query's `patience`. The slow one keeps the page's rows, with the guesses of the writes that have been made since.

## Cost

The slow query is then `behind`, at an earlier position than the others. The alternative was to blank rows that the user is reading. `patience: Infinity` keeps them together.

## Tests

In `clients/typescript/test/live/react.test.ts`: "a query that does not load keeps the page's rows and the user's writes, while the others go on".

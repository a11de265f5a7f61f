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

## The same mistake over POST

A channel by POST gets a 429 as a whole if many of its shapes are refused. After four, the client refetched every query. Now each catches up over HTTP from its rows. And `patience` runs for such a query only while a checkpoint of other queries waits for it, so if all are refused, all keep their rows. The test is "rows stay while every query is refused for a passing reason, and nothing is downloaded again".

## Why one refused query among live ones still shows no rows

Suppose that a commit changes queries A and B, and the engine refuses A for a minute. The client can show B's change beside A's old rows, which is no state that Postgres ever had. It can hold B back for that minute. Or it can hide A. There is nothing else, and the first is a wrong answer. The default hides A after 2 s, since B's changes are promised by then, and `patience: Infinity` holds B instead ("with endless `patience`, such a query keeps its rows and the others wait for it"). The test in `known-issues.test.ts` asks for A's rows by default, and "one query that keeps ending does not stop the others for good" asks for B's changes in the same story. So the first is still expected to fail.

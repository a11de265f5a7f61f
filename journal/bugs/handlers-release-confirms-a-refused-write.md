# A handler's `release` confirmed another request's refused write

A model's review of the clients at `a105ae6d` found this. Its script is `pages/handlers-release-confirms-a-refused-write`.

## How it showed

Some users' handlers called `release()`, as Kysely does, while other users' writes were refused. Some of those were confirmed as applied (P51, P60).

## Cause

The lent connection passed on all but `query`. The pool gave it to the next request, whose transaction the first one then ended. So that write's number was committed before its handler had run.

## Fix

The lent connection's `release` and `end` do nothing. That costs nothing.

## Test

In `clients/typescript/test/live/guesses.test.ts`: "a handler cannot give its connection to another request, or end it".

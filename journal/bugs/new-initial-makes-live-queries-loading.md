# A new `initial` made live queries `loading`

A model's review of reported problems at `e2cbe868` found this. Its script is `reported/new-initial-makes-live-queries-loading`.

## How it showed

A framework gave a mounted provider a newer `initial`. Every query was `loading` for one render, which unmounted a field with typed text.

## Cause

The provider made a new session for each `initial` or `keep`, and that had no open queries until its effects ran.

## Fix

A provider has one session for each client. It ignores a later `initial`, since the client is live by then.

## Cost and limits

None.

## Tests

They are in `clients/typescript/test`. `live/react.test.ts`: "a newer `initial` leaves the queries live".

# A large transaction never arrived over SSE

A model's review of the channels at `e2cbe868` found this. Its script is `channels/large-transaction-never-arrives-over-sse`.

## How it showed

A transaction took 5 s to download, and the app opened a query every 2 s. The client downloaded its beginning again and again.

## Cause

Each change of the channel takes a new POST. The old one was dropped after its first checkpoint, which only repeats the cursor.

## Fix

A POST whose only checkpoint repeats the cursor and is `behind` is kept until its next one.

## Cost and limits

A new query over SSE waits for that transaction.

## Tests

They are in `clients/typescript/test`. `network.test.ts`: "a POST that is catching up is not dropped for a new query".

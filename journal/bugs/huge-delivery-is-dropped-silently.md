# The package dropped a delivery of over 512 MiB

## How it showed

`access/huge-transaction-is-dropped-silently-by-the-package`. The stream was up to date with 51 of 1,001 rows, and had no error.

## Cause

A member advanced its place and gave up its messages before it built the response. V8 threw, since no string is that long. The exception was taken for a broken connection, and the channel resumed after the transaction.
Likewise, a WebSocket's frame that could not be handled was passed over, and the next checkpoint was believed.

## Fix

A member builds the response first. If that fails, its stream gets a 409, and its first sync comes in pages. A frame that cannot be handled ends the connection, which resumes from the last checkpoint.

## Cost

One refetch, for a shape that is sent more than 512 MiB between two checkpoints.

## Tests

`tests/clients/package.mjs`: "a delivery that no string can hold…" and "a frame that cannot be read…".

## Second reading

Read each place where a response is built or a frame is handled. None advances a place before it can throw. Nothing broke.

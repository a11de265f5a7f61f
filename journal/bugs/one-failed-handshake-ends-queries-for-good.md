# One failed handshake ended queries for good

A model's review of the channels at `e2cbe868` found this. Its script is `channels/one-failed-handshake-ends-queries-for-good`.

## How it showed

A gateway passed WebSockets and answered POSTs with 403. After one failed handshake, the queries that were loading stayed in `error`.

## Cause

The client took the refusal of one transport for a final refusal of each joining query.

## Fix

Only a 413 of the channel fails a query. After any other refusal it stays `loading`, its `error` says why, and the client keeps trying both transports.

## Cost and limits

`ready` no longer rejects behind a gateway that refuses every channel.

## Tests

They are in `clients/typescript/test`. `network.test.ts`: "a gateway that refuses POSTs does not end a query whose WebSocket failed once".

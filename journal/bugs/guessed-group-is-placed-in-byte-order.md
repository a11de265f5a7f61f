# A guessed group is placed in byte order

A model's review of the clients and connectors at `ccd6d130` found this. Its script is [`browsers/guessed-group-is-placed-in-byte-order`](../../tests/known-issues/browsers/guessed-group-is-placed-in-byte-order.mjs).

## How it shows

A guess adds the group bea to adam and Zoe. It is shown last, and jumps when the write is confirmed (P59, P49).

## Cause

`writes/definition.ts` still orders groups by bytes, though [the engine now follows their collation](groups-ignore-the-collation.md).

Open.

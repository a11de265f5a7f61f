# A later client never took over a busy PGlite

A model's test of the clients and connectors at `e2cbe868` found this. Its script is `clients/later-client-never-takes-over-a-busy-pglite`.

## How it showed

With ten commits a second, the second tab's tables stayed empty.

## Cause

A takeover read and wrote in two transactions, and the earlier client always wrote in between.

## Fix

A store may have `replace`, which does both in one transaction, and PGlite's has.

## Cost and limits

The earlier client's writes fail until it [takes the store back](client-stays-shut-out-of-pglite.md).

## Tests

They are in `clients/typescript/test`. `pglite.test.ts`: "no other write gets between the reading and the writing of a replacement".

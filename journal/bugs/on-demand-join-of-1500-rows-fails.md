# An on-demand join of 1,500 rows failed

## How it showed

A model that rebuilt public reports about other systems found it at `e2cbe868`. Its script is `reported/on-demand-join-of-1500-rows-fails`.

A join over 1,500 `uuid` keys got a 414.

## Cause

All the keys went into one URL.

## Fix

They are split among queries of at most 6,000 characters. [The design](../on-demand-collections.md) has the details, and the ways that we rejected.

## Cost

A join takes a query for about every 130 `uuid` keys. Beyond 200 queries, it loads every row that passes its filter.

## Test

In `clients/typescript/test/live/collections.ts`: "a join has more keys than a URL can".

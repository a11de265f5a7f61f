# An on-demand filter by a Date lacked rows

[A model's search of `ccd6d130`](../searches-of-ccd6d130.md) suspected this, and another model showed it with a cluster.

## How it showed

With times parsed as `Date`s, `lte(at, time)` lacked a row 400 microseconds after that time, which TanStack DB holds to be equal to it (P65).

## Cause

A `Date` stands for a whole millisecond, and the engine was asked about that millisecond's first microsecond.

## Fix

If the parser gives the same value for a millisecond's last microsecond, `<=` and `>` use that one, and an equality or a list becomes ranges.

## Cost and limits

A list of over 20 such times is tested only by TanStack DB, so the rows are loaded without that condition. A parser that rounds, where `Date` cuts off, is treated as before.

## Test

In `clients/typescript/test/live/collections.ts`: "a time whose microseconds the parser drops is found by its millisecond".

## Second reading

With a cluster, 88 filters on four kinds of timestamp gave the same rows on demand as in a whole collection. [A join by such a time](date-join-misses-microseconds.md) did not.

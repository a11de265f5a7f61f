# An on-demand join by a Date lacked partners

A second model's reading of [the fix for filters by a `Date`](date-filter-misses-microseconds.md) showed it with a cluster. It is older than that fix.

## How it shows

Times are parsed as `Date`s, and two on-demand collections are joined by a `timestamptz`. A row whose time has microseconds gets no partner, although whole collections give it one (P65). A `timestamptz(3)` has no such digits, and a time that is left as text keeps them. With the oldest supported TanStack DB, the join ends in an error instead.

## Cause

The engine is asked for a join's keys as exact values, and a `Date` gives only the first microsecond of its millisecond.

## Fix

If the parser drops microseconds, the join asks for `date_trunc('second', column)` of its keys, and TanStack DB discards the extra rows. The engine refuses `'milliseconds'`. Ranges, as filters use, would load the whole table once a join has over 20 keys.

Such a join downloads every row of each second, and cannot use `lookup_columns`.

## Test

In `clients/typescript/test/live/collections.ts`: "a join by a Date has its partners".

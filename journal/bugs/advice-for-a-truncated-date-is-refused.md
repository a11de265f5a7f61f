# The advice for a truncated date was refused too

## How it showed

A model found it in the second reading of [the refusal of filters that depend on the zone](filters-ignore-the-databases-time-zone.md), and it has no script. Outside UTC, `date_trunc('month', day)` of a `date` was refused with advice to write `AT TIME ZONE 'UTC'`, which the engine refuses for a date.

## Cause

Postgres makes a `timestamptz` of that date, and all such conversions had one message.

## Fix

The message now says to write `date_trunc('month', day::timestamp)`.

## Cost

There is none.

## Tests

`the_advice_for_a_truncated_date_can_be_followed` in `sv-query`.

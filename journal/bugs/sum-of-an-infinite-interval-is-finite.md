# The sum of an infinite interval was finite

## How it showed

A model found it at `e2cbe868`, with inputs that it rebuilt from public reports about other systems. Its script is `reported/sum-of-an-infinite-interval-is-finite`. From Postgres 17 an interval can be `infinity`. Its `sum` and `avg` were about 179 million years.

## Cause

The engine holds an infinite interval as the greatest months, days and microseconds, and printed those numbers. A sum knows an infinity only by its text.

## Fix

An infinite interval prints as `infinity` or `-infinity`, as dates and timestamps do. The protocol and the client already had a count for those.

## Cost

A `sum` or `avg` of intervals refetches once at the upgrade, since a saved total may include such a value.

## Tests

`an_infinite_interval_is_counted_and_not_added_up` in the protocol tests.

## Second reading

Another model changed a value to `infinity` and then to `-infinity` under a live `sum`, `avg` and `min`, and all were right.

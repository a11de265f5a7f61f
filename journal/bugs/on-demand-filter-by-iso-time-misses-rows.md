# An on-demand filter missed rows because of how its value was written

## How it showed

A model that reproduced the limits which the documents admit found it at `e2cbe868`. Its script is `admitted/on-demand-filter-by-iso-time-misses-rows`.

A live query was ready and empty if it compared a time with a bound from `toISOString()`, an `int8` with a number, or a `numeric` with `10.5`. `ilike`, `lower` and `upper` missed rows in the C locale. With `parsers: { int8: String }`, a list had Postgres's rows in the order of their text.

## Cause

TanStack DB applies each filter and order again, to the parsed values. The adapter checked only a column's type.

## Fix

A value must come back unchanged when it is written as Postgres spells it and then parsed as the client parses rows. Otherwise the live query is refused, with an example. An order is accepted if the parser keeps some samples of the type in order. A join of columns that are parsed to different types is refused.

For cases, the engine is asked to change ASCII letters, and to replace just those other letters that can decide the comparison. If that cannot be done, as for a sigma, only TanStack DB tests the condition.

An eager collection is never told its filters, so there the comparison is TanStack DB's alone.

## Cost

Filters that compare a `citext`, an `interval`, JSON, a network address or a `numeric` without a scale with a constant are refused, although some gave right answers. A filter with `lower`, `upper` or `ilike` no longer has the text of an index's expression.

## Test

In `clients/typescript/test/live/collections.ts`: "a filter gives Postgres's rows, or is refused", and the two tests after it.
